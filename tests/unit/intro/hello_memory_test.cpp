#include "intro/hello_memory.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace lh {
namespace {

using Finding = ReplayMemory::Finding;

Digest digest(std::uint64_t number) { return hash("test", {bytes_of(std::to_string(number))}); }

TEST(HelloMemory, ASteadyLoadNeverFillsIt) {
  HelloMemory memory(3000);
  for (std::uint64_t hello = 0; hello < 50'000; ++hello) {
    const std::uint64_t period = 1 + hello / 500;
    memory.forget_before(Period{period - 1});
    ASSERT_EQ(memory.remember(digest(hello), Period{period}), Finding::kNew);
    ASSERT_FALSE(memory.nearly_full());
  }
}

TEST(HelloMemory, TheLimitIsForAllPeriodsTogether) {
  HelloMemory memory(3000);
  for (std::uint64_t hello = 0; hello < 3000; ++hello) {
    ASSERT_EQ(memory.nearly_full(), hello >= 2000);
    ASSERT_EQ(memory.remember(digest(hello), Period{hello}), Finding::kNew);
  }
  EXPECT_EQ(memory.remember(digest(3000), Period{1}), Finding::kFull);
  EXPECT_EQ(memory.remember(digest(2999), Period{2999}), Finding::kSeen);
}

TEST(HelloMemory, WhatCameWhileSignedTimeStoodStillIsForgottenAfterwards) {
  HelloMemory memory(100);
  for (std::uint64_t minute = 0; minute < 100; ++minute) {
    ASSERT_EQ(memory.remember(digest(minute), Period{minute}), Finding::kNew);
  }
  memory.forget_before(Period{100});
  EXPECT_FALSE(memory.nearly_full());
}

TEST(HelloMemory, NoHelloIsNewTwiceWhateverItNamesAndWhateverTheClockDoes) {
  Random random(1);
  HelloMemory memory(1 << 20);
  std::set<std::uint64_t> accepted;
  std::uint64_t oldest = 0;
  for (std::uint64_t step = 0; step < 40'000; ++step) {
    // It goes back as well as forward.
    const std::uint64_t clock = step / 100 + random.below(3);
    memory.forget_before(Period{clock});
    oldest = std::max(oldest, clock);

    const std::uint64_t hello = step - random.below(std::min<std::uint64_t>(step + 1, 2000));
    const std::uint64_t named = hello / 100 + hello % 20;
    const auto period = hello % 50 == 0 ? std::nullopt : std::optional(Period{named});
    const bool due = !accepted.contains(hello) && (!period || named >= oldest);
    ASSERT_EQ(memory.remember(digest(hello), period) == Finding::kNew, due);
    if (due) accepted.insert(hello);
  }
  EXPECT_GT(accepted.size(), 10'000U);
}

}  // namespace
}  // namespace lh
