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
  strain.built(kGuard);
  strain.refused(kGuard, kOtherVanguard, kNow);
  EXPECT_FALSE(strain.behind(kGuard, kNow));
  strain.refused(kGuard, kVanguard, kNow);
  EXPECT_TRUE(strain.behind(kGuard, kNow));
}

}  // namespace
}  // namespace lh
