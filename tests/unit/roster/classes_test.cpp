#include "roster/classes.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "roster/roster.h"
#include "support/test_network.h"

namespace lh {
namespace {

constexpr std::uint32_t kUsual = 2500;

class Classes : public testing::Test {
 protected:
  // In a subnet of its own, unless `kin` names one.
  RelayInfo& join(std::uint32_t weight = kUsual, Kin kin = {}) {
    if (kin.subnet4 == 0 && !state_.parameters.shared_subnets) kin.subnet4 = ++subnets_;
    const RelayInfo relay{.id = random_.draw<NodeId>(), .weight = weight, .kin = kin};
    return *state_.relays.insert(
        std::ranges::lower_bound(state_.relays, relay.id, {}, &RelayInfo::id), relay);
  }
  bool open_with(std::size_t relays) {
    while (state_.relays.size() < relays) join();
    const auto placed = founders(state_);
    for (const RelayInfo& relay : placed) *find_by_id(state_.relays, relay.id) = relay;
    return !placed.empty();
  }
  RelayInfo place(RelayInfo& relay) { return relay = Classifier(state_).place(relay); }
  const RelayInfo& any(Purpose purpose) const {
    return *std::ranges::find_if(state_.relays, [&](const auto& r) { return usable(r, purpose); });
  }
  // Of all draws for that purpose.
  double share(Purpose purpose, const Roster::Filter& counts) {
    const Roster roster(state_);
    constexpr int kDraws = 20'000;
    int counted = 0;
    for (int i = 0; i < kDraws; ++i) counted += counts(*roster.pick(random_, purpose)) ? 1 : 0;
    return static_cast<double>(counted) / kDraws;
  }

