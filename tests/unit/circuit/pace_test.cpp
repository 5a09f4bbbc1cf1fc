#include "circuit/pace.h"

#include <gtest/gtest.h>

#include "support/manual_scheduler.h"

namespace lh {
namespace {

TEST(Pace, OneLateFirstHopStretchesEveryLinkOfAStepForAWhile) {
  ManualScheduler clock;
  Pace pace(clock);
  for (int i = 0; i < 24; ++i) {
    pace.record(0, 50ms);
    pace.record(1, 100ms);
  }
  const Duration calm = pace.patience(8);
  pace.note_first_hop(40ms);
  EXPECT_EQ(pace.patience(8), calm);

  pace.note_first_hop(400ms);
  EXPECT_GT(pace.patience(8), 7 * 450ms);
  clock.advance(11s);
  EXPECT_EQ(pace.patience(8), calm);

  pace.note_first_hop(400ms);
  pace.note_first_hop(0ms);
  EXPECT_EQ(pace.patience(8), calm);
}

}  // namespace
}  // namespace lh
