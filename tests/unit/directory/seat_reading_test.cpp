#include "directory/seat_reading.h"

#include <gtest/gtest.h>

namespace lh {
namespace {

TEST(SeatReading, ARelayThatLeftTwoSeatsCountsOnceAndForTheOneThatIsIntact) {
  const SeatHolder left{{{1}}};
  const SeatHolder emptied{{{2}}, 5};
  const SeatHolder whole{{{3}}, 5};
  const wire::DiskState empty;
  const wire::DiskState kept{.incarnations = {Incarnation{}}};
  const SeatReading reading({{emptied, left}, {whole, left}},
                            [&](const NodeId& id) { return id == emptied.id ? &empty : &kept; });
  EXPECT_TRUE(reading.meets({.read = 1, .intact = 1}));
  EXPECT_FALSE(reading.meets({.read = 2}));
}

}  // namespace
}  // namespace lh
