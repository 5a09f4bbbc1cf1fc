#include "scanner/measuring_budget.h"

#include <gtest/gtest.h>

#include "authority/network_load.h"
#include "support/test_network.h"

namespace lh {
namespace {

class Budgeting : public testing::Test {
 protected:
  static constexpr std::uint64_t kMeasurement = 40'000'000;
  static constexpr std::size_t kAuthorities = 4;

  // How many measurements an authority makes that always has another to make.
  int measure(std::size_t relays, bool in_use, bool newcomers, Duration span) {
    int count = 0;
    for (const Time end = now_ + span; now_ < end; now_ += 4s) {
      const auto fund = budget_.fund_for(in_use, newcomers, now_);
      if (!fund) continue;
      budget_.spend(*fund, kMeasurement, kAuthorities, relays, now_);
      ++count;
    }
    return count;
  }
  // Of the target's traffic, which is 770 kB/s for each relay. A download crosses seven links, with
  // a fifth more in headers.
  double share(std::size_t relays, bool newcomers, Duration span) {
    const double bytes =
        7 * 1.2 * kMeasurement * kAuthorities * measure(relays, true, newcomers, span);
    return bytes / (770e3 * static_cast<double>(relays) * in_seconds(span));
  }

  Time now_{1h};
  MeasuringBudget budget_;
};

TEST_F(Budgeting, ANetworkInUseGivesUnderTwoPercentFromItsFirstMinutes) {
  EXPECT_LT(share(3000, true, 10min), 0.02);
  budget_ = {};
  EXPECT_LT(share(300, false, 10min), 0.02);
  EXPECT_LT(share(300, true, 24h), 0.02);
}

TEST_F(Budgeting, DaysWithNothingDueBuyNoBurst) {
  now_ += 72h;
  EXPECT_EQ(measure(3000, true, false, 1min), 1);
}

TEST_F(Budgeting, AnIdleNetworkIsMeasuredWithNoPause) {
  EXPECT_EQ(measure(200, false, false, 1h), 900);
}

TEST_F(Budgeting, ABacklogDoesNotHoldUpANewcomer) {
  measure(12, false, false, 1h);
  measure(12, true, false, 1h);
  EXPECT_GE(measure(12, true, true, 1min), 3);
}

TEST(NetworkLoad, OnlyVisibleRelaysCountAndNoneForMoreThanItsWeight) {
  Random random(1);
  RosterState state;
  std::map<NodeId, wire::LoadReport> said;
  const auto add = [&](RelayClass relay_class, wire::LoadReport load) {
    RelayInfo& relay = state.relays.emplace_back(draw_relay(random));
    relay.relay_class = relay_class;
    relay.weight = 1000;
    said[relay.id] = load;
    return sum_loads(Roster(state), [&](const NodeId& id) { return said[id]; });
  };
  add(RelayClass::kPinnable, {900, true});
  add(RelayClass::kNone, {900, true});
  EXPECT_EQ(add(RelayClass::kVisible, {30, false}).rate, 30);
  const NetworkLoad with_liar = add(RelayClass::kVisible, {UINT32_MAX, true});
  EXPECT_EQ(with_liar.rate, 1030);
  EXPECT_FALSE(with_liar.in_use);
  EXPECT_TRUE(add(RelayClass::kVisible, {200, true}).in_use);
}

}  // namespace
}  // namespace lh
