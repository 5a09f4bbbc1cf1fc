#include "service/succession.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <list>

#include "directory/rank.h"
#include "support/manual_scheduler.h"

namespace lh {
namespace {

using Role = Succession::Role;
using Answer = Knock::Answer;

// One host's surroundings: a directory with one descriptor, and the three points that it lists.
struct Successions : testing::Test, RivalPort {
  struct DelayedKnock final : Knock {
    DelayedKnock(Scheduler& scheduler, Answer answer, Duration delay) : timer(scheduler) {
      timer.start(delay, [this, answer] { on_answer(answer); });
    }
    Timer timer;
  };

  bool online() const override { return connected; }
  Duration patience() const override { return 3s; }
  void look_up(std::function<void(std::optional<Rival>)> found, Task ended) override {
    if (!directories_answer) return;
    lookup.start(300ms, [this, found, ended] {
      found(listed);
      ended();
    });
  }
  void look_up_in_turn(std::function<void(std::optional<Rival>)> found) override {
    turn.start(wait_for_turn, [this, found] { look_up(found, [] {}); });
  }
  bool awaits_turn() const override { return turn.running(); }
  std::unique_ptr<Knock> knock(const ListedPoint& point, bool /*is_private*/,
                               bool contest) override {
    ++(contest ? contests : plain_knocks);
    const Answer answer = answers.at(point.relay.bytes[0]);
    const Duration delay = answer == Answer::kAlive ? life_takes : 500ms;
    return std::make_unique<DelayedKnock>(scheduler, answer, answer == Answer::kNone ? 10s : delay);
  }

  static Rival rival(HostMark mark) {
    Rival made{{mark}};
    for (std::uint8_t i = 0; i < 3; ++i) made.contents.points.emplace_back().relay.bytes[0] = i;
    return made;
  }
  Succession& start(Precedence precedence = Precedence::kNewcomer) {
    hosts.emplace_back(scheduler, random, *this, precedence).look();
    return hosts.back();
  }
  Succession& lone_host() {
    const auto later = std::exchange(listed, std::nullopt);
    EXPECT_EQ(role_after(start(), 300ms), Role::kServing);
    listed = later;
    return hosts.back();
  }
  Role role_after(const Succession& host, Duration span) {
    scheduler.advance(span);
    return host.role();
  }

