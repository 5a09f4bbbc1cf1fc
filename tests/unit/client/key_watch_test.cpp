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

  void publish(Period period, std::uint8_t generation, const InstanceId& listed) {
    published[period] = {.period = period,
                         .reading = DescriptorContents{{{.id = listed}}},
                         .signer = {{generation}},
                         .seconded = network.scheduler.now()};
  }
  std::unique_ptr<VisitPort> port(std::optional<Period> period) {
    const auto found = published.find(period.value_or(present));
    network.published = found != published.end() ? std::optional(found->second) : std::nullopt;
    return network.port();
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
  KeyWatch watch{network.scheduler,
                 network.random,
                 {.port = std::bind_front(&KeyWatchTest::port, this),
                  .present = [this] { return present; },
                  .has_expired = [this](const Fetched& it) { return it.period < oldest; }}};
};

TEST_F(KeyWatchTest, ASessionInUseNeverWaitsAndAsksEveryMinuteOrSo) {
  for (Duration passed{}; passed < 1h; passed += 100ms) {
    run(100ms);
    ASSERT_TRUE(watch.confirmed());
  }
  EXPECT_GE(network.quorums, 40);
  EXPECT_LE(network.lookups, 60);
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
  EXPECT_TRUE(watch.unanswered());
  EXPECT_LT(network.lookups, 45);
  publish(present, 63, kMet);
  run(31s);
  EXPECT_TRUE(watch.confirmed());
}

TEST_F(KeyWatchTest, QuestionsThatFailedBeforeAnIdleSpellDoNotCountAfterIt) {
  published.at(present).seconded.reset();
  network.presence = LookupResult::Outcome::kNoQuorum;
  run(3min);
  ASSERT_TRUE(watch.unanswered());
  return_after(5min);
  EXPECT_FALSE(watch.unanswered());
  run(10s);
  EXPECT_TRUE(watch.unanswered());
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

TEST_F(KeyWatchTest, ItGoesOnToAPeriodThatListsItsInstance) {
  present = Period{2};
  publish(Period{2}, 20, kMet);
  run(KeyWatch::kLife);
  oldest = present;
  EXPECT_TRUE(watch.confirmed());
  publish(Period{2}, 21, kMet);
  run(KeyWatch::kLife);
  EXPECT_TRUE(watch.superseded());
}

TEST_F(KeyWatchTest, AnInstanceThatIsNotListedLastsUntilTheOldPeriodExpires) {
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

// A known issue: the session is expected to end, though its host's keys are good.
TEST_F(KeyWatchTest, ADescriptorWithNoRoomForItsInstanceCanEndIt) {
  oldest = present = Period{2};
  publish(present, 63, kOther);
  std::get<DescriptorContents>(published.at(present).reading)
      .instances.resize(kMostInstances, {.id = kOther});
  run(KeyWatch::kLife);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(watch.superseded()), "superseded");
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