  Random random_{1};
  RosterState state_{.admission = RelayAdmission::kCapped};
  std::uint32_t subnets_ = 0;
};

TEST_F(Classes, ARealNetworkOpensWithEightUnrelatedRelaysInEachClass) {
  for (int i = 0; i < 8; ++i) join(kUsual, {.family = {{1}}});
  EXPECT_FALSE(open_with(22));
  ASSERT_TRUE(open_with(23));
  EXPECT_EQ(Roster(state_).count(Purpose::kGuard) + Roster(state_).count(Purpose::kMiddle), 23);
}

TEST_F(Classes, ATestNetworkOfTwelveHasSixOfEach) {
  state_.parameters = test_parameters(12, 4h);
  ASSERT_TRUE(open_with(12));
  EXPECT_EQ(Roster(state_).count(Purpose::kDirectory), 6);
  EXPECT_NEAR(share(Purpose::kGuard, [](auto& r) { return r.colour == Colour::kBlue; }), 0.5, 0.02);
}

TEST_F(Classes, NoRelayIsBothAndEachColourHasAThirdOfTheWeight) {
  for (int i = 0; i < 300; ++i) join(100 + random_.below(12'400));
  ASSERT_TRUE(open_with(300));
  for (int i = 0; i < 300; ++i) place(join(100 + random_.below(12'400)));
  std::array<double, 3> weights{};
  for (const RelayInfo& relay : state_.relays) {
    const bool pinnable = usable(relay, Purpose::kGuard);
    for (const Purpose purpose : {Purpose::kMiddle, Purpose::kMeeting, Purpose::kDirectory}) {
      EXPECT_NE(usable(relay, purpose), pinnable);
    }
    EXPECT_FALSE(pinnable && relay.weight < 1000);
    weights.at(pinnable ? static_cast<std::size_t>(relay.colour) : 2) += relay.weight;
  }
  EXPECT_LT(std::ranges::max(weights) / std::ranges::min(weights), 1.03);
}

TEST_F(Classes, ANetworkOfSlowRelaysTakesItsFastestAsGuards) {
  for (std::uint32_t i = 0; i < 16; ++i) join(100 + i);
  ASSERT_TRUE(open_with(16));
  for (const RelayInfo& relay : state_.relays) EXPECT_EQ(relay.guard, relay.weight >= 108);
}

TEST_F(Classes, ARelayJoinsItsRelativesAndWithSomeInBothClassesStaysAMiddle) {
  ASSERT_TRUE(open_with(16));
  const RelayInfo guard = any(Purpose::kGuard);
  const RelayInfo seat = any(Purpose::kDirectory);
  const Family family{{1}};
  for (int i = 0; i < 10; ++i) {
    const RelayInfo neighbour = place(join(kUsual, {family, guard.kin.subnet4}));
    EXPECT_TRUE(neighbour.guard && neighbour.colour == guard.colour);
  }
  EXPECT_TRUE(place(join(kUsual, {family})).guard);
  EXPECT_TRUE(place(join(kUsual, seat.kin)).directory);
  for (const auto& [weight, subnet] : {std::pair(kUsual, seat.kin.subnet4), {10, 0}}) {
    const RelayInfo torn = place(join(weight, {family, subnet}));
    EXPECT_TRUE(usable(torn, Purpose::kMiddle));
    EXPECT_FALSE(has_role(torn) || torn.meeting_point);
  }
}

TEST_F(Classes, ARelayThatMovesNeverChangesItsClass) {
  ASSERT_TRUE(open_with(16));
  RelayInfo moved = any(Purpose::kGuard);
  moved.guard = false;
  moved.kin = any(Purpose::kDirectory).kin;
  moved = Classifier(state_).place(moved);
  for (const auto purpose : {Purpose::kGuard, Purpose::kMiddle, Purpose::kDirectory}) {
    EXPECT_FALSE(usable(moved, purpose));
  }
}

TEST_F(Classes, AnOlderRosterKeepsItsColoursAndItsNewcomersWait) {
  for (int i = 0; i < 30; ++i) {
    RelayInfo& relay = join();
    relay.colour = static_cast<Colour>(i % 2);
    relay.meeting_point = relay.guard = relay.directory = true;
  }
  RelayInfo& newcomer = join();
  newcomer.meeting_point = true;
  const RosterState before = state_;
  introduce_classes(state_);
  EXPECT_FALSE(newcomer.meeting_point || has_role(newcomer));
  EXPECT_EQ(Roster(state_).count(Purpose::kGuard), 20);
  EXPECT_EQ(Roster(state_).count(Purpose::kDirectory), 10);
  for (const RelayInfo& relay : before.relays) {
    EXPECT_EQ(find_by_id(state_.relays, relay.id)->colour, relay.colour);
  }
}

class OlderRosters : public Classes {
 protected:
  RelayInfo& seasoned(int family, std::uint32_t weight = kUsual) {
    RelayInfo& relay = join(weight, {.family = {{static_cast<std::uint8_t>(family)}}});
    relay.colour = static_cast<Colour>(random_.below(2));
    relay.meeting_point = relay.guard = relay.directory = true;
    return relay;
  }
  // Unrelated guards of both colours, and a family for every seat.
  bool works_after_the_upgrade() {
    introduce_classes(state_);
    std::array<const RelayInfo*, 2> guards{};
    RingRecord ring;
    for (const RelayInfo& relay : state_.relays) {
      if (relay.guard) guards.at(static_cast<std::size_t>(relay.colour)) = &relay;
      if (relay.directory) ring.members.push_back({.id = relay.id, .kin = relay.kin});
    }
    const bool works = guards[0] != nullptr && guards[1] != nullptr &&
                       !same_family(*guards[0], *guards[1]) &&
                       Ring::widest(ring, state_.parameters).full();
    state_.relays.clear();
    return works;
  }
};

TEST_F(OlderRosters, FewFamiliesStillGiveBothColoursAndARing) {
  for (int families = 5; families <= 12; ++families) {
    for (int trial = 0; trial < 20; ++trial) {
      for (int i = 0; i < 12; ++i) seasoned(1 + i % families);
      ASSERT_TRUE(works_after_the_upgrade()) << families;
    }
  }
}

TEST_F(OlderRosters, OneFastFamilyDoesNotTakeAllThePins) {
  for (int i = 0; i < 16; ++i) seasoned(0, 800);
  for (int i = 0; i < 8; ++i) seasoned(1, 10'000);
  EXPECT_TRUE(works_after_the_upgrade());
}

TEST_F(OlderRosters, RelaysThatWereUpgradedFirstAreNotAllVisible) {
  for (int i = 0; i < 16; ++i) seasoned(0).down_since = state_.time;
  EXPECT_TRUE(works_after_the_upgrade());
}

TEST_F(Classes, OneFastFamilyDoesNotKeepANetworkFromOpening) {
  for (int i = 0; i < 24; ++i) join(800);
  for (int i = 0; i < 8; ++i) join(10'000, {.family = {{1}}});
  EXPECT_TRUE(open_with(32));
}

TEST_F(Classes, RelaysWithNoClassAreAFifthOfTheMiddlesUnlessAllAreAdmitted) {
  ASSERT_TRUE(open_with(24));
  for (int i = 0; i < 200; ++i) join(12'500);
  const auto unclassed = [](const RelayInfo& relay) { return !has_role(relay); };
  EXPECT_NEAR(share(Purpose::kMiddle, unclassed), 0.2, 0.01);
  state_.admission = RelayAdmission::kAll;
  EXPECT_GT(share(Purpose::kMiddle, unclassed), 0.98);
}

TEST_F(Classes, NoFamilyOrSubnetHasOverATenthOfALargeClass) {
  state_.admission = RelayAdmission::kAll;
  ASSERT_TRUE(open_with(90));
  // The family is small beside the two subnets, and would pass its share once they are cut.
  for (int i = 0; i < 4; ++i) join(12'500, {.family = {{1}}});
  for (int i = 0; i < 100; ++i) join(12'500, {.subnet4 = 5000});
  for (int i = 0; i < 100; ++i) join(12'500, {.subnet6 = 7});
  EXPECT_NEAR(share(Purpose::kMiddle, [](auto& r) { return r.kin.family != Family{}; }), 0.1, 0.01);
  EXPECT_NEAR(share(Purpose::kMiddle, [](auto& r) { return r.kin.subnet4 == 5000; }), 0.1, 0.01);
  EXPECT_NEAR(share(Purpose::kMiddle, [](auto& r) { return r.kin.subnet6 == 7; }), 0.1, 0.01);
}

// A known issue: the promise is expected to fail.
TEST_F(Classes, AnOperatorWhoHidesInManySubnetsCanPassATenth) {
  state_.admission = RelayAdmission::kAll;
  ASSERT_TRUE(open_with(90));
  for (int i = 0; i < 10; ++i) join(12'500);
  const double taken = share(Purpose::kMiddle, [](auto& r) { return r.weight == 12'500; });
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(taken, 0.11), "taken");
}

TEST_F(Classes, TheSlowestRelaysAreALastResortUnlessTheyHoldMuchTogether) {
  state_.admission = RelayAdmission::kAll;
  ASSERT_TRUE(open_with(90));
  const auto is_slow = [](const RelayInfo& relay) { return relay.weight == 200; };
  for (int i = 0; i < 15; ++i) join(200);
  EXPECT_EQ(share(Purpose::kMiddle, is_slow), 0);
  EXPECT_NE(Roster(state_).pick(random_, Purpose::kMiddle, is_slow), nullptr);
  for (int i = 0; i < 15; ++i) join(200);
  EXPECT_NEAR(share(Purpose::kMiddle, is_slow), 0.074, 0.01);
}

TEST_F(Classes, AFamilyOfGuardsIsCappedWithinItsColour) {
  ASSERT_TRUE(open_with(90));
  const RelayInfo guard = any(Purpose::kGuard);
  for (int i = 0; i < 50; ++i) place(join(12'500, guard.kin));
  const double family = share(Purpose::kGuard, [&](auto& r) { return r.kin == guard.kin; });
  const double colour = share(Purpose::kGuard, [&](auto& r) { return r.colour == guard.colour; });
  EXPECT_NEAR(family / colour, 0.1, 0.01);
}

}  // namespace
}  // namespace lh
