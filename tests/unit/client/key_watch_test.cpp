#include "client/key_watch.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "mock_network.h"

namespace lh {
namespace {

struct KeyWatchTest : testing::Test {
  static constexpr InstanceId kMet{1, 1};
  static constexpr InstanceId kOther{2, 2};

  KeyWatchTest() {
    watch.in_use = [this] { return in_use; };
    publish(Period{1}, 63, kMet);
    watch.follow(published.at(Period{1}), kMet);
  }

  static HostKey key(Period period, std::uint8_t generation) {
    return {period, {{generation, static_cast<std::uint8_t>(period)}}, 0};
  }
  void publish(Period period, std::uint8_t generation, const InstanceId& listed) {
    published[period] = {.period = period,
                         .reading = DescriptorContents{{{.id = listed}}},
                         .signer = key(period, generation).signer,
                         .proven_generation = 0,
                         .seconded = network.scheduler.now()};
  }
  std::unique_ptr<VisitPort> port(std::optional<Period> period) {
    const auto found = published.find(period.value_or(present));
    network.published = found != published.end() ? std::optional(found->second) : std::nullopt;
    return network.port();
  }
  bool challenge(Period period) {
    if (!may_challenge) return false;
    ++challenges;
    if (!proves) return true;
    answers.emplace_back(network.scheduler).start(answers_after, [this, period] {
      if (watch.awaits_proof(period)) watch.take_proof(key(period, *proves));
    });
    return true;
  }
  void run(Duration span) { network.scheduler.advance(span); }
  void return_after(Duration idle) {
    in_use = false;
    run(idle);
    in_use = true;
    watch.wake();
  }

  MockNetwork network;
  std::map<Period, Fetched> published;
  Period present{1};
  Period oldest{1};
  bool in_use = true;
  bool may_challenge = true;
  bool has_old_hosts = true;
  // The generation that the host's proofs show. A host of 0.4.1 gives none.
  std::optional<std::uint8_t> proves;
  Duration answers_after = 7 * MockNetwork::kLink;
  int challenges = 0;
  std::list<Timer> answers;
  KeyWatch watch{network.scheduler,
                 network.random,
                 {.port = std::bind_front(&KeyWatchTest::port, this),
                  .present = [this] { return present; },
                  .has_expired = [this](Period period) { return period < oldest; },
                  .challenge = std::bind_front(&KeyWatchTest::challenge, this),
                  .has_old_hosts = [this] { return has_old_hosts; }}};
};

TEST_F(KeyWatchTest, ASessionInUseNeverWaitsAndAsksEveryMinuteOrSo) {
  for (Duration passed{}; passed < 1h; passed += 100ms) {
    run(100ms);
    ASSERT_TRUE(watch.confirmed());
  }
  EXPECT_GE(network.quorums, 40);
  EXPECT_LE(network.lookups, 60);
  EXPECT_EQ(challenges, 0);
}

TEST_F(KeyWatchTest, AMeetingThatOutranItsSecondSeatCostsNoQuorum) {
  publish(present, 62, kMet);
  Fetched hint = published.at(present);
  hint.seconded.reset();
  watch.follow(hint, kMet);
  EXPECT_FALSE(watch.confirmed());
  run(1s);
  EXPECT_TRUE(watch.confirmed());
  EXPECT_EQ(std::tuple(network.lookups, network.quorums), std::tuple(1, 0));
}

struct UnfinishedLookup : KeyWatchTest {
  UnfinishedLookup() { publish(present, 62, kMet); }

