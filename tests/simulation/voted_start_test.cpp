// On a network that 0.4.0 founded, origins act as that release does until kFixes1 starts.
#include <gtest/gtest-spi.h>

#include "roster/classes.h"
#include "stolen_keys.h"

namespace lh::sim::keys {
namespace {

struct EarlierFounders {
  EarlierFounders() { at_work = true; }
  EarlierFounders(const EarlierFounders&) = delete;
  EarlierFounders& operator=(const EarlierFounders&) = delete;
  ~EarlierFounders() { at_work = false; }
  static inline bool at_work = false;
};

struct UpgradedNetwork : EarlierFounders, StolenKeys {
  static constexpr std::chrono::seconds kPeriod = 30s;

  UpgradedNetwork() : StolenKeys(kPeriod, 80) {}

  // Proofs come up to two periods after it.
  void pass_start() { cast.fabric.run_until(cast.zero + 45 * kPeriod); }
  // Whether a visitor who has met the owner's host goes back to the thief's.
  bool goes_back(std::uint8_t visitor) {
    take_back();
    run_for(5s);
    visit(visitor);
    kill(owner);
    run_for(KeyWatch::kLife + kPeriod);
    const std::size_t before = at_thief.bytes;
    visit(visitor);
    return at_thief.bytes > before;
  }
};

TEST_P(UpgradedNetwork, LeasesEndAtTheStart) {
  sends_at_once = false;
  const auto third_by_second = [this](std::uint8_t visitor) {
    visit(visitor);
    const double second = in_seconds(visit(visitor));
    return in_seconds(visit(visitor)) / second;
  };
  EXPECT_LT(third_by_second(0), 0.6);
  pass_start();
  EXPECT_GT(third_by_second(1), 0.8);
}

TEST_P(UpgradedNetwork, ASiteCannotTellAVisitorsReleaseByProvingItsKeys) {
  EXPECT_TRUE(goes_back(0));
  pass_start();
  EXPECT_FALSE(goes_back(1));
}

// A known issue: the promise is expected to fail.
TEST_P(UpgradedNetwork, SilentSeatsCanConfirmKeysUntilTheStart) {
  visit(0, true);
  client.node.sabotage.ignores_descriptors = true;
  run_for(5min);
  visit(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(at_thief.bytes, 1U), "at_thief");
}

INSTANTIATE_TEST_SUITE_P(OneWay, UpgradedNetwork, testing::Values(Way::kPlain));

}  // namespace

using Motion = std::optional<wire::SetParameter>;
Motion real_motion(const RosterState& state, WallTime now) asm("__real_" LH_DEFAULT_MOTION);
Motion late_motion(const RosterState& state, WallTime now) asm("__wrap_" LH_DEFAULT_MOTION);

Motion late_motion(const RosterState& state, WallTime now) {
  return EarlierFounders::at_work && !has_opened(state) ? std::nullopt : real_motion(state, now);
}

}  // namespace lh::sim::keys
