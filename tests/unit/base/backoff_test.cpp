#include "base/backoff.h"

#include <gtest/gtest.h>

namespace lh {
namespace {

TEST(Backoff, DoublesUpToTheLongestAndStaysThere) {
  EXPECT_EQ(doubled(100ms, 0, 2s), 100ms);
  EXPECT_EQ(doubled(100ms, 4, 2s), 1600ms);
  EXPECT_EQ(doubled(100ms, 5, 2s), 2s);
  EXPECT_EQ(doubled(100ms, INT64_MAX, 2s), 2s);
  EXPECT_EQ(doubled(3s, 0, 2s), 2s);
}

}  // namespace
}  // namespace lh