  static constexpr HostMark kHighest{~std::uint64_t{0}, 1};
  static constexpr HostMark kLowest{0, 1};
  ManualScheduler scheduler;
  Random random{1};
  Timer lookup{scheduler};
  Timer turn{scheduler};
  Duration wait_for_turn{};
  bool connected = true;
  std::optional<Rival> listed = rival(kHighest);
  std::vector<Answer> answers{3, Answer::kAlive};
  Duration life_takes = 500ms;
  bool directories_answer = true;
  std::list<Succession> hosts;
  int contests = 0;
  int plain_knocks = 0;
};

TEST_F(Successions, AStandbyWaitsAndThenTakesOverInTime) {
  for (int trial = 0; trial < 50; ++trial) {
    answers.assign(3, Answer::kAlive);
    const Succession host(scheduler, random, *this, Precedence::kStandby);
    EXPECT_EQ(role_after(host, random.between(1min, 2min)), Role::kStandingBy);
    EXPECT_TRUE(host.hears_rival());
    answers.assign(3, Answer::kNone);
    EXPECT_EQ(role_after(host, 8s), Role::kStandingBy);
    EXPECT_FALSE(host.hears_rival());
    EXPECT_EQ(role_after(host, 10s), Role::kServing);
  }
  EXPECT_EQ(contests, 0);
}

TEST_F(Successions, OneWorkingPointIsEnoughAndCalmWatchingIsCheap) {
  const Succession host(scheduler, random, *this, Precedence::kStandby);
  scheduler.advance(5min);
  EXPECT_LT(plain_knocks, 110);
  answers = {Answer::kNone, Answer::kNone, Answer::kAlive};
  EXPECT_EQ(role_after(host, 1h), Role::kStandingBy);
}

TEST_F(Successions, AHostThatTakesOverContestsUntilTheLastOneAnswers) {
  listed = rival({std::uint64_t{3} << 62, 1});
  Succession& host = start(Precedence::kTakeOver);
  EXPECT_EQ(role_after(host, 1min), Role::kServing);
  EXPECT_EQ(contests, 0);
  answers.assign(3, Answer::kNone);
  host.note_published();
  EXPECT_EQ(role_after(host, 1s), Role::kServing);
  EXPECT_EQ(contests, 3);
  connected = false;
  scheduler.advance(1h);
  EXPECT_EQ(contests, 3);
  connected = true;
  answers.assign(3, Answer::kAlive);
  EXPECT_EQ(role_after(host, 1h), Role::kServing);
  host.note_published();
  scheduler.advance(1h);
  EXPECT_EQ(contests, 6);
}

TEST_F(Successions, EveryHostThatWasDisplacedIsContestedEvenAfterGivingWay) {
  Succession& host = lone_host();
  for (const std::uint64_t start : {2, 3}) {
    host.meet(rival({0, start}));
    scheduler.advance(1s);
  }
  host.meet(rival(kHighest));
  EXPECT_EQ(role_after(host, 2s), Role::kYielding);
  EXPECT_EQ(contests, 6);
}

TEST_F(Successions, AHostThatIsMetWhileLookingIsNotOutbidUnasked) {
  Succession& host = lone_host();
  host.look_again();
  host.meet(rival(kHighest));
  listed = rival(host.mark());
  host.look();
  EXPECT_EQ(role_after(host, 300ms), Role::kServing);
  EXPECT_FALSE(host.may_publish());
  EXPECT_EQ(role_after(host, 500ms), Role::kYielding);
}

TEST_F(Successions, OfTwoThatStartTogetherTheOneToTakeOverRanksHigher) {
  listed.reset();
  for (int trial = 0; trial < 20; ++trial) {
    const Succession& plain = lone_host();
    const Succession& taker = start(Precedence::kTakeOver);
    EXPECT_EQ(role_after(taker, 300ms), Role::kServing);
    EXPECT_GT(taker.mark().host, plain.mark().host);
  }
}

TEST_F(Successions, ARestartedHostAsksTwiceMoreWhetherItsLastRunHasGone) {
  answers.assign(3, Answer::kGone);
  Succession& host = start();
  EXPECT_EQ(role_after(host, 1s), Role::kServing);
  host.meet(*listed);
  host.note_published();
  scheduler.advance(10s);
  EXPECT_EQ(contests, 0);
  scheduler.advance(1h);
  EXPECT_EQ(plain_knocks, 3);
  EXPECT_EQ(contests, 6);
}

TEST_F(Successions, AHostThatWasOnlyChangingItsGuardGetsItsAddressBack) {
  answers.assign(3, Answer::kGone);
  Succession& host = start();
  EXPECT_EQ(role_after(host, 1s), Role::kServing);
  host.note_published();
  scheduler.advance(9s);
  answers.assign(3, Answer::kAlive);
  EXPECT_EQ(role_after(host, 7s), Role::kYielding);
}

// It takes 10 s to notice a cut, and checks for itself only after 10 s more.
TEST_F(Successions, AHostWhoseOutageWasTooShortToMakeItCheckIsStillContested) {
  for (const Precedence precedence : {Precedence::kTakeOver, Precedence::kNewcomer}) {
    answers.assign(3, Answer::kGone);
    Succession& host = start(precedence);
    EXPECT_EQ(role_after(host, 1s), Role::kServing);
    host.note_published();
    scheduler.advance(21s);
    contests = 0;
    answers.assign(3, Answer::kAlive);
    scheduler.advance(15s);
    EXPECT_EQ(contests, 3);
    hosts.clear();
  }
}

TEST_F(Successions, BusyCountsOnlyFromMostPoints) {
  answers = {Answer::kBusy, Answer::kBusy, Answer::kNone};
  const Succession host(scheduler, random, *this, Precedence::kStandby);
  EXPECT_EQ(role_after(host, 1h), Role::kStandingBy);
  answers[0] = Answer::kNone;
  EXPECT_EQ(role_after(host, 18s), Role::kServing);
}

TEST_F(Successions, ItsOwnQueueIsNotTheRivalsSilence) {
  wait_for_turn = 40s;
  const Succession host(scheduler, random, *this, Precedence::kStandby);
  EXPECT_EQ(role_after(host, 5min), Role::kStandingBy);
}

// A known issue. Nothing in a descriptor shows that two services have one host.
TEST_F(Successions, AStandbyAsksAfterEachOfItsServicesApart) {
  const auto knocks_in_a_minute = [this](std::size_t services) {
    while (hosts.size() < services) {
      hosts.emplace_back(scheduler, random, *this, Precedence::kStandby);
      scheduler.advance(4s);
    }
    plain_knocks = 0;
    scheduler.advance(1min);
    return plain_knocks;
  };
  const int for_one = knocks_in_a_minute(1);
  ASSERT_GT(for_one, 0);
  const int for_ten = knocks_in_a_minute(10);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(for_ten, 3 * for_one), "for_ten");
}

TEST_F(Successions, ItsOwnOutageIsNotTheRivals) {
  const Succession host(scheduler, random, *this, Precedence::kStandby);
  connected = false;
  answers.assign(3, Answer::kNone);
  EXPECT_EQ(role_after(host, 1h), Role::kStandingBy);
  connected = true;
  answers.assign(3, Answer::kAlive);
  EXPECT_EQ(role_after(host, 1min), Role::kStandingBy);
}

TEST_F(Successions, AStandbyThatDidNotNoticeItsOwnOutageAsksAgainBeforeItOutbids) {
  for (const Answer last : {Answer::kAlive, Answer::kNone}) {
    answers.assign(3, Answer::kAlive);
    Succession host(scheduler, random, *this, Precedence::kStandby);
    scheduler.advance(1min);
    answers.assign(3, Answer::kNone);
    while (host.role() != Role::kServing) scheduler.advance(100ms);
    answers.assign(3, last);
    host.meet(*listed);
    EXPECT_FALSE(host.may_publish());
    EXPECT_EQ(role_after(host, 1s), last == Answer::kAlive ? Role::kYielding : Role::kServing);
    scheduler.advance(2s);
    EXPECT_EQ(host.may_publish(), last == Answer::kNone);
  }
}

TEST_F(Successions, ALiveHostThatPublishesNothingIsReplaced) {
  const Succession host(scheduler, random, *this, Precedence::kStandby);
  EXPECT_EQ(role_after(host, 1min), Role::kStandingBy);
  listed.reset();
  EXPECT_EQ(role_after(host, 45s), Role::kServing);
}

TEST_F(Successions, AHostGivesWayOnlyToProofOfAHigherOne) {
  Succession& host = lone_host();
  host.meet(rival(kLowest));
  EXPECT_EQ(role_after(host, 1min), Role::kServing);
  answers = {Answer::kBusy, Answer::kBusy, Answer::kNone};
  host.meet(rival(kHighest));
  EXPECT_EQ(role_after(host, 1min), Role::kServing);
  EXPECT_EQ(plain_knocks, 6);
  answers[2] = Answer::kAlive;
  host.meet(rival(kHighest));
  EXPECT_EQ(role_after(host, 1min), Role::kStandingBy);
}

TEST_F(Successions, ItKeepsItsPointsAndKnocksWhileItsOwnDescriptorIsListed) {
  Succession& host = lone_host();
  listed = rival(host.mark());
  host.meet(rival(kHighest));
  EXPECT_EQ(role_after(host, 1min), Role::kYielding);
  EXPECT_GT(contests, 30);
  listed = rival(kHighest);
  EXPECT_EQ(role_after(host, 8s), Role::kStandingBy);
}

TEST_F(Successions, AStandbyRanksBelowAnyOtherHostUntilItIsPromoted) {
  for (int trial = 0; trial < 20; ++trial) {
    Succession standby(scheduler, random, *this, Precedence::kStandby);
    EXPECT_LT(standby.mark().host,
              Succession(scheduler, random, *this, Precedence::kNewcomer).mark().host);
    standby.set_precedence(Precedence::kNewcomer);
    EXPECT_EQ(standby.role(), Role::kServing);
  }
}

TEST_F(Successions, AHostThatIsToldToTakeOverOutranksTheOldOneWhateverItWasDoing) {
  listed = rival({std::uint64_t{3} << 62, 1});
  for (const Precedence before : {Precedence::kStandby, Precedence::kNewcomer}) {
    for (const Duration moment : {0ms, 400ms, 5'000ms, 60'000ms}) {
      answers.assign(3, Answer::kNone);
      Succession host(scheduler, random, *this, before);
      if (host.may_look()) host.look();
      scheduler.advance(moment);
      host.set_precedence(Precedence::kTakeOver);
      scheduler.advance(1min);
      answers.assign(3, Answer::kAlive);
      host.meet(*listed);
      host.note_published();
      EXPECT_EQ(role_after(host, 1min), Role::kServing) << in_seconds(moment);
    }
  }
}

TEST_F(Successions, ACopyThatHasStoodByDoesNotRankAsARestartWould) {
  Succession& copy = start();
  EXPECT_EQ(role_after(copy, 1min), Role::kStandingBy);
  answers.assign(3, Answer::kGone);
  EXPECT_EQ(role_after(copy, 20s), Role::kServing);
  EXPECT_GT(kHighest.host - copy.mark().host, kLongestRankStep);

  Succession& restart = start();
  EXPECT_EQ(role_after(restart, 1s), Role::kServing);
  EXPECT_LE(kHighest.host - restart.mark().host, kLongestRankStep);
}

TEST_F(Successions, ACopyOfALiveHostNeverServesAndRanksBelowIt) {
  for (int trial = 0; trial < 20; ++trial) {
    listed = rival(lone_host().mark());
    Succession& copy = start();
    copy.on_role = [&](Role /*before*/) { EXPECT_EQ(copy.role(), Role::kStandingBy); };
    EXPECT_EQ(role_after(copy, 1min), Role::kStandingBy);
    EXPECT_LT(copy.mark().host, listed->contents.mark.host);
    hosts.clear();
  }
}

TEST_F(Successions, ARestartWaitsForEachOfItsOldPointsButNotLong) {
  answers.assign(3, Answer::kGone);
  EXPECT_EQ(role_after(start(), 800ms), Role::kServing);
  answers[1] = Answer::kNone;
  EXPECT_EQ(role_after(start(), 3300ms), Role::kServing);
  answers.assign(3, Answer::kNone);
  EXPECT_EQ(role_after(start(), 3300ms), Role::kServing);
  answers = {Answer::kGone, Answer::kNone, Answer::kAlive};
  EXPECT_EQ(role_after(start(), 800ms), Role::kStandingBy);
}

TEST_F(Successions, AHostWithOnePointLeftIsNotTakenForDead) {
  answers = {Answer::kGone, Answer::kGone, Answer::kAlive};
  life_takes = 2s;
  Succession& copy = start();
  copy.on_role = [&](Role /*before*/) { EXPECT_EQ(copy.role(), Role::kStandingBy); };
  EXPECT_EQ(role_after(copy, 3s), Role::kStandingBy);

  Succession& lower = lone_host();
  lower.meet(rival(kHighest));
  scheduler.advance(1900ms);
  EXPECT_FALSE(lower.may_publish());
  EXPECT_EQ(role_after(lower, 200ms), Role::kYielding);
}

TEST_F(Successions, EachHostThatTakesOverOutranksTheLast) {
  listed = rival(lone_host().mark());
  for (int trial = 0; trial < 20; ++trial) {
    const Succession& host = start(Precedence::kTakeOver);
    EXPECT_EQ(role_after(host, 300ms), Role::kServing);
    EXPECT_GT(host.mark().host, listed->contents.mark.host);
    listed = rival(host.mark());
  }
}

TEST_F(Successions, AHostThatCouldNotAskServesAndGivesWayLater) {
  const Rival first = rival(lone_host().mark());
  directories_answer = false;
  Succession& copy = start();
  EXPECT_EQ(role_after(copy, 3s), Role::kServing);
  copy.meet(first);
  EXPECT_EQ(role_after(copy, 1s), Role::kYielding);
}

TEST_F(Successions, ALowerRankIsOutbidOnceItAnswersAndAHigherOnceItHasFailedTo) {
  Succession& host = lone_host();
  host.meet(rival(kLowest));
  EXPECT_FALSE(host.may_publish());
  scheduler.advance(500ms);
  EXPECT_TRUE(host.may_publish());
  answers.assign(3, Answer::kNone);
  host.meet(rival(kHighest));
  scheduler.advance(2900ms);
  EXPECT_FALSE(host.may_publish());
  scheduler.advance(200ms);
  EXPECT_TRUE(host.may_publish());

  scheduler.advance(1min);
  answers.assign(3, Answer::kGone);
  host.meet(rival(kHighest));
  EXPECT_FALSE(host.may_publish());
  scheduler.advance(500ms);
  EXPECT_TRUE(host.may_publish());
}

TEST_F(Successions, ARestartOutbidsTheHostThatItFoundGoneAtOnceButNotTwice) {
  answers.assign(3, Answer::kGone);
  Succession& host = start();
  ASSERT_EQ(role_after(host, 800ms), Role::kServing);
  host.meet(*listed);
  EXPECT_TRUE(host.may_publish());
  host.note_published();
  host.meet(*listed);
  EXPECT_FALSE(host.may_publish());
}

TEST_F(Successions, AHostThatWasAwayKeepsItsRankAndTakesNothingBack) {
  listed.reset();
  Succession& host = start(Precedence::kTakeOver);
  ASSERT_EQ(role_after(host, 300ms), Role::kServing);
  const HostMark mark = host.mark();
  const auto role_on_finding = [&](const HostMark& found) {
    listed = rival(found);
    host.look_again();
    EXPECT_FALSE(host.may_publish());
    host.look();
    return role_after(host, 800ms);
  };
  EXPECT_EQ(role_on_finding(mark), Role::kServing);
  EXPECT_EQ(role_on_finding(kLowest), Role::kServing);
  EXPECT_EQ(host.mark(), mark);
  EXPECT_EQ(role_on_finding(kHighest), Role::kStandingBy);
}

TEST_F(Successions, AHostThatReturnsDisplacesItsStandby) {
  listed = rival(kLowest);
  EXPECT_EQ(role_after(start(), 300ms), Role::kServing);
}

}  // namespace
}  // namespace lh
