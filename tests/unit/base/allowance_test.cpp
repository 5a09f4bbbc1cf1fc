#include "base/allowance.h"

#include <gtest/gtest.h>

namespace lh {
namespace {

constexpr Time kStart{1h};

TEST(Allowance, StartsWholeAndSavesUpNoMore) {
  Allowance allowance(1s, 3);
  for (const Time now : {kStart, kStart + 1h}) {
    for (int i = 0; i < 3; ++i) EXPECT_TRUE(allowance.try_spend(now));
    EXPECT_FALSE(allowance.try_spend(now));
  }
}

TEST(Allowance, EarnsOneEachGap) {
  Allowance allowance(1s, 3);
  EXPECT_EQ(allowance.wait(kStart), 0s);
  allowance.spend(kStart, 3);
  EXPECT_EQ(allowance.wait(kStart + 400ms), 600ms);
  EXPECT_EQ(allowance.left(kStart + 999ms), 0U);
  EXPECT_EQ(allowance.left(kStart + 2500ms), 2U);
}

TEST(Allowance, ADebtIsPaidFirst) {
  Allowance allowance(1s, 3);
  allowance.spend(kStart, 10);
  EXPECT_EQ(allowance.left(kStart + 7s), 0U);
  EXPECT_EQ(allowance.wait(kStart), 8s);
  EXPECT_EQ(allowance.left(kStart + 8s), 1U);
}

}  // namespace
}  // namespace lh