  // The second seat answers just after the meeting, if it has anything to show.
  void meet(const std::optional<Fetched>& second_seat_shows) {
    network.second_seat_shows = second_seat_shows;
    network.wait_for_second_seat = 10s;
    auto unfinished = network.port();
    unfinished->look_up(
        false, [](const Fetched&) {}, [](LookupResult::Outcome) {});
    Fetched hint = published.at(present);
    hint.seconded.reset();
    watch.follow(hint, kMet, std::move(unfinished));
    run(MockNetwork::kLink);
  }
};

TEST_F(UnfinishedLookup, ItsSecondSeatConfirmsTheKeyAndNoOtherLookupFollows) {
  meet(published.at(present));
  EXPECT_TRUE(watch.confirmed());
  run(50s);
  EXPECT_EQ(network.lookups, 1);
  run(KeyWatch::kLife);
  EXPECT_TRUE(watch.confirmed());
}

TEST_F(UnfinishedLookup, IfThatSeatStaysSilentANewOneSoonDoes) {
  meet(std::nullopt);
  EXPECT_FALSE(watch.confirmed());
  run(1s);
  EXPECT_TRUE(watch.confirmed());
  EXPECT_EQ(std::tuple(network.lookups, network.quorums), std::tuple(2, 0));
}

TEST_F(UnfinishedLookup, OneSeatsWordIsStillNotEnough) {
  Fetched newer = published.at(present);
  newer.seconded.reset();
  meet(newer);
  EXPECT_FALSE(watch.confirmed());
}

TEST_F(UnfinishedLookup, LaterKeysEndTheSession) {
  Fetched later = published.at(present);
  later.signer = key(present, 63).signer;
  meet(later);
  EXPECT_TRUE(watch.superseded());
  EXPECT_FALSE(watch.confirmed());
}

TEST_F(KeyWatchTest, LaterKeysEndItThoughTheyListItsInstance) {
  publish(Period{1}, 0, kMet);
  run(KeyWatch::kLife - 12s);
  EXPECT_TRUE(watch.superseded());
}

TEST_F(KeyWatchTest, EarlierKeysDoNot) {
  publish(Period{1}, 62, kOther);
  run(10min);
  EXPECT_TRUE(watch.confirmed());
}

TEST_F(KeyWatchTest, AnIdleSessionAsksOnlyWhenItIsUsedAgain) {
  return_after(5min);
  EXPECT_FALSE(watch.confirmed());
  run(5 * MockNetwork::kLink);
  EXPECT_TRUE(watch.confirmed());
  EXPECT_EQ(network.lookups, 1);
}

TEST_F(KeyWatchTest, DirectoriesThatCannotBeAskedConfirmNothingAndEndNothing) {
  network.has_capacity = false;
  return_after(5min);
  run(1h);
  EXPECT_FALSE(watch.confirmed());
  EXPECT_FALSE(watch.superseded());
}

TEST_F(KeyWatchTest, OneSeatConfirmsNothingAndItAsksAgainAtAFallingRate) {
  published.at(present).seconded.reset();
  network.presence = LookupResult::Outcome::kNoQuorum;
  run(10min);
  EXPECT_FALSE(watch.confirmed());
  EXPECT_GT(watch.failures(), 1);
  EXPECT_LT(network.lookups, 45);
  publish(present, 63, kMet);
  run(31s);
  EXPECT_TRUE(watch.confirmed());
}

TEST_F(KeyWatchTest, QuestionsThatFailedBeforeAnIdleSpellDoNotCountAfterIt) {
  published.at(present).seconded.reset();
  network.presence = LookupResult::Outcome::kNoQuorum;
  run(3min);
  ASSERT_GT(watch.failures(), 1);
  return_after(5min);
  EXPECT_EQ(watch.failures(), 0);
  run(10s);
  EXPECT_GT(watch.failures(), 1);
}

TEST_F(KeyWatchTest, ItsWordIsOnlyForTheKeysThatItAskedAbout) {
  EXPECT_TRUE(watch.confirms(published.at(present)));
  publish(Period{2}, 63, kMet);
  published.at(Period{2}).seconded.reset();
  EXPECT_FALSE(watch.confirms(published.at(Period{2})));
  watch.follow(published.at(Period{2}), kMet);
  EXPECT_FALSE(watch.confirmed());
}

TEST_F(KeyWatchTest, ARideThatHasBroughtNoDescriptorIsNotConfirmed) {
  EXPECT_FALSE(watch.confirms(std::nullopt));
}

TEST_F(KeyWatchTest, AQuorumThatHasNothingEndsItOnceItsDescriptorHasExpired) {
  present = Period{2};
  run(10min);
  EXPECT_TRUE(watch.confirmed());
  oldest = present;
  network.absence = LookupResult::Outcome::kNoQuorum;
  run(10min);
  EXPECT_FALSE(watch.superseded());
  network.absence = LookupResult::Outcome::kNotFound;
  run(31s);
  EXPECT_TRUE(watch.superseded());
}

// A thief may give its instance the id of the owner's.
TEST_F(KeyWatchTest, AfterARolloverItFirstAsksAboutTheOldPeriod) {
  present = Period{2};
  publish(Period{1}, 0, kMet);
  publish(Period{2}, 20, kMet);
  run(KeyWatch::kLife);
  EXPECT_TRUE(watch.superseded());
}

TEST_F(KeyWatchTest, AnOldHostGoesOnToAPeriodThatListsItsInstance) {
  present = Period{2};
  publish(Period{2}, 20, kMet);
  run(KeyWatch::kLife);
  oldest = present;
  EXPECT_TRUE(watch.confirmed());
  publish(Period{2}, 21, kMet);
  run(KeyWatch::kLife);
  EXPECT_TRUE(watch.superseded());
}

TEST_F(KeyWatchTest, AHostThatIsNeitherProvenNorListedLastsUntilTheOldPeriodExpires) {
  present = Period{2};
  publish(Period{2}, 20, kOther);
  run(30min);
  EXPECT_TRUE(watch.confirmed());
  oldest = present;
  published.at(present).seconded.reset();
  network.presence = LookupResult::Outcome::kNoQuorum;
  run(KeyWatch::kLife);
  EXPECT_FALSE(watch.superseded());
  publish(present, 20, kOther);
  network.presence = LookupResult::Outcome::kFound;
  run(KeyWatch::kLife);
  EXPECT_TRUE(watch.superseded());
}

TEST_F(KeyWatchTest, AProofKeepsAHostThatIsNotListedOrCannotPublish) {
  proves = 20;
  for (std::uint64_t number = 2; number < 8; ++number) {
    present = Period{number};
    if (number % 2 == 0) publish(present, 20, kOther);
    for (Duration passed{}; passed < 30min; passed += 1s) {
      if (passed == 10min) oldest = present;
      run(1s);
      ASSERT_TRUE(watch.confirmed());
    }
  }
  EXPECT_EQ(challenges, 6);
}

// A lookup falls back on it if the present period has nothing. A host proves each key only once.
TEST_F(KeyWatchTest, BeingListedInTheLastPeriodDoesNotUndoAProof) {
  proves = 20;
  present = Period{2};
  published[present] = published.at(Period{1});
  run(10min);
  EXPECT_TRUE(watch.confirmed());
  EXPECT_EQ(challenges, 1);
}

TEST_F(KeyWatchTest, AHostThatIsFirstChallengedAfterTheExpiryHasTimeToAnswer) {
  proves = 20;
  answers_after = 15s;
  oldest = present = Period{2};
  publish(present, 20, kOther);
  run(10min);
  EXPECT_TRUE(watch.confirmed());
}

// A known issue: the promise is expected to fail.
TEST_F(KeyWatchTest, AFirstChallengeAfterTheExpiryCanEndASessionInAnOutage) {
  proves = 20;
  answers_after = 30s;
  oldest = present = Period{2};
  publish(present, 20, kOther);
  run(10min);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(watch.superseded()), "superseded");
}

TEST_F(KeyWatchTest, OneThatWasChallengedLongBeforeHasNone) {
  present = Period{2};
  publish(present, 20, kOther);
  run(10min);
  const int before = network.lookups;
  while (network.lookups == before) run(10ms);
  run(1s);
  oldest = present;
  for (const int asked = network.lookups; network.lookups == asked;) run(10ms);
  run(5 * MockNetwork::kLink);
  EXPECT_TRUE(watch.superseded());
}

TEST_F(KeyWatchTest, WithNoProofItEndsBeforeItsWordRunsOut) {
  oldest = present = Period{2};
  publish(present, 20, kOther);
  run(KeyWatch::kLife - 5s);
  EXPECT_TRUE(watch.superseded());
}

TEST_F(KeyWatchTest, AProofOfSupersededKeysEndsItBeforeTheExpiry) {
  proves = 20;
  present = Period{2};
  publish(present, 21, kOther);
  run(KeyWatch::kLife);
  EXPECT_TRUE(watch.superseded());
}

TEST_F(KeyWatchTest, SoDoesOneOfOtherKeysOfTheSameGeneration) {
  proves = 20;
  present = Period{2};
  publish(present, 20, kOther);
  published.at(present).signer.bytes.back() = 1;
  run(KeyWatch::kLife);
  EXPECT_TRUE(watch.superseded());
}

TEST_F(KeyWatchTest, AQuickProofDoesNotEscapeLaterKeysInTheOldPeriod) {
  proves = 20;
  answers_after = 1ms;
  present = Period{2};
  publish(Period{1}, 0, kOther);
  run(KeyWatch::kLife);
  EXPECT_TRUE(watch.superseded());
}

TEST_F(KeyWatchTest, OnlyAProofOfANewPeriodThatHasBegunIsTakenAndAFalseOneEndsIt) {
  present = Period{2};
  EXPECT_FALSE(watch.awaits_proof(present));
  run(KeyWatch::kLife);
  for (const std::uint64_t other : {0, 1, 3}) EXPECT_FALSE(watch.awaits_proof(Period{other}));
  ASSERT_TRUE(watch.awaits_proof(present));
  watch.take_proof(std::nullopt);
  EXPECT_TRUE(watch.superseded());
}

// The thief poses as a host of 0.4.1, and has given its instance the id of the owner's.
TEST_F(KeyWatchTest, BeingListedUnderLaterKeysEndsIt) {
  present = Period{2};
  publish(present, 20, kMet);
  published.at(present).proven_generation = 1;
  run(KeyWatch::kLife);
  EXPECT_TRUE(watch.superseded());
}

// A known issue: the promise is expected to fail. The owner has only renewed its keys.
TEST_F(KeyWatchTest, AThiefWhoCopiedAnInstancesIdCanPassForAnOldHost) {
  oldest = present = Period{2};
  publish(present, 20, kMet);
  run(10min);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(watch.superseded()), "superseded");
}

TEST_F(KeyWatchTest, BeingListedIsNoProofOnceOldHostsAreBarred) {
  has_old_hosts = false;
  oldest = present = Period{2};
  publish(present, 20, kMet);
  run(KeyWatch::kLife);
  EXPECT_TRUE(watch.superseded());
}

TEST_F(KeyWatchTest, UntilItMayChallengeItGoesByTheListAlone) {
  may_challenge = false;
  oldest = present = Period{2};
  publish(present, 20, kMet);
  run(10min);
  ASSERT_TRUE(watch.confirmed());
  oldest = present = Period{3};
  publish(present, 20, kOther);
  run(91s);
  EXPECT_TRUE(watch.superseded());
}

TEST_F(KeyWatchTest, AHostThatWasFoundByAFastClockMustBeListedNow) {
  present = Period{0};
  oldest = Period{2};
  publish(present, 20, kOther);
  run(KeyWatch::kLife);
  EXPECT_TRUE(watch.superseded());
}

}  // namespace
}  // namespace lh
