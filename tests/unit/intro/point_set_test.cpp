#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "world.h"

namespace lh::sim {
namespace {

class PointSetTest : public testing::Test {
 protected:
  std::size_t working() const { return service_.points.working(service_.points.listed()); }
  NodeId first_relay() const { return service_.points.listed().at(0).relay; }
  void cut_all() {
    for (const ListedPoint& point : service_.points.listed()) world_.cut(point.relay);
  }

  Tally tally_;
  World world_{7, 200};
  FakeService& service_ = world_.add_service();
};

TEST_F(PointSetTest, ListsThreePointsInOneRevision) {
  world_.clock.advance(500ms);
  EXPECT_EQ(working(), 3U);
  world_.clock.advance(1h);
  EXPECT_EQ(service_.revisions, 1U);
  EXPECT_EQ(world_.dials, 3U);
}

TEST_F(PointSetTest, UnderStrainItWaitsForSlowDialsAndNeedsNoSecondRevision) {
  world_.host_strained = true;
  world_.clock.advance(1ms);
  world_.hold_up(3s);
  // Its next dial is not held up.
  world_.cut(*world_.dialled.begin());
  world_.clock.advance(8s);
  EXPECT_EQ(working(), 3U);
  EXPECT_EQ(service_.revisions, 1U);
}

TEST_F(PointSetTest, SoItDoesBehindACalmGuardIfItsFirstPointWasSlowToo) {
  world_.clock.advance(1ms);
  world_.hold_up(1500ms);
  world_.clock.advance(900ms);
  world_.cut(*world_.dialled.begin());
  world_.clock.advance(8s);
  EXPECT_EQ(working(), 3U);
  EXPECT_EQ(service_.revisions, 1U);
}

TEST_F(PointSetTest, ABrokenCircuitNeedsNoNewDescriptor) {
  world_.clock.advance(1s);
  cut_all();
  EXPECT_EQ(working(), 0U);
  world_.clock.advance(500ms);
  EXPECT_EQ(working(), 3U);
  EXPECT_EQ(service_.revisions, 1U);
}

TEST_F(PointSetTest, PointsThatAreNotHeardStopCountingAsWorking) {
  world_.clock.advance(1s);
  world_.host_frozen = true;
  world_.clock.advance(105s);
  EXPECT_EQ(working(), 0U);
  world_.host_frozen = false;
  world_.clock.advance(40s);
  EXPECT_GE(working(), 1U);
}

TEST_F(PointSetTest, ThatTakesNoLongerForAServiceWithNoVisitors) {
  for (int round = 0; round < 5; ++round) {
    world_.host_frozen = false;
    world_.clock.advance(20min);
    ASSERT_EQ(working(), 3U);
    world_.host_frozen = true;
    world_.clock.advance(105s);
    EXPECT_EQ(working(), 0U);
  }
}

// A known issue: the promise is expected to fail.
TEST_F(PointSetTest, FrozenCircuitsCanPassForWorkingUntilTheNextProbe) {
  world_.clock.advance(1s);
  world_.host_frozen = true;
  world_.clock.advance(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(working(), 0U), "working");
}

TEST_F(PointSetTest, InALargeNetworkOnlyTheFirstPointIsMendedAtOnce) {
  world_.pace.spread = [] { return Duration(5min); };
  world_.clock.advance(1min);
  cut_all();
  world_.clock.advance(1s);
  EXPECT_EQ(working(), 1U);
  world_.clock.advance(301s);
  EXPECT_EQ(working(), 3U);
}

TEST_F(PointSetTest, InALargeNetworkASparePointWaitsAWhileForItsRelay) {
  world_.pace.spread = [] { return Duration(5min); };
  world_.clock.advance(1min);
  const std::vector<ListedPoint> before = service_.points.listed();
  const NodeId relay = first_relay();
  world_.marked_down.insert(relay);
  world_.cut(relay);
  service_.points.review_soon();
  world_.clock.advance(1min);
  world_.marked_down.clear();
  world_.clock.advance(302s);
  EXPECT_EQ(service_.points.listed(), before);
  EXPECT_EQ(working(), 3U);

  world_.marked_down.insert(relay);
  service_.points.review_soon();
  world_.clock.advance(403s);
  EXPECT_NE(first_relay(), relay);
  EXPECT_EQ(working(), 3U);
}

TEST_F(PointSetTest, UnderStrainAServiceWithNoPointDoesNotWaitLongForARelay) {
  world_.pace.spread = [] { return Duration(5min); };
  world_.clock.advance(1min);
  // So that failed dials are not held against their relays.
  world_.host_strained = true;
  for (const ListedPoint& point : service_.points.listed()) world_.dead.insert(point.relay);
  world_.marked_down.insert(first_relay());
  cut_all();
  world_.clock.advance(20s);
  EXPECT_GE(working(), 1U);
}

TEST_F(PointSetTest, AServiceWhoseRelaysAreAllMarkedDownDoesNotWaitForThem) {
  world_.pace.spread = [] { return Duration(5min); };
  world_.clock.advance(1min);
  for (const ListedPoint& point : service_.points.listed()) world_.marked_down.insert(point.relay);
  service_.points.review_soon();
  world_.clock.advance(3s);
  EXPECT_TRUE(world_.is_up(first_relay()));
  EXPECT_GE(working(), 1U);
}

TEST_F(PointSetTest, ALargeHostMendsOnePointOfEachServiceFirst) {
  std::vector<FakeService*> quiet;
  quiet.reserve(500);
  for (int i = 0; i < 500; ++i) quiet.push_back(&world_.add_service());
  world_.clock.advance(10s);
  world_.offer(service_, tally_, {}, 1, 10s);
  world_.clock.advance(11s);
  const auto with = [&](std::size_t points) {
    return std::ranges::count_if(quiet, [&](const FakeService* service) {
      return service->points.working(service->points.listed()) >= points;
    });
  };
  const std::size_t before = world_.dials;
  for (const NodeId& relay : world_.dialled) world_.cut(relay);
  world_.clock.advance(2500ms);
  EXPECT_EQ(with(1), 500);
  EXPECT_EQ(working(), 3U);
  EXPECT_LT(world_.dials - before, 700U);
  world_.clock.advance(45s);
  EXPECT_EQ(with(3), 500);
}

TEST_F(PointSetTest, ServicesWithStreamsAreMendedFirstAndThenThoseLatelyVisited) {
  std::vector<FakeService*> idle(400);
  std::vector<FakeService*> visited(40);
  std::vector<FakeService*> in_use(20);
  for (auto* group : {&idle, &visited, &in_use}) {
    for (FakeService*& service : *group) service = &world_.add_service();
  }
  world_.clock.advance(40s);
  for (FakeService* service : visited) world_.visit(*service, tally_, {});
  for (FakeService* service : in_use) service->points.has_streams = [] { return true; };
  world_.clock.advance(5s);
  const auto mended = [](const std::vector<FakeService*>& group) {
    return std::ranges::count_if(
        group, [](const FakeService* it) { return it->points.working(it->points.listed()) > 0; });
  };
  const auto await = [&](const std::vector<FakeService*>& group) {
    for (int i = 0; i < 3000 && mended(group) < std::ssize(group); ++i) world_.clock.advance(10ms);
    EXPECT_EQ(mended(group), std::ssize(group));
  };
  world_.host_strained = true;
  for (const NodeId& relay : world_.dialled) world_.cut(relay);
  world_.clock.advance(kOneWay + 10ms);
  ASSERT_EQ(mended(in_use), 0);
  const Time cut = world_.clock.now();
  await(in_use);
  const Duration taken = world_.clock.now() - cut;
  // They have places of their own, and so take none from the others.
  EXPECT_GE(mended(visited), 16);
  await(visited);
  EXPECT_LT(taken, (world_.clock.now() - cut) * 2 / 3);
  EXPECT_LT(mended(idle), 40);
  await(idle);
}

// A known issue: the promise is expected to fail.
TEST_F(PointSetTest, TheIdleServicesOfALargeStrainedHostCanBeGoneAfterACut) {
  std::vector<FakeService*> idle(400);
  for (FakeService*& service : idle) service = &world_.add_service();
  world_.clock.advance(40s);
  world_.host_strained = true;
  for (const NodeId& relay : world_.dialled) world_.cut(relay);
  world_.clock.advance(10s);
  const auto is_gone = [](const FakeService* it) {
    return it->points.working(it->points.listed()) == 0;
  };
  const auto gone = std::ranges::count_if(idle, is_gone);
  ASSERT_LT(gone, std::ssize(idle));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(gone, 0), "gone");
}

TEST_F(PointSetTest, ALargeHostReplacesDeadPointsAtLeisureAndInOneRevision) {
  std::vector<FakeService*> quiet;
  quiet.reserve(500);
  for (int i = 0; i < 500; ++i) quiet.push_back(&world_.add_service());
  world_.clock.advance(1min);
  const std::size_t before = world_.dials;
  for (const FakeService* service : quiet) {
    if (world_.marked_down.size() < 40)
      world_.marked_down.insert(service->points.listed()[0].relay);
  }
  // One that has lost all three cannot wait, and publishes its first new point alone.
  std::erase_if(quiet, [&](FakeService* service) {
    service->points.review_soon();
    return std::ranges::none_of(service->points.listed(), [&](const ListedPoint& point) {
      return world_.is_up(point.relay);
    });
  });
  world_.clock.advance(2s);
  EXPECT_LT(world_.dials - before, 50U);
  world_.clock.advance(90s);
  EXPECT_GT(world_.dials - before, 250U);
  for (const FakeService* service : quiet) {
    ASSERT_EQ(service->points.working(service->points.listed()), 3U);
    ASSERT_LE(service->revisions, 2U);
  }
}

TEST_F(PointSetTest, ADeadPointIsReplacedWithinASecond) {
  world_.clock.advance(1min);
  const NodeId victim = first_relay();
  world_.dead.insert(victim);
  world_.cut(victim);
  world_.clock.advance(1s);
  EXPECT_EQ(working(), 3U);
  EXPECT_EQ(service_.revisions, 2U);
}

TEST_F(PointSetTest, AFrozenSetReplacesPointsThatDieOneByOne) {
  world_.clock.advance(1min);
  service_.points.set_frozen(true);
  for (const ListedPoint& point : std::vector(service_.points.listed())) {
    world_.dead.insert(point.relay);
    world_.cut(point.relay);
    world_.clock.advance(10s);
    EXPECT_EQ(working(), 3U);
  }
}

TEST_F(PointSetTest, AFrozenSetReturnsToPointsThatItHasReplaced) {
  world_.pace.spread = [] { return Duration(5min); };
  world_.clock.advance(1min);
  service_.points.set_frozen(true);
  const auto known = service_.points.listed();
  // Visitors make each point urgent, so that each is replaced while its relay is away.
  world_.offer(service_, tally_, {}, 1, 1min);
  world_.clock.advance(10s);
  for (const ListedPoint& point : known) {
    world_.dead.insert(point.relay);
    world_.cut(point.relay);
    world_.clock.advance(2s);
    world_.dead.clear();
    ASSERT_EQ(std::ranges::count(service_.points.listed(), point), 0);
  }
  world_.clock.advance(5s);
  EXPECT_EQ(service_.points.working(known), 3U);
  world_.clock.advance(12min);
  EXPECT_EQ(service_.points.working(known), 0U);
  EXPECT_EQ(working(), 3U);
}

TEST_F(PointSetTest, AFrozenSetKeepsPointsThatAllFailAtOnce) {
  world_.clock.advance(1min);
  service_.points.set_frozen(true);
  const auto before = service_.points.listed();
  world_.dead = world_.dialled;
  cut_all();
  world_.clock.advance(20s);
  EXPECT_EQ(service_.points.listed(), before);
}

TEST_F(PointSetTest, InAStrainedNetworkAFailedDialCostsNoPointAndNoDescriptor) {
  world_.clock.advance(1min);
  world_.host_strained = true;
  const std::size_t before = world_.dials;
  world_.dead = world_.dialled;
  cut_all();
  world_.clock.advance(10s);
  EXPECT_LT(world_.dials - before, 30U);
  world_.dead.clear();
  world_.clock.advance(2500ms);
  EXPECT_GT(working(), 0U);
  world_.host_strained = false;
  world_.clock.advance(30s);
  EXPECT_EQ(working(), 3U);
  EXPECT_EQ(service_.revisions, 1U);
}

TEST_F(PointSetTest, StrainThatNeverEndsDoesNotExcuseAPointForEver) {
  world_.clock.advance(1min);
  world_.host_strained = true;
  const NodeId victim = first_relay();
  world_.dead.insert(victim);
  world_.cut(victim);
  world_.clock.advance(9min);
  EXPECT_EQ(first_relay(), victim);
  world_.clock.advance(6min);
  EXPECT_NE(first_relay(), victim);
  EXPECT_EQ(working(), 3U);
}

TEST_F(PointSetTest, UnderStrainSparePointsComeBackAtATrickleAndFirstPointsAtOnce) {
  std::vector<FakeService*> quiet;
  while (quiet.size() < 100) quiet.push_back(&world_.add_service());
  const auto all_working = [&] {
    std::size_t sum = 0;
    for (const FakeService* it : quiet) sum += it->points.working(it->points.listed());
    return sum;
  };
  world_.clock.advance(1min);
  world_.host_strained = true;
  for (int stem = 0; stem < 10; ++stem) {
    world_.gate.note_stem(150ms);
    world_.clock.advance(1s);
  }
  for (const NodeId& relay : world_.dialled) world_.cut(relay);
  world_.clock.advance(1min);
  EXPECT_GT(all_working(), 100U);
  EXPECT_LT(all_working(), 140U);
  world_.clock.advance(2min);
  EXPECT_EQ(all_working(), 300U);
}

TEST_F(PointSetTest, StrainThatLastsDoesNotKeepANewPointAway) {
  world_.clock.advance(1min);
  world_.host_strained = true;
  const NodeId victim = first_relay();
  world_.marked_down.insert(victim);
  service_.points.review_soon();
  world_.clock.advance(3min);
  EXPECT_NE(first_relay(), victim);
  EXPECT_EQ(working(), 3U);
}

TEST_F(PointSetTest, ASilentPointIsReplacedWhenItIsMarkedDownHoweverOften) {
  for (int round = 0; round < 3 * PointSet::kMostReplacements; ++round) {
    world_.clock.advance(1s);
    const NodeId victim = first_relay();
    world_.marked_down.insert(victim);
    service_.points.review_soon();
    world_.clock.advance(1s);
    ASSERT_NE(first_relay(), victim);
    ASSERT_EQ(working(), 3U);
  }
}

TEST_F(PointSetTest, BreakingEveryCircuitForcesFewRelaysAndFewCircuits) {
  for (int second = 0; second < 3600; ++second) {
    world_.clock.advance(1s);
    for (const NodeId& relay : world_.dialled) world_.cut(relay);
  }
  EXPECT_LE(world_.dialled.size(),
            3U + PointSet::kMostReplacements + 1h / PointSet::kReplacementGap);
  EXPECT_LE(world_.dials, 800U);
  world_.clock.advance(31s);
  EXPECT_EQ(working(), 3U);
}

TEST_F(PointSetTest, StartsBeforeTheNetworkExists) {
  world_.host_online = false;
  world_.clock.advance(1h);
  EXPECT_EQ(world_.dials, 0U);
  world_.host_online = true;
  service_.points.wake();
  world_.clock.advance(500ms);
  EXPECT_EQ(working(), 3U);
}

TEST_F(PointSetTest, KeepsItsPointsThroughItsOwnOutage) {
  world_.clock.advance(1s);
  world_.host_online = false;
  cut_all();
  world_.clock.advance(2h);
  world_.host_online = true;
  service_.points.wake();
  world_.clock.advance(500ms);
  EXPECT_EQ(working(), 3U);
  EXPECT_EQ(service_.revisions, 1U);
}

TEST_F(PointSetTest, LongPausesDoNotOutlastItsOwnOutage) {
  for (int second = 0; second < 120; ++second) {
    world_.clock.advance(1s);
    for (const NodeId& relay : world_.dialled) world_.cut(relay);
  }
  service_.points.wake();
  world_.clock.advance(500ms);
  cut_all();
  world_.clock.advance(1s);
  EXPECT_EQ(working(), 3U);
}

TEST_F(PointSetTest, KeysAreRetiredAtTheSameRelaysWithNoGap) {
  FakeService& forgetful = world_.add_service(600);
  world_.clock.advance(1s);
  const std::vector<ListedPoint> first = forgetful.points.listed();
  world_.offer(forgetful, tally_, {}, 150, 40s);
  world_.clock.advance(45s);
  EXPECT_EQ(tally_.accepted, tally_.sent);
  EXPECT_GT(forgetful.revisions, 4U);
  for (const ListedPoint& point : forgetful.points.listed()) {
    EXPECT_EQ(std::ranges::count(first, point.relay, &ListedPoint::relay), 1);
  }
  world_.clock.advance(12min);
  EXPECT_EQ(forgetful.points.working(first), 0U);
}

TEST_F(PointSetTest, PointsAreChangedDaily) {
  world_.clock.advance(1s);
  const std::vector<ListedPoint> first = service_.points.listed();
  world_.clock.advance(25h);
  EXPECT_EQ(service_.points.working(first), 0U);
  EXPECT_EQ(working(), 3U);
}

TEST_F(PointSetTest, AddsPointsUnderLoadAndGivesThemUpLater) {
  world_.clock.advance(1s);
  world_.join_cost = 20ms;
  world_.offer(service_, tally_, {}, 200, 40s);
  world_.clock.advance(40s);
  EXPECT_EQ(working(), kSmallPoints);
  world_.clock.advance(1h);
  EXPECT_EQ(service_.points.listed().size(), 3U);
}

TEST_F(PointSetTest, AddsPointsAtOnceIfTheirRelaysAreSlow) {
  world_.clock.advance(1s);
  world_.offer(service_, tally_, {}, 200, 20s);
  world_.clock.advance(10s);
  EXPECT_EQ(working(), 3U);
  world_.relay_weight = 400;
  world_.clock.advance(2s);
  EXPECT_EQ(working(), kSmallPoints);
}

TEST(ReplayMemory, ForgetsNothingAndRefusesWhenFull) {
  ReplayMemory memory(3000);
  const auto digest = [](int number) { return hash("test", {bytes_of(std::to_string(number))}); };
  for (int i = 0; i < 3000; ++i) {
    ASSERT_EQ(memory.remember(digest(i)), ReplayMemory::Finding::kNew);
  }
  for (int i = 0; i < 3000; ++i)
    ASSERT_EQ(memory.remember(digest(i)), ReplayMemory::Finding::kSeen);
  EXPECT_EQ(memory.remember(digest(3000)), ReplayMemory::Finding::kFull);
}

}  // namespace
}  // namespace lh::sim
