#include "link/window.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace lh {
namespace {

TEST(Window, RefusesCellsPastCreditAndOverdraft) {
  Window window;
  for (std::uint32_t i = 0; i < Window::kFirst + Window::kOverdraft; ++i) {
    ASSERT_TRUE(window.admit());
  }
  EXPECT_FALSE(window.admit());
}

// Each round trip the sender uses all its credit, and `drain` cells leave the queue.
std::size_t queue_after(int round_trips, std::size_t drain, std::size_t& delivered) {
  Window window;
  std::size_t credit = Window::kFirst;
  std::size_t queue = 0;
  for (int round = 0; round < round_trips; ++round) {
    std::size_t arriving = std::exchange(credit, 0);
    for (delivered = 0; arriving > 0 || (queue > 0 && delivered < drain);) {
      if (arriving > 0 && window.admit()) --arriving, ++queue;
      if (delivered < drain)
        ++delivered, credit += window.release(1, --queue, false, Time(round * 50ms));
    }
  }
  return queue;
}

TEST(Window, DoublesEachRoundTripOnAClearPath) {
  std::size_t delivered = 0;
  queue_after(5, SIZE_MAX, delivered);
  EXPECT_GE(delivered, 12 * Window::kFirst);
}

TEST(Window, KeepsTheQueueShortBehindASlowLinkWithoutStarvingIt) {
  std::size_t delivered = 0;
  EXPECT_LE(queue_after(200, 100, delivered), 400U);
  EXPECT_EQ(delivered, 100U);
}

TEST(Window, PutsGrantsTogetherOnlyAtFullSpeed) {
  Window window;
  Time now;
  const auto pass = [&](std::size_t cells) { return window.release(cells, 0, false, now); };
  for (std::uint32_t size = Window::kFirst; size < Window::kMost; size *= 2) {
    ASSERT_EQ(pass(size), 2 * size);
  }
  EXPECT_EQ(pass(512), 0U);
  EXPECT_EQ(pass(512), 1024U);
  now += 5ms;
  EXPECT_EQ(pass(128), 128U);
}

RC_GTEST_PROP(Window, NeverExceedsItsLimitOrStarves, (const std::vector<std::uint16_t>& steps)) {
  Window window;
  std::size_t credit = Window::kFirst;
  std::size_t queue = 0;
  for (const std::uint16_t step : steps) {
    for (std::size_t i = step % 5000; i > 0 && credit > 0; --i, --credit, ++queue) {
      RC_ASSERT(window.admit());
    }
    const std::size_t cells = step % 3 == 0 ? queue : queue / 3;
    queue -= cells;
    credit += window.release(cells, queue, step % 7 == 0, Time{});
    RC_ASSERT(credit + queue <= Window::kMost);
    RC_ASSERT(credit + queue > 0U);
  }
}

}  // namespace
}  // namespace lh
