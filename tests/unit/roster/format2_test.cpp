#include "roster/format2.h"

#include <gtest/gtest.h>

#include "roster/format3.h"
#include "wire/codec.h"

namespace lh {
namespace {

TEST(Format2, TheMigratedRosterSaysUpToWhereThatReleaseSigned) {
  const format3::RosterState now{.height = first_height(1) + 7};
  Bytes state = wire::encode(now);
  state.resize(state.size() - wire::encode(now.carried).size() - sizeof(now.migrated));
  Bytes snapshot = state;
  append(snapshot, wire::encode(std::vector<RingRecord>()));
  const auto opened = format2::open_snapshot(snapshot, hash("roster", {state, Bytes()}));
  EXPECT_EQ(opened.value().state.migrated, now.height);
}

TEST(Format3, SeatsThatWereNotCompleteBecomeNewcomers) {
  using enum format3::SeatMark;
  const format3::Snapshot old{
      {.height = 9, .parameters = {.k = 3}},
      {{.seats = {{0, 0, kComplete, true, 4}, {0, 1, kJoining, true, 5}, {0, 2, kBehind, true}}}}};
  const RingRecord ring = format3::migrate(old).rings.at(0);
  EXPECT_TRUE(ring.unanimous && ring.width == 5);
  ASSERT_EQ(ring.seats.size(), 5U);
  EXPECT_EQ(ring.seats[0].joined, 0U);
  for (const std::size_t nobody : {1, 3}) {
    EXPECT_EQ(ring.seats[nobody].holder, SeatRecord::kNobody);
    EXPECT_EQ(ring.seats[nobody + 1].joined, 9U);
  }
}

}  // namespace
}  // namespace lh
