#include "circuit/path.h"

#include <gtest/gtest.h>

#include <set>

namespace lh {
namespace {

constexpr WallTime kStart{1'800'000'000s};

class PathTest : public testing::Test {
 protected:
  // Sixty relays, in families of three that share a colour.
  PathTest() {
    for (std::uint8_t i = 0; i < 60; ++i) {
      RelayInfo& relay = state_.relays.emplace_back();
      relay.id = random_.draw<NodeId>();
      relay.kin.family.bytes[0] = 1 + i / 3;
      relay.colour = static_cast<Colour>(i / 3 % 2);
      relay.guard = relay.meeting_point = true;
    }
    update(kStart);
  }

  bool update(WallTime now) { return pins_.update(Roster(state_), now, random_, true); }
  RelayInfo& relay(const NodeId& id) {
    return *std::ranges::find(state_.relays, id, &RelayInfo::id);
  }
  const auto& amber() const { return pins_.guards_of(Colour::kAmber).pins; }

  Random random_{1};
  RosterState state_;
  Pins pins_;
};

TEST_F(PathTest, PathsAreFullLengthPinnedAndOfDistinctFamilies) {
  const Roster roster(state_);
  const PathPicker picker{roster, pins_, random_, [](const RelayInfo& /*relay*/) { return false; }};
  const RelayInfo& guard = *roster.find(amber()[0].id);
  std::set<NodeId> middles;
  for (int i = 0; i < 1000; ++i) {
    const std::array paths{picker.stem(guard, false), picker.stem(guard, true),
                           picker.to_rendezvous(guard)};
    ASSERT_EQ(paths[0].size(), 3U);
    ASSERT_EQ(paths[1].size(), 4U);
    ASSERT_EQ(paths[2].size(), 3U);
    for (const RelayPath& path : paths) {
      EXPECT_TRUE(pins_.vanguards.contains(path[1]->id));
      std::set<Family> families;
      for (const RelayInfo* hop : path) families.insert(hop->kin.family);
      EXPECT_EQ(families.size(), path.size());
    }
    EXPECT_TRUE(pins_.third_hops.contains(paths[1][2]->id));
    EXPECT_FALSE(pins_.vanguards.contains(paths[2][2]->id));
    middles.insert(paths[0][2]->id);
  }
  EXPECT_GT(middles.size(), 50U);
}

TEST_F(PathTest, DoubtNeverLeadsOutsideTheVanguards) {
  const Roster roster(state_);
  const PathPicker picker{roster, pins_, random_, [&](const RelayInfo& relay) {
                            return pins_.vanguards.contains(relay.id);
                          }};
  const RelayPath path = picker.stem(*roster.find(amber()[0].id), false);
  ASSERT_EQ(path.size(), 3U);
  EXPECT_TRUE(pins_.vanguards.contains(path[1]->id));
}

TEST_F(PathTest, TheTwoQuickestVanguardsAreUsedUnlessAllAreAlike) {
  const Roster roster(state_);
  const auto& vanguards = pins_.vanguards.pins;
  const auto rank = [&](const NodeId& id) {
    return std::ranges::find(vanguards, id, &PinnedRelays::Pin::id) - vanguards.begin();
  };
  RelayInfo guard;
  const auto uses = [&](Duration step) {
    const PathPicker picker{roster, pins_, random_,
                            [](const RelayInfo& /*relay*/) { return false; },
                            [&](const NodeId& vanguard) { return 50ms + rank(vanguard) * step; }};
    std::array<int, 4> counts{};
    for (int i = 0; i < 1000; ++i) ++counts.at(rank(picker.stem(guard, false).at(1)->id));
    return counts;
  };
  const auto uneven = uses(20ms);
  EXPECT_NEAR(uneven[0], 750, 50);
  EXPECT_EQ(uneven[0] + uneven[1], 1000);
  for (const int count : uses(3ms)) EXPECT_NEAR(count, 250, 50);
}

TEST_F(PathTest, GuardsHaveTheirColour) {
  for (const Colour colour : {Colour::kAmber, Colour::kBlue}) {
    ASSERT_EQ(pins_.guards_of(colour).pins.size(), 3U);
    for (const auto& pin : pins_.guards_of(colour).pins) EXPECT_EQ(relay(pin.id).colour, colour);
  }
}

TEST_F(PathTest, AGuardKeepsItsPlaceThroughAShortOutage) {
  const NodeId first = amber()[0].id;
  relay(first).down_since = kStart;
  update(kStart + 59min);
  EXPECT_EQ(amber()[0].id, first);
  update(kStart + 61min);
  EXPECT_FALSE(pins_.guards_of(Colour::kAmber).contains(first));
  EXPECT_EQ(amber().size(), 3U);
}

TEST_F(PathTest, KnockingOutEveryGuardForADayGainsOnlyAFew) {
  std::set<NodeId> tried;
  for (WallTime now = kStart; now < kStart + 24h; now += 1min) {
    for (const auto& pin : amber()) {
      if (tried.insert(pin.id).second) relay(pin.id).down_since = now;
    }
    update(now);
  }
  EXPECT_GT(tried.size(), 3U);
  EXPECT_LE(tried.size(), 3U + PinnedRelays::kMostSaved + 24h / PinnedRelays::kReplacementCost);
}

}  // namespace
}  // namespace lh
