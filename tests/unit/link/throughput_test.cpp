#include "link/throughput.h"

#include <gtest/gtest.h>

namespace lh {
namespace {

constexpr Time kStart{1h};

TEST(Throughput, ThePeakOutlastsAStall) {
  Throughput cells;
  cells.count_received(kStart, 200);
  cells.count_received(kStart + 5s, 1);
  EXPECT_LT(cells.rate(), 10);
  EXPECT_GT(cells.peak(kStart + 5s), 70);
}

TEST(Throughput, ALineIsTakenForTheThinnestUntilATestShowsMore) {
  Throughput cells;
  cells.count_sent(kStart, 50);
  EXPECT_EQ(cells.backlog(kStart + 1s), 3s);
  cells.end_test(kStart + 2s, 200);
  EXPECT_EQ(cells.room(), 100);
  EXPECT_EQ(cells.backlog(kStart + 2s), 250ms);
}

TEST(Throughput, ATestIsNoLoad) {
  Throughput cells;
  cells.begin_test(kStart + 1s);
  cells.count_sent(kStart, 500);
  cells.count_received(kStart, 500);
  EXPECT_EQ(cells.peak(kStart), 0);
  EXPECT_EQ(cells.backlog(kStart), 0s);
  cells.count_received(kStart + 1s, 500);
  EXPECT_EQ(cells.received(), 500U);
}

}  // namespace
}  // namespace lh
