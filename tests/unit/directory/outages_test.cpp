// What the directory must get over, and how soon.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "story.h"
#include "support/setting.h"
#include "wire/codec.h"

namespace lh {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Outages : public testing::Test, public Story {};

TEST_F(Outages, TwoSeatsThatMissedARevisionGetItFromTheOneHolderLeft) {
  kill_all({d, e});
  ASSERT_TRUE(publishes());
  kill_service();
  kill_all({a, b});
  restart_intact({d, e});
  settle(3s);
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(Outages, TwoSeatsDieAndAThirdRestarts) {
  kill_service();
  kill_all({d, e});
  restart_intact({c});
  settle(3s);
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(Outages, EverySeatRestartsButTwo) {
  kill_service();
  kill_all({a, b, c, d, e});
  restart_intact({c, d, e});
  settle(5s);
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(Outages, DowntimeAloneMarksNobody) {
  kill(d);
  kill(e);
  run_signed(50s);
  EXPECT_EQ(seats(SeatMark::kComplete).size(), 5U);
  // Those that are to be replaced must be behind first.
  run_signed(20s);
  EXPECT_THAT(seats(SeatMark::kBehind), ElementsAre(d, e));
}

TEST_F(Outages, OldDisksWaitForTheSeatThatHasTheRevisionHoweverLong) {
  const Disk old_a = disk(a), old_b = disk(b);
  kill_all({d, e});
  ASSERT_TRUE(publishes());
  kill_service();
  cut_off({c});
  mark_down(c, scheduler.wall());
  restart_with(a, old_a);
  restart_with(b, old_b);
  restart_intact({d, e});
  for (int i = 0; i < 40; ++i) {
    heartbeat();
    settle();
  }
  EXPECT_EQ(fetched(), 0U);
  cut_off({});
  settle(5s);
  EXPECT_EQ(fetched(), 2U);
}

// The first limit in docs/promises.md.
TEST_F(Outages, AFetchIsAnErrorIfTheOnlyLiveHolderHasRestarted) {
  kill_all({d, e});
  ASSERT_TRUE(publishes());
  kill_service();
  kill_all({a, b});
  restart_intact({c, d, e});
  settle();
  EXPECT_EQ(fetched(), 0U);
  restart_intact({a, b});
  settle(5s);
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(Outages, EmptiedDisksAloneMakeNoQuorum) {
  kill_service();
  kill_all({d, e});
  for (const Node seat : {a, b, c}) restart_with(seat, {});
  settle();
  EXPECT_EQ(fetched(), 0U);
  restart_intact({d});
  settle(5s);
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(Outages, FoundersThatDieBeforeTheyHearOfTheirRingStillRecover) {
  kill_service();
  for (Node relay = 0; relay < options.relays; ++relay) crash(relay);
  announce(next(period()));
  for (Node relay = 0; relay < options.relays; ++relay) restart(relay, 0);
  settle();
  for (const Node seat : seats(next(period()))) EXPECT_TRUE(sure(seat, next(period())));
}

TEST_F(Outages, WithTwoSeatsSilentAVisitWorksAtOnceAndAnAcknowledgementSoon) {
  for (const Kind kind : {Kind::kPut, Kind::kForward, Kind::kGet}) block(kind, {d, e});
  publish();
  run(1100ms);
  EXPECT_TRUE(publisher()->status().findable);
  EXPECT_TRUE(publisher()->status().under_way);
  run(3s);
  EXPECT_EQ(publisher()->status().revision, 2U);
  EXPECT_THAT(publisher()->status().acknowledged_by, ElementsAre(id(a), id(b), id(c)));
}

TEST_F(Outages, WithTheAuthoritiesDownASilentSeatBlocksOnlyTheAcknowledgement) {
  authorities_work = false;
  crash(e);
  EXPECT_FALSE(publishes());
  EXPECT_TRUE(publisher()->status().findable);
  EXPECT_THAT(publisher()->status().trouble, HasSubstr("not yet marked it behind"));
  EXPECT_EQ(fetched(), 2U);
  authorities_work = true;
  settle();
  EXPECT_EQ(publisher()->status().revision, 2U);
}

TEST_F(Outages, SoThatSeatIsStillASourceForEmptiedOnes) {
  authorities_work = false;
  cut_off({e});
  run(1min);
  publishes();
  kill_service();
  kill_all({c, d});
  for (const Node seat : {a, b}) restart_with(seat, {});
  authorities_work = true;
  cut_off({});
  settle();
  EXPECT_GE(fetched(), acknowledged(period()));
}

TEST_F(Outages, ASeatThatAnswersOnlyItsPeersIsNeitherWaitedForNorMarked) {
  block(Kind::kPut, {e});
  EXPECT_TRUE(publishes());
  settle();
  EXPECT_EQ(counts.marks, 0U);
}

TEST_F(Outages, ASeatThatKeepsRejoiningOnlyToRefuseHoldsUpFewPublications) {
  block(Kind::kPut, {e});
  block(Kind::kForward, {e});
  int slow = 0;
  for (int i = 0; i < 300; ++i) {
    const Time start = scheduler.now();
    ASSERT_TRUE(publishes()) << i;
    slow += scheduler.now() > start + 1s ? 1 : 0;
    run_signed(1s);
  }
  EXPECT_GE(slow, 3);
  EXPECT_LE(slow, 8);
}

TEST_F(Outages, ASeatThatWaitsToRejoinStandsInWithinTenSeconds) {
  block(Kind::kPut, {e});
  block(Kind::kForward, {e});
  for (int i = 0; i < 100; ++i) {
    ASSERT_TRUE(publishes());
    run_signed(1s);
  }
  block(Kind::kPut, {});
  block(Kind::kForward, {});
  ASSERT_THAT(seats(SeatMark::kBehind), ElementsAre(e));
  kill_all({a, b});
  after(6500ms, [this] {
    for (const Node silent : {a, b}) kill(silent);
  });
  EXPECT_TRUE(publishes());
}

TEST_F(Outages, ACrashLoopDoesNotStarveItsArc) {
  const Height before = roster().height();
  std::function<void()> loop = [&] {
    restart_intact({e});
    after(300ms, loop);
  };
  loop();
  settle(20s);
  for (int i = 0; i < 20; ++i) {
    EXPECT_TRUE(publishes());
    EXPECT_EQ(fetched(), acknowledged(period()));
    settle(2s);
  }
  EXPECT_LT(roster().height(), before + 30);
}

TEST_F(Outages, ASeatThatWasBehindBecomesCompleteAgain) {
  cut_off({e});
  ASSERT_TRUE(publishes());
  kill_service();
  EXPECT_THAT(seats(SeatMark::kBehind), ElementsAre(e));
  cut_off({});
  settle();
  EXPECT_EQ(seats(SeatMark::kComplete).size(), 5U);
}

TEST_F(Outages, AFetchFollowsOneRestartAfterAnother) {
  kill_service();
  refreshes = true;
  uninformed = {client};
  block(Kind::kGet, {c});
  crash(d);
  restart_intact({a});
  settle(1s);
  crash(e);
  const Seen& seen = fetch();
  settle(2s);
  restart_intact({e});
  EXPECT_EQ(outcome(seen), Outcome::kFound);
}

TEST_F(Outages, SeatsThatCannotReadTheirStoresMakeNoQuorum) {
  kill_service();
  for (const Node seat : {a, b, c}) disk(seat).unreadable = true;
  EXPECT_EQ(outcome(fetch()), Outcome::kNoQuorum);
  disk(c).unreadable = false;
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(Outages, ASeatIsUnsureUntilItHasStoredWhatItCopied) {
  kill_service();
  restart_with(a, {.failing = true});
  settle();
  EXPECT_FALSE(sure(a, period()));
  disk(a).failing = false;
  settle();
  EXPECT_TRUE(sure(a, period()));
}

TEST_F(Outages, ARecoveryEntryLosesNoDescriptor) {
  kill_service();
  kill(d);
  kill(e);
  recover(newest());
  settle();
  EXPECT_EQ(fetched(), 1U);
  EXPECT_TRUE(publishes());
}

TEST_F(Outages, NorDoesOneThatLeavesOutTheMarksUnderWhichItWasAcknowledged) {
  const std::size_t unmarked = newest();
  cut_off({d, e});
  ASSERT_TRUE(publishes());
  kill_service();
  kill_all({a, b});
  cut_off({c});
  recover(unmarked);
  for (const Node dead : {a, b}) mark_down(dead, scheduler.wall());
  settle();
  EXPECT_FALSE(sure(d, period()));
  cut_off({});
  settle();
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(Outages, NorDoesOneThatLeavesOutAReplacementToo) {
  const std::size_t founded = newest();
  replace(a);
  settle();
  cut_off({d, e});
  ASSERT_TRUE(publishes());
  kill_service();
  block(Kind::kCatchUp, {b, c});
  block(Kind::kGet, {b, c});
  recover(founded);
  cut_off({});
  settle();
  EXPECT_EQ(fetched(), 0U);
  block(Kind::kCatchUp, {});
  settle();
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(Outages, AFetchFailsIfARecoveryLeavesOutAReplacementAndTheHoldersAreDown) {
  const std::size_t founded = newest();
  replace(a);
  settle();
  cut_off({d, e});
  ASSERT_TRUE(publishes());
  kill_service();
  kill_all({b, c});
  recover(founded);
  for (const Node dead : {b, c}) mark_down(dead, scheduler.wall());
  for (const Node seat : {a, d, e}) relaunch(seat, known(seat));
  cut_off({});
  settle();
  EXPECT_EQ(fetched(), 0U);
  relaunch(b, known(b));
  settle();
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(Outages, AndThenWorksOnceAllAreUpThoughEachLostPower) {
  const std::size_t founded = newest();
  replace(a);
  settle();
  cut_off({d, e});
  ASSERT_TRUE(publishes());
  kill_service();
  kill_all({b, c});
  recover(founded);
  for (const Node dead : {b, c}) mark_down(dead, scheduler.wall());
  restart_intact({a, d, e});
  cut_off({});
  settle();
  EXPECT_EQ(fetched(), 0U);
  restart_intact({b, c});
  settle();
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(Outages, AndIfEverySeatThatItKnowsHadBeenReplaced) {
  const std::size_t founded = newest();
  for (const Node seat : {a, b, c, d, e}) {
    replace(seat);
    settle();
  }
  ASSERT_TRUE(publishes());
  kill_service();
  kill_all(seats());
  recover(founded);
  settle();
  EXPECT_EQ(fetched(), 0U);
}

TEST_F(Outages, AndIfItLeavesOutMarksAndTheLiveHolderHasLostItsDisk) {
  const std::size_t unmarked = newest();
  cut_off({d, e});
  ASSERT_TRUE(publishes());
  kill_service();
  kill_all({a, b, c});
  recover(unmarked);
  for (const Node dead : {a, b}) mark_down(dead, scheduler.wall());
  restart_with(c, {});
  cut_off({});
  settle();
  EXPECT_EQ(fetched(), 0U);
}

TEST_F(Outages, AndIfItHasAnOldDisk) {
  const std::size_t unmarked = newest();
  const Disk old = disk(c);
  cut_off({d, e});
  ASSERT_TRUE(publishes());
  kill_service();
  kill_all({a, b, c});
  recover(unmarked);
  for (const Node dead : {a, b}) mark_down(dead, scheduler.wall());
  restart_with(c, old);
  cut_off({});
  settle();
  EXPECT_EQ(fetched(), 0U);
  restart_intact({a, b});
  settle();
  EXPECT_EQ(fetched(), 2U);
}

// A known issue: the promise is expected to fail.
TEST_F(Outages, AFetchCanFailAfterARecoveryIfOneSeatIsDeadAndTwoLostPower) {
  kill_service();
  kill_all({a, b, c});
  recover(newest());
  restart_intact({b, c});
  settle();
  const auto revision = fetched();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(revision, 1U), "revision");
}

// Why that arc acknowledges no fresh revision either. Its seats cannot tell it from this one.
TEST_F(Outages, SuccessorsThatNoLiveDiskKnowsMayStillAnswerAClient) {
  const std::size_t founded = newest();
  const Disk old_b = disk(b), old_c = disk(c);
  Nodes apart{client};
  for (const Node seat : {d, e, a}) {
    crash(seat);
    apart.push_back(replace(seat));
    settle();
  }
  cut_off(apart);
  recover(founded);
  restart_with(b, old_b);
  restart_with(c, old_c);
  for (const Node seat : {d, e}) relaunch(seat, newest());
  settle();
  EXPECT_FALSE(publishes());
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(Outages, ARecoveryThatLeavesOutAReplacementAfterTwoLostPowerReadsTheSuccessor) {
  const std::size_t founded = newest();
  replace(a);
  settle();
  kill_service();
  kill_all({b, c});
  recover(founded);
  restart_intact({b, c});
  settle();
  EXPECT_EQ(fetched(), 1U);
  EXPECT_TRUE(publishes());
}

TEST_F(Outages, WhoMayBeTheOnlyHolder) {
  const std::size_t founded = newest();
  const Disk old_b = disk(b), old_c = disk(c);
  const Node successor = replace(a);
  settle();
  cut_off({a, d, e});
  ASSERT_TRUE(publishes());
  kill_service();
  kill_all({successor, b, c});
  recover(founded);
  restart_with(b, old_b);
  restart_with(c, old_c);
  cut_off({});
  settle();
  EXPECT_EQ(fetched(), 0U);
  restart_intact({successor});
  settle();
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(Outages, ASeatThatNeverHeardOfItsReplacementDoesNotCountForIt) {
  const std::size_t founded = newest();
  cut_off({a});
  const Node successor = replace(a);
  settle();
  cut_off({a, d, e});
  ASSERT_TRUE(publishes());
  kill_service();
  kill_all({successor, b, c});
  recover(founded);
  cut_off({});
  settle(20s);
  EXPECT_EQ(fetched(), 0U);
}

TEST_F(Outages, ItReadsTheSuccessorsOfSuccessorsToo) {
  const std::size_t founded = newest();
  for (const Node seat : {a, b, c, d, e}) {
    crash(seat);
    replace(seat);
    settle();
  }
  ASSERT_TRUE(publishes());
  kill_service();
  recover(founded);
  restart_intact({a, b, c, d, e});
  settle(20s);
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(Outages, EvenOneWhoseFarewellTheRecoveryMakesGoodAgain) {
  const std::size_t unmarked = newest();
  stop(c);
  const Disk old = disk(c);
  restart_intact({c});
  settle();
  cut_off({d, e});
  ASSERT_TRUE(publishes());
  kill_service();
  kill_all({a, b, c});
  recover(unmarked);
  for (const Node dead : {a, b}) mark_down(dead, scheduler.wall());
  restart_with(c, old);
  cut_off({});
  settle();
  EXPECT_EQ(fetched(), 0U);
}

// Seats a and b are behind in a backup, and then take a revision with c, whose disk goes back.
class LateReplacements : public Outages {
 protected:
  void SetUp() override {
    cut_off({a, b});
    ASSERT_TRUE(publishes());
    backup_ = newest();
    const Disk old = disk(c);
    cut_off({d, e});
    settle(30s);
    ASSERT_TRUE(publishes());
    kill_service();
    kill_all({a, b, c});
    disk(c) = old;
  }
  void replace_holders() {
    for (const Node seat : {a, b}) replace(seat);
  }
  Revision fetched_with_the_rest_up() {
    restart(c, newest());
    cut_off({});
    settle(20s);
    return fetched();
  }

  std::size_t backup_ = 0;
};

TEST_F(LateReplacements, AfterARecoveryDoNotStandInForTheHolders) {
  recover(backup_);
  replace_holders();
  EXPECT_EQ(fetched_with_the_rest_up(), 0U);
}

TEST_F(LateReplacements, NorAfterASecondRecovery) {
  recover(backup_);
  replace_holders();
  recover(newest());
  EXPECT_EQ(fetched_with_the_rest_up(), 0U);
}

TEST_F(LateReplacements, NorOnTheBranchThatIsKept) {
  restore(backup_);
  replace_holders();
  recover(newest());
  restart_intact({d, e});
  EXPECT_EQ(fetched_with_the_rest_up(), 0U);
}

// A known issue: the promise is expected to fail.
TEST_F(LateReplacements, CanStopAnArcThoughTheHoldersReturn) {
  recover(backup_);
  replace_holders();
  restart_intact({a, b});
  const auto revision = fetched_with_the_rest_up();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(revision, 3U), "revision");
}

TEST_F(Outages, AReplacementBetweenTwoRecoveriesHidesNoEarlierOne) {
  const std::size_t founded = newest();
  const Disk old_b = disk(b), old_c = disk(c);
  const Node successor = replace(a);
  settle();
  cut_off({a, d, e});
  ASSERT_TRUE(publishes());
  kill_service();
  kill_all({successor, b, c});
  recover(founded);
  replace(replace(a));
  cut_off({});
  settle();
  recover(founded);
  restart_with(b, old_b);
  restart_with(c, old_c);
  settle(20s);
  EXPECT_EQ(fetched(), 0U);
  restart_intact({successor});
  settle(20s);
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(Outages, ANewcomerThatHasCaughtUpSinceARecoveryCountsAfterAPowerCut) {
  kill_service();
  recover(newest());
  crash(a);
  replace(a);
  settle();
  restart_intact(seats());
  settle();
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(Outages, ARecoveryAfterEverySeatLostPowerReadsEvenThoseThatAreBehind) {
  cut_off({e});
  ASSERT_TRUE(publishes());
  kill_service();
  kill_all({a, b, c, d, e});
  recover(newest());
  restart_intact({a, b, c, d, e});
  cut_off({});
  settle();
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(Outages, SeatsWhoseProcessesCrashedCountInARecovery) {
  kill_service();
  kill(d);
  kill(e);
  authorities_work = false;
  for (const Node seat : {a, b, c}) relaunch(seat, newest());
  recover(newest());
  authorities_work = true;
  settle();
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(Outages, ARecoveryMakesNoQuorumOfThreeEmptiedDisks) {
  const std::size_t unmarked = newest();
  cut_off({d, e});
  ASSERT_TRUE(publishes());
  kill_service();
  kill_all({a, b, c});
  recover(unmarked);
  for (const Node seat : {a, b, c}) restart_with(seat, {});
  cut_off({});
  settle();
  EXPECT_EQ(fetched(), 0U);
}

TEST_F(Outages, AReplacementThatARecoveryKeepsCostsNothing) {
  replace(a);
  settle();
  ASSERT_TRUE(publishes());
  kill_service();
  kill(b);
  kill(c);
  recover(newest());
  settle();
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(Outages, ASeatThatCannotBeReadDoesNotHoldUpARecovery) {
  kill_service();
  disk(e).unreadable = true;
  recover(newest());
  settle();
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(Outages, ARingThatIsDrawnAgainGivesNoOldRevision) {
  const std::size_t undrawn = newest();
  const Period coming = next(period());
  announce(coming);
  run_signed(calendar().start(coming) - scheduler.wall() + 1min);
  ASSERT_TRUE(publishes());
  kill_service();
  recover(undrawn);
  announce(coming);
  run_signed(10s);
  const Bytes replay = wire::encode<wire::DirectoryRequest>(wire::PutDescriptor{
      false, seal_descriptor(identity.public_key(), delegation(coming), 1, {}, {}, random)});
  for (const Node seat : seats()) directory(seat)->handle(replay, [](const auto&) {});
  run(1s);
  const Seen& seen = fetch();
  EXPECT_TRUE(outcome(seen) == Outcome::kNoQuorum || seen.result->later_unknown);
  EXPECT_TRUE(publishes());
  EXPECT_EQ(fetched(), acknowledged(coming));
}

TEST_F(Outages, RevisionsOnALaterEpochsRingsExceedAnyOfTheEpochBefore) {
  recover(newest());
  run_signed(calendar().announcement(next(period())) - scheduler.wall() + 1min);
  const Period coming = next(period());
  announce(coming);
  run_signed(calendar().start(coming) - scheduler.wall() + 1min);
  EXPECT_GT(fetched(), first_height(1));
}

TEST_F(Outages, AnUpgradeThatFollowsARecoveryLosesNoDescriptor) {
  kill_service();
  const Period coming = next(period());
  run_signed(calendar().start(coming) - scheduler.wall() + 1min);
  recover(newest());
  announce(coming);
  run_signed(10s);
  // Release 0.2.0 numbered from 1 on such a ring.
  const Bytes put = wire::encode<wire::DirectoryRequest>(wire::PutDescriptor{
      false, seal_descriptor(identity.public_key(), delegation(coming), 1, {}, {}, random)});
  for (const Node seat : seats()) directory(seat)->handle(put, [](const auto&) {});
  migrate();
  run_signed(1s);
  const Seen& seen = fetch();
  ASSERT_EQ(outcome(seen), Outcome::kFound);
  EXPECT_EQ(seen.result->found.period, coming);
}

Story::Nodes some_of(Story::Nodes nodes, Random& random, std::size_t count) {
  std::ranges::shuffle(nodes, random);
  nodes.resize(count);
  return nodes;
}

Story::Nodes some_seats(Story& story, Random& random, std::size_t count) {
  return some_of(story.seats(), random, count);
}

// Publishes among replacements and cuts. Returns each relay's disks along the way.
std::vector<std::vector<Disk>> publish_in_turmoil(Story& story, Random& random) {
  std::vector<std::vector<Disk>> backups(story.options.relays);
  for (int i = 0; i < 3; ++i) {
    for (World::Node relay = 0; relay < backups.size(); ++relay)
      backups[relay].push_back(story.disk(relay));
    if (random.below(3) > 0) story.remove(some_seats(story, random, 1).front());
    story.cut_off(some_seats(story, random, random.below(2)));
    story.settle(3s);
    story.cut_off(some_seats(story, random, random.below(3)));
    story.publishes();
  }
  story.kill_service();
  return backups;
}

// And then recovers from any of those rosters.
std::vector<std::vector<Disk>> publish_and_recover(Story& story, Random& random) {
  const std::size_t founded = story.newest();
  auto backups = publish_in_turmoil(story, random);
  story.recover(founded + random.below(story.newest() - founded + 1));
  return backups;
}

class Recoveries : public testing::TestWithParam<bool> {
 protected:
  static bool emptied() { return GetParam(); }
  const std::uint64_t seeds_ = setting("LH_RECOVERIES", 40);
};
INSTANTIATE_TEST_SUITE_P(EmptyAndOldDisks, Recoveries, testing::Bool());

TEST_P(Recoveries, GiveNoOldRevisionWhateverTheyLeaveOut) {
  std::size_t found = 0;
  for (std::uint64_t seed = 0; seed < seeds_; ++seed) {
    Story story;
    Random random(seed);
    const auto backups = publish_and_recover(story, random);
    for (const World::Node seat : some_seats(story, random, random.below(2)))
      story.restart_with(seat, emptied() ? Disk{} : backups[seat].front());
    for (const World::Node seat : some_seats(story, random, random.below(3))) story.kill(seat);
    story.cut_off({});
    story.settle();
    found += story.fetched() > 0 ? 1 : 0;
    EXPECT_EQ(story.broken, "") << seed;
  }
  EXPECT_GT(found, seeds_ / 4);
}

TEST_P(Recoveries, NorWhenEveryRelayLosesPowerAndTwoLoseData) {
  std::size_t found = 0;
  for (std::uint64_t seed = 0; seed < seeds_ / 2; ++seed) {
    Story story;
    Random random(seed);
    const auto backups = publish_and_recover(story, random);
    for (World::Node relay = 0; relay < backups.size(); ++relay) story.restart_intact({relay});
    for (const World::Node seat : some_seats(story, random, 2))
      story.restart_with(seat, emptied() ? Disk{} : backups[seat][random.below(3)]);
    story.cut_off({});
    story.settle(20s);
    found += story.fetched() > 0 ? 1 : 0;
    EXPECT_EQ(story.broken, "") << seed;
  }
  EXPECT_GT(found, seeds_ * 3 / 8);
}

TEST_P(Recoveries, NorWhenSeatsAreReplacedBeforeAndAfterThem) {
  std::size_t found = 0;
  for (std::uint64_t seed = 0; seed < seeds_; ++seed) {
    Story story;
    Random random(seed);
    const std::size_t founded = story.newest();
    const auto any_roster = [&] { return founded + random.below(story.newest() - founded + 1); };
    const auto replace_some = [&] {
      const auto complete = story.World::seats(story.period(), SeatMark::kComplete);
      for (const World::Node seat : story.seats()) {
        if (std::ranges::count(complete, seat) == 0 && random.below(4) > 0) story.remove(seat);
      }
    };
    const auto backups = publish_in_turmoil(story, random);
    const auto holders = story.World::seats(story.period(), SeatMark::kComplete);
    story.restore(any_roster());
    if (random.below(3) == 0) replace_some();
    story.recover(story.newest());
    for (World::Node relay = 0; relay < backups.size(); ++relay) story.restart_intact({relay});
    story.kill_all(holders);
    for (const World::Node seat : some_of(holders, random, 2))
      story.restart_with(seat, emptied() ? Disk{} : backups[seat][random.below(3)]);
    for (const World::Node seat : some_of(holders, random, random.below(holders.size() + 1)))
      story.restart_intact({seat});
    story.cut_off({});
    for (const World::Node seat : some_seats(story, random, random.below(3))) story.remove(seat);
    replace_some();
    story.settle(5s);
    if (random.below(3) == 0) story.recover(any_roster());
    story.settle();
    story.fetched();
    story.restart_intact(holders);
    story.settle();
    found += story.fetched() > 0 ? 1 : 0;
    EXPECT_EQ(story.broken, "") << seed;
  }
  EXPECT_GT(found, seeds_ / 8);
}

TEST_F(Outages, TheOnlyLiveHolderServesAfterACleanRestart) {
  kill_all({d, e});
  ASSERT_TRUE(publishes());
  kill_service();
  kill_all({a, b});
  stop(c);
  restart_intact({c, d, e});
  settle();
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(Outages, OrAfterACrashOfItsProcess) {
  kill_all({d, e});
  ASSERT_TRUE(publishes());
  kill_service();
  kill_all({a, b});
  restart_intact({d, e});
  for (int i = 0; i < 3; ++i) {
    relaunch(c, 0);
    settle();
    EXPECT_EQ(fetched(), 2U);
  }
}

TEST_F(Outages, ButNotWithAnOldDisk) {
  kill_all({d, e});
  const Disk old = disk(c);
  ASSERT_TRUE(publishes());
  kill_service();
  kill_all({a, b, c});
  disk(c) = old;
  relaunch(c, 0);
  restart_intact({d, e});
  settle();
  EXPECT_EQ(fetched(), 0U);
}

TEST_F(Outages, ACrashedSeatGoesOnWithoutTheAuthorities) {
  authorities_work = false;
  for (const Node seat : seats()) relaunch(seat, 0);
  ASSERT_TRUE(publishes());
  kill_all({d, e});
  relaunch(c, 0);
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(Outages, ButNotAtAGenerationThatItHadLeft) {
  const std::size_t before = newest();
  replace(a);
  settle();
  cut_off({b});
  relaunch(b, before);
  EXPECT_THAT(directory(b)->sure_arcs(), testing::Not(testing::Contains(arc(period()))));
}

TEST_F(Outages, NorDoesOneThatHasOnlyAFarewell) {
  stop(c);
  cut_off({c});
  relaunch(c, newest());
  settle();
  EXPECT_FALSE(sure(c, period()));
}

TEST_F(Outages, AFarewellIsWorthNothingOnceAnotherHasBeenNamed) {
  stop(c);
  const Disk old = disk(c);
  restart_intact({c});
  kill_all({d, e});
  settle();
  ASSERT_TRUE(publishes());
  kill_service();
  kill_all({a, b});
  restart_with(c, old);
  restart_intact({d, e});
  settle();
  EXPECT_EQ(fetched(), 0U);
}

TEST_F(Outages, ASeatCountsForNothingOnceItHasBegunToLeave) {
  kill_service();
  kill_all({d, e});
  directory(c)->leave([] {});
  settle();
  EXPECT_EQ(fetched(), 0U);
}

// A known issue: the promise is expected to fail.
TEST_F(Outages, AFetchCanBeOldIfASeatLies) {
  const Disk old = disk(c);
  cut_off({d, e});
  ASSERT_TRUE(publishes());
  kill_service();
  kill_all({a, b});
  // With the farewell of its last run, it passes off an old disk as the one that it had.
  stop(c);
  for (const auto& [key, value] : old.records) disk(c).records[key] = value;
  restart_intact({c});
  cut_off({});
  run_signed(10s);
  const auto revision = fetched();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(revision, 1U), "revision");
  EXPECT_NE(std::exchange(broken, ""), "");
}

}  // namespace
}  // namespace lh
