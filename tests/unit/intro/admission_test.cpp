#include <fmt/core.h>
#include <gtest/gtest.h>

#include "world.h"

namespace lh::sim {
namespace {

constexpr Habit kHonest{.persistent = true};
constexpr Habit kFlood{};

void expect_one_reply_each(const Tally& tally) {
  EXPECT_EQ(tally.sent, tally.accepted + tally.busy + tally.gone);
  EXPECT_EQ(tally.surplus, 0U);
  EXPECT_LE(tally.longest_reply, wire::kLongestIntroduction + 2 * kOneWay);
}

class AdmissionTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  AdmissionTest() { world_.clock.advance(2s); }
  void TearDown() override {
    world_.clock.advance(15s);
    expect_one_reply_each(honest_);
    expect_one_reply_each(flood_);
    EXPECT_EQ(world_.admission.running(), 0U);
  }
  void set_capacity(double per_second) { world_.join_cost = scaled(1s, 1 / per_second); }
  // The figures in the journal come from here, by --gtest_output=xml.
  static void record(const std::string& name, Duration value) {
    RecordProperty(name, fmt::format("{:.2f}", in_seconds(value)));
  }

  Tally honest_;
  Tally flood_;
  World world_{GetParam()};
  FakeService& service_ = world_.add_service();
};
INSTANTIATE_TEST_SUITE_P(Seeds, AdmissionTest, testing::Values(1, 2, 4));

TEST_P(AdmissionTest, ACalmVisitWaitsForNothing) {
  world_.offer(service_, honest_, kHonest, 5, 10s);
  world_.clock.advance(12s);
  EXPECT_EQ(honest_.accepted, honest_.visits);
  EXPECT_LE(honest_.percentile(1), 4 * kOneWay + 25ms);
}

TEST_P(AdmissionTest, ASuddenCrowdThatFitsIsNeverToldBusy) {
  set_capacity(2000);
  world_.offer(service_, honest_, kHonest, 1700, 5s);
  world_.clock.advance(10s);
  EXPECT_EQ(honest_.busy + honest_.gone, 0U);
  record("p99", honest_.percentile(0.99));
  EXPECT_LE(honest_.percentile(0.99), 1500ms);
}

TEST_P(AdmissionTest, ACrowdThatBarelyFitsIsNotMadeToPayForTheBacklogOfItsStart) {
  set_capacity(1000);
  for (int i = 0; i < 800; ++i) world_.visit(service_, honest_, kHonest);
  world_.offer(service_, honest_, kHonest, 930, 10s);
  world_.clock.advance(15s);
  record("longest", honest_.percentile(1));
  EXPECT_EQ(honest_.busy + honest_.gone, 0U);
}

TEST_P(AdmissionTest, ACrowdThatComesAllAtOnceIsNeverToldBusy) {
  set_capacity(2000);
  for (int i = 0; i < 2000; ++i) world_.visit(service_, honest_, kHonest);
  world_.clock.advance(10s);
  record("longest", honest_.percentile(1));
  EXPECT_EQ(honest_.busy + honest_.gone, 0U);
}

TEST_P(AdmissionTest, AFloodLeavesHonestVisitorsServedAndTheMachineNearlyFullyUsed) {
  for (const double capacity : {400.0, 40.0}) {
    set_capacity(capacity);
    world_.offer(service_, flood_, kFlood, 5 * capacity, 20s);
    world_.offer(service_, honest_, kHonest, 5, 20s);
    world_.clock.advance(10s);

    const std::size_t before = service_.joins;
    Duration longest_queue{};
    for (int i = 0; i < 100; ++i) {
      world_.clock.advance(100ms);
      longest_queue = std::max(longest_queue, world_.machine_free - world_.clock.now());
    }
    RecordProperty(fmt::format("joins_{}", capacity), static_cast<int>(service_.joins - before));
    record(fmt::format("queue_{}", capacity), longest_queue);
    EXPECT_GE(static_cast<double>(service_.joins - before), 0.9 * 10 * capacity);
    // What an open stream would have to wait behind.
    EXPECT_LE(longest_queue, 300ms);
    world_.clock.advance(10s);
  }
  record("p50", honest_.percentile(0.5));
  record("p95", honest_.percentile(0.95));
  EXPECT_EQ(honest_.accepted, honest_.visits);
  EXPECT_LE(honest_.percentile(0.95), 2s);
  EXPECT_GT(flood_.busy, flood_.sent / 2);
  EXPECT_EQ(flood_.gone, 0U);
}

TEST_P(AdmissionTest, ADelayThatIsNotTheHostsDoingIsSoonExcused) {
  set_capacity(2000);
  for (Duration* delay : {&world_.relay_delay, &world_.guard_delay}) {
    for (const Duration added : {300ms, 1200ms}) {
      Tally crowd;
      world_.offer(service_, crowd, {}, 300, 16s);
      world_.clock.advance(3s);
      *delay = added;
      world_.clock.advance(8s);
      const std::size_t before = service_.joins;
      const std::size_t busy = crowd.busy;
      world_.clock.advance(5s);
      EXPECT_GE(service_.joins - before, 5U * 270) << in_seconds(added);
      EXPECT_EQ(crowd.busy, busy) << in_seconds(added);
      *delay = 0s;
      world_.clock.advance(20s);
      record(fmt::format("busy_{}_{}", delay == &world_.guard_delay, added / 1ms), crowd.busy * 1s);
    }
  }
}

TEST_P(AdmissionTest, AGuardThatOthersKeepBusyDoesNotTalkTheHostDownToNothing) {
  set_capacity(1000);
  world_.offer(service_, flood_, kFlood, 900, 15s);
  world_.clock.advance(5s);
  std::size_t before = 0;
  for (int step = 0; step < 20; ++step) {
    if (step == 10) before = service_.joins;
    world_.guard_delay = world_.random.between(40ms, 280ms);
    world_.clock.advance(500ms);
  }
  RecordProperty("joins", static_cast<int>(service_.joins - before));
  EXPECT_GE(service_.joins - before, 5U * 150);
}

TEST_P(AdmissionTest, WithNoCrowdOtherPeoplesDelayTurnsNobodyAway) {
  set_capacity(1000);
  std::vector<FakeService*> others(30);
  for (FakeService*& other : others) other = &world_.add_service();
  world_.clock.advance(5s);
  for (FakeService* other : others) world_.offer(*other, honest_, kHonest, 5, 65s);
  world_.clock.advance(40s);
  for (int step = 0; step < 50; ++step) {
    world_.guard_delay = world_.random.between(100ms, 500ms);
    world_.clock.advance(500ms);
  }
  EXPECT_GT(honest_.accepted, 9000U);
  EXPECT_EQ(honest_.busy, 0U);
}

TEST_P(AdmissionTest, AFloodDoesNotBurySlowVanguards) {
  world_.relay_cost = 5ms;
  world_.offer(service_, flood_, kFlood, 1000, 30s);
  world_.offer(service_, honest_, kHonest, 5, 30s);
  world_.clock.advance(10s);
  const std::size_t before = service_.joins;
  Duration longest_queue{};
  for (int i = 0; i < 200; ++i) {
    world_.clock.advance(100ms);
    longest_queue = std::max(longest_queue, world_.relays_free - world_.clock.now());
  }
  record("queue", longest_queue);
  EXPECT_GE(service_.joins - before, 20U * 180);
  EXPECT_LE(longest_queue, 1500ms);
  world_.clock.advance(10s);
  EXPECT_GE(honest_.accepted, honest_.visits * 99 / 100);
}

TEST_P(AdmissionTest, ShortPulsesDoNotKeepHonestVisitorsOut) {
  set_capacity(200);
  world_.offer(service_, honest_, kHonest, 5, 24s);
  for (int pulse = 0; pulse < 6; ++pulse) {
    world_.offer(service_, flood_, kFlood, 2000, 1s);
    world_.clock.advance(4s);
  }
  world_.clock.advance(10s);
  record("p95", honest_.percentile(0.95));
  EXPECT_EQ(honest_.accepted, honest_.visits);
  EXPECT_LE(honest_.percentile(0.95), 2400ms);
}

TEST_P(AdmissionTest, WaitsAreBackToNormalSoonAfterAFlood) {
  set_capacity(200);
  world_.offer(service_, flood_, kFlood, 1000, 10s);
  world_.clock.advance(13s);
  world_.offer(service_, honest_, kHonest, 50, 5s);
  world_.clock.advance(7s);
  EXPECT_EQ(honest_.busy, 0U);
  EXPECT_LE(honest_.percentile(1), 600ms);
}

TEST_P(AdmissionTest, AFloodThatStallsItsRendezvousDoesNotKeepHonestVisitorsOut) {
  world_.offer(service_, flood_, {.stalls = true}, 500, 20s);
  world_.offer(service_, honest_, kHonest, 5, 20s);
  world_.clock.advance(30s);
  record("p95", honest_.percentile(0.95));
  EXPECT_EQ(honest_.accepted, honest_.visits);
  EXPECT_LE(honest_.percentile(0.95), 3s);
}

TEST_P(AdmissionTest, AnotherServiceOnTheHostNeedsNoWork) {
  set_capacity(200);
  FakeService& neighbour = world_.add_service();
  world_.offer(service_, flood_, kFlood, 1000, 15s);
  world_.clock.advance(3s);
  world_.offer(neighbour, honest_, kHonest, 10, 12s);
  world_.clock.advance(15s);
  record("p99", honest_.percentile(0.99));
  EXPECT_EQ(honest_.busy + honest_.gone, 0U);
  EXPECT_LE(honest_.percentile(0.99), 800ms);
}

TEST_P(AdmissionTest, ASlowBackendLowersTheCredit) {
  service_.backend_rate = 50;
  world_.offer(service_, flood_, kFlood, 500, 15s);
  world_.offer(service_, honest_, kHonest, 3, 15s);
  world_.clock.advance(25s);
  record("p95", honest_.percentile(0.95));
  EXPECT_EQ(honest_.accepted, honest_.visits);
  EXPECT_GE(service_.joins, 50U * 15 * 8 / 10);
  // Most of the flood was turned away at the points, and never crossed the guard.
  EXPECT_LE(service_.received, flood_.sent / 4);
}

TEST_P(AdmissionTest, AHostWhoseIntroductionsAreHeldUpOnTheWayIsBusyAndNeverGone) {
  set_capacity(200);
  world_.offer(service_, flood_, kFlood, 1000, 15s);
  world_.clock.advance(3s);
  world_.hold_up(4s);
  world_.clock.advance(25s);
  EXPECT_EQ(flood_.gone, 0U);
  // None that was told busy got a join as well.
  EXPECT_EQ(service_.joins, flood_.accepted);
}

TEST_P(AdmissionTest, NobodySaysBusyForAPopularServiceWhoseCircuitStalls) {
  set_capacity(2000);
  world_.offer(service_, honest_, {}, 60, 15s);
  world_.clock.advance(3s);
  world_.hold_up(4s);
  world_.clock.advance(25s);
  EXPECT_EQ(honest_.busy, 0U);
}

TEST_P(AdmissionTest, SlowPinsMakeNoHostSayBusyAtItsUsualLoad) {
  set_capacity(2000);
  for (Duration* delay : {&world_.relay_delay, &world_.guard_delay}) {
    world_.offer(service_, honest_, {}, 200, 70s);
    world_.clock.advance(1min);
    *delay = 2s;
    world_.clock.advance(10s);
    *delay = 0s;
    world_.clock.advance(20s);
    EXPECT_EQ(honest_.busy, 0U);
  }
}

TEST_P(AdmissionTest, AFrozenHostIsUnheardAndNeverBusy) {
  world_.host_frozen = true;
  world_.offer(service_, flood_, kFlood, 1000, 6s);
  world_.clock.advance(12s);
  EXPECT_EQ(flood_.gone, flood_.sent);
}

TEST_P(AdmissionTest, AHostThatFreezesInAFloodSoonStopsLookingBusy) {
  set_capacity(200);
  world_.offer(service_, flood_, kFlood, 1000, 12s);
  world_.clock.advance(5s);
  world_.host_frozen = true;
  world_.clock.advance(IntroQueue::kLively + 2 * kOneWay);
  const std::size_t busy = flood_.busy;
  EXPECT_GT(busy, 0U);
  world_.clock.advance(10s);
  EXPECT_EQ(flood_.busy, busy);
}

TEST_P(AdmissionTest, EveryIntroductionIsAnsweredThroughRandomFaults) {
  for (int step = 0; step < 40; ++step) {
    set_capacity(static_cast<double>(20 + world_.random.below(500)));
    world_.offer(service_, flood_, {.stalls = world_.random.below(4) == 0},
                 static_cast<double>(1 + world_.random.below(600)), 1s);
    world_.host_frozen = world_.random.below(5) == 0;
    if (world_.random.below(3) == 0) world_.cut(service_.points.listed().front().relay);
    world_.clock.advance(world_.random.between(0s, 2s));
  }
  EXPECT_GT(flood_.accepted, 0U);
  EXPECT_GT(flood_.gone, 0U);
}

}  // namespace
}  // namespace lh::sim
