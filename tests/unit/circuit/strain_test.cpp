#include "circuit/strain.h"

#include <gtest/gtest.h>

namespace lh {
namespace {

constexpr NodeId kGuard{{1}};
constexpr NodeId kOtherGuard{{2}};
constexpr NodeId kVanguard{{3}};
constexpr NodeId kOtherVanguard{{4}};
constexpr Time kNow{1h};

TEST(Strain, AGuardsRefusalHoldsForAWhileAndForThatGuardAlone) {
  Strain strain;
  strain.refused(kGuard, kGuard, kNow);
  strain.hold(kGuard, kNow, 1ms);
  EXPECT_TRUE(strain.behind(kGuard, kNow + 2s));
  EXPECT_FALSE(strain.behind(kOtherGuard, kNow));
  strain.hold(kGuard, kNow, 1h);
  EXPECT_FALSE(strain.behind(kGuard, kNow + Strain::kLongest));
}

TEST(Strain, OneFullRelayIsNoOverloadButTwoInARowAre) {
  Strain strain;
  for (int i = 0; i < 5; ++i) strain.refused(kGuard, kVanguard, kNow);
  strain.built(kGuard, kNow);
  strain.refused(kGuard, kOtherVanguard, kNow);
  EXPECT_FALSE(strain.behind(kGuard, kNow));
  strain.refused(kGuard, kVanguard, kNow);
  EXPECT_TRUE(strain.behind(kGuard, kNow));
}

TEST(Strain, ABusyHostIsStrainedOnlyIfMostOfItsTriesAreRefused) {
  Strain strain;
  Time now = kNow;
  const auto is_strained_by = [&](int built, int refused) {
    for (int round = 0; round < 20; ++round, now += 100ms) {
      for (int i = 0; i < built; ++i) strain.built(kGuard, now);
      for (int i = 0; i < refused; ++i)
        strain.refused(kGuard, i % 2 == 0 ? kVanguard : kOtherVanguard, now);
    }
    return strain.behind(kGuard, now);
  };
  EXPECT_FALSE(is_strained_by(8, 2));
  EXPECT_TRUE(is_strained_by(4, 6));
}

}  // namespace
}  // namespace lh
