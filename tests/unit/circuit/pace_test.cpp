#include "circuit/pace.h"

#include <gtest/gtest.h>

#include "support/manual_scheduler.h"

namespace lh {
namespace {

TEST(Pace, OneOfACrowdAllowsForAQueueThatItHasNotSeen) {
  const ManualScheduler clock;
  Pace pace(clock);
  const Duration alone = pace.patience(4);
  pace.in_crowd = [] { return true; };
  EXPECT_EQ(pace.patience(4), alone + 320ms);
  EXPECT_EQ(pace.measured_patience(4), alone);
  pace.note_first_hop(400ms);
  EXPECT_EQ(pace.patience(4), pace.measured_patience(4));
}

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

TEST(Pace, SlowLinksBetweenRelaysShowALongQueueWhileTheGuardIsLate) {
  const ManualScheduler clock;
  for (const Duration between_relays : {200ms, 400ms}) {
    Pace pace(clock);
    pace.record(0, 1s);
    pace.record(1, 1s + between_relays);
    EXPECT_FALSE(pace.has_long_queue());
    pace.note_first_hop(200ms);
    EXPECT_EQ(pace.has_long_queue(), between_relays == 400ms);
  }
}

TEST(Pace, TwoLateStemsInARowOrAStalledGuardShowALongQueue) {
  ManualScheduler clock;
  Pace pace(clock);
  for (const Duration excess : {2000ms, 400ms, 400ms, 2000ms}) {
    pace.note_stem(excess);
    EXPECT_FALSE(pace.has_long_queue());
  }
  pace.note_stem(1s);
  EXPECT_TRUE(pace.has_long_queue());
  clock.advance(11s);
  EXPECT_FALSE(pace.has_long_queue());
  pace.note_first_hop(3s);
  EXPECT_TRUE(pace.has_long_queue());
}

}  // namespace
}  // namespace lh
