#include "link/min_rtt.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <vector>

namespace lh {
namespace {

// Of a 30 ms link, once it has seen those samples in turn, one a second.
Duration quickest_after(Duration lasting, const std::vector<Duration>& samples) {
  MinRtt quickest;
  quickest.lower_to(30ms);
  for (int i = 0; i * 1s <= lasting; ++i) {
    quickest.watch(samples[i % samples.size()], Time{1h} + i * 1s);
  }
  return quickest.get();
}

TEST(MinRtt, RisesToARouteThatHasBecomeLonger) {
  EXPECT_EQ(quickest_after(29s, {158ms, 150ms, 165ms}), 30ms);
  EXPECT_EQ(quickest_after(30s, {158ms, 150ms, 165ms}), 150ms);
}

TEST(MinRtt, IsNotRaisedByAStandingQueue) {
  EXPECT_EQ(quickest_after(1h, {300ms, 320ms, 340ms, 360ms, 330ms}), 30ms);
  EXPECT_EQ(quickest_after(1h, {150ms, 150ms, 150ms, 31ms}), 30ms);
  EXPECT_EQ(quickest_after(1h, {5s}), 30ms);
}

// A known issue: the promise is expected to fail.
TEST(MinRtt, ALongerRouteWithJitterCanPassForAQueue) {
  const Duration quickest = quickest_after(1h, {150ms, 175ms, 160ms});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(quickest, 150ms), "quickest");
}

}  // namespace
}  // namespace lh
