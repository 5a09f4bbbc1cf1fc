#include <gtest/gtest.h>

#include "roster/format1.h"
#include "roster/ring.h"
#include "wire/codec.h"

namespace lh {
namespace {

template <class... Fields>
Bytes joined(const Fields&... fields) {
  Bytes bytes;
  (append(bytes, wire::encode(fields)), ...);
  return bytes;
}

// A ring of 20 as release 0.1.0 stored it, with so many of the first arc's founders replaced.
Ring migrated(std::size_t replaced) {
  RingRecord record{.width = 5};
  // An id, an incarnation and a Kin.
  std::vector<ByteArray<60>> members;
  for (std::uint8_t i = 0; i < 20; ++i) {
    record.members.push_back({{{i}}});
    members.push_back({i});
  }
  std::vector<std::uint16_t> removed;
  for (const NodeId& id : Ring(record).seats(0)) removed.push_back(id.bytes[0]);
  removed.resize(replaced);

  const Bytes ring = joined(record.period, record.announced, record.seed, members, removed);
  // With k of 3, and no authorities, relays, rulings or draw.
  const Bytes state = joined(Height{9}, WallTime{}, std::chrono::seconds(60), std::uint8_t{3},
                             ByteArray<24>{}, ByteArray<5>{});
  Bytes snapshot = state;
  snapshot.push_back(1);
  append(snapshot, ring);
  const Digest result = hash("roster", {state, hash("ring", {ring}).bytes});
  return Ring(format1::open_snapshot(snapshot, result).value().rings.at(0));
}

TEST(Format1, LaterSeatsBecomeNewcomersUnlessTheyAreNeeded) {
  for (const auto& [replaced, founders] : {std::pair(0, 5), {2, 3}, {3, 5}}) {
    const auto seats = migrated(replaced).states(0);
    EXPECT_EQ(std::ranges::count(seats, 0U, &SeatState::joined), founders);
    EXPECT_EQ(std::ranges::count(seats, 9U, &SeatState::joined), 5 - founders);
  }
}

}  // namespace
}  // namespace lh
