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
  pace.note_first_hop(75ms);
  EXPECT_EQ(pace.patience(8), calm);

  pace.note_first_hop(450ms);
  EXPECT_GT(pace.patience(8), 7 * 450ms);
  clock.advance(11s);
  EXPECT_EQ(pace.patience(8), calm);

  pace.note_first_hop(450ms);
  pace.note_first_hop(50ms);
  EXPECT_EQ(pace.patience(8), calm);
}

}  // namespace
}  // namespace lh
