#include "dirstore/seat_reading.h"

#include <gtest/gtest.h>

namespace lh {
namespace {

TEST(SeatReading, ARelayThatLeftTwoSeatsCountsOnceAndForTheOneThatIsIntact) {
  const SeatHolder left{{{1}}};
  const SeatHolder emptied{{{2}}, 5};
  const SeatHolder whole{{{3}}, 5};
  const wire::DiskState empty;
  const wire::DiskState kept{.incarnations = {Incarnation{}}};
  const std::vector<SeatHistory> seats{{emptied, left}, {whole, left}};
  const auto disks = [&](const NodeId& id) { return id == emptied.id ? &empty : &kept; };
  EXPECT_TRUE(SeatReading::can_meet(seats, disks, {.read = 1, .intact = 1}));
  EXPECT_FALSE(SeatReading::can_meet(seats, disks, {.read = 2}));
}

// One relay has caught up in two seats. A newcomer that has not has followed it in each.
bool reads_both_seats(std::optional<NodeId> dead) {
  const NodeId mover{{3}};
  const std::vector<SeatHistory> seats{{{{{4}}, 6}, {mover, 5}, {{{1}}}},
                                       {{{{5}}, 8}, {mover, 7}, {{{2}}}}};
  const wire::DiskState fresh;
  const wire::DiskState sure{.sure_at = 7};
  const auto disks = [&](const NodeId& id) {
    return id == dead ? nullptr : id == mover ? &sure : &fresh;
  };
  return SeatReading::can_meet(seats, disks, {.read = 2});
}

TEST(SeatReading, ARelayThatMovedStandsForItsOldSeatIfItsPredecessorStandsForTheNew) {
  EXPECT_TRUE(reads_both_seats(std::nullopt));
  EXPECT_TRUE(reads_both_seats(NodeId{{1}}));
}

// If it lied, it would hide what both seats took while it held the old one.
TEST(SeatReading, ButNotForTheNewBesideItsPredecessorInTheOld) {
  EXPECT_FALSE(reads_both_seats(NodeId{{2}}));
}

}  // namespace
}  // namespace lh
