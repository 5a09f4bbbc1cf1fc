#include "roster/roster.h"

#include <gtest/gtest.h>

namespace lh {
namespace {

// Operators can choose the start of their ids, so those are not always spread evenly.
TEST(Roster, FindsEveryRelayHoweverTheIdsAreSpread) {
  Random random(1);
  for (const std::size_t count : {0, 1, 2, 3, 1000}) {
    RosterState state;
    state.relays.resize(count);
    for (RelayInfo& relay : state.relays) {
      random.fill(relay.id.bytes);
      const std::array<std::uint32_t, 4> starts{0, 1U << 31, ~0U,
                                                load<std::uint32_t>(relay.id.bytes)};
      store(relay.id.bytes, starts.at(random.below(starts.size())));
    }
    const Roster roster(state);
    EXPECT_EQ(roster.find(NodeId{}), nullptr);
    for (const RelayInfo& relay : roster.relays()) {
      EXPECT_EQ(roster.find(relay.id), &relay);
      NodeId other = relay.id;
      other.bytes.back() ^= 1;
      EXPECT_EQ(roster.find(other), nullptr);
    }
  }
}

}  // namespace
}  // namespace lh
