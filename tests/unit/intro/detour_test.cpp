// A busy service whose way to one of its points has become slow.
#include <gtest/gtest.h>

#include "world.h"

namespace lh::sim {
namespace {

class Detour : public testing::Test {
 protected:
  static constexpr double kVisitsASecond = 60;
  static constexpr Duration kQueue = 1200ms;

  Detour() {
    world_.clock.advance(1min);
    world_.offer(service_, tally_, {}, kVisitsASecond, 2min);
    world_.clock.advance(5s);
  }
  NodeId first_relay() const { return service_.points.listed().at(0).relay; }
  // Of the visitors who come in five seconds, once the delay is known.
  double share_told_late() {
    world_.clock.advance(4s);
    const std::size_t before = world_.told_late;
    world_.clock.advance(5s);
    return static_cast<double>(world_.told_late - before) / (5 * kVisitsASecond);
  }

  Tally tally_;
  World world_{7, 200};
  FakeService& service_ = world_.add_service();
};

TEST_F(Detour, ThatPointsVisitorsAreSentOnUntilItIsQuickAgain) {
  world_.hold_up(kQueue, first_relay());
  EXPECT_NEAR(share_told_late(), 1.0 / 3, 0.1);
  EXPECT_GT(world_.detours, 0U);
  world_.hold_up(0s);
  world_.clock.advance(5s);
  EXPECT_EQ(share_told_late(), 0);
}

TEST_F(Detour, NotIfEveryWayIsSlow) {
  world_.hold_up(kQueue);
  EXPECT_EQ(share_told_late(), 0);
}

TEST_F(Detour, NorIfTheHostHasAQueue) {
  world_.join_cost = 50ms;
  world_.clock.advance(10s);
  world_.hold_up(kQueue, first_relay());
  world_.clock.advance(10s);
  EXPECT_EQ(world_.detours, 0U);
}

TEST_F(Detour, NorBeforeTheVotedStart) {
  world_.fixes2 = false;
  world_.hold_up(kQueue, first_relay());
  EXPECT_EQ(share_told_late(), 0);
}

TEST_F(Detour, TheHostTakesAnotherCircuitThoughHellosKeepComing) {
  world_.pins_answer = true;
  world_.hold_up(kQueue, first_relay());
  world_.clock.advance(3s);
  EXPECT_EQ(world_.dials, 4U);
  EXPECT_EQ(share_told_late(), 0);
}

TEST_F(Detour, ACrowdThatSlowsEachCircuitGetsFewOfThemAndNoOtherPoint) {
  world_.pins_answer = true;
  const NodeId crowded = first_relay();
  for (int second = 0; second < 100; ++second) {
    world_.hold_up(kQueue, crowded);
    world_.clock.advance(1s);
  }
  EXPECT_LE(world_.dials, 3U + 4);
  EXPECT_EQ(service_.revisions, 1U);
}

}  // namespace
}  // namespace lh::sim
