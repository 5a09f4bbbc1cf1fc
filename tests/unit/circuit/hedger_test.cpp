#include "circuit/hedger.h"

#include <gtest/gtest.h>

#include "circuit/late_signals.h"
#include "support/manual_scheduler.h"

namespace lh {
namespace {

int hedges_in_ten_seconds(bool needless) {
  ManualScheduler clock;
  Hedger hedger(clock);
  for (Duration passed{}; passed < 10s; passed += 10ms) {
    if (hedger.allow() && needless) hedger.regret();
    clock.advance(10ms);
  }
  return static_cast<int>(hedger.spent());
}

TEST(Hedger, ClosesWhileOverdueStepsProveOnlyLate) {
  EXPECT_GT(hedges_in_ten_seconds(false), 120);
  EXPECT_LT(hedges_in_ten_seconds(true), 12);
}

struct HedgedStep : testing::Test {
  ManualScheduler clock;
  Hedger hedger{clock};
  int hedges = 0;
  int suspicions = 0;
  Hedger::Step step{hedger,
                    {.can_hedge = [] { return true; },
                     .hedge = [this] { ++hedges; },
                     .suspect = [this] { return ++suspicions > 0; }}};
};

TEST_F(HedgedStep, ASignalHedgesAtOnceAndSuspectsNoPin) {
  step.expect(1s);
  EXPECT_EQ(step.hedge_now(), 1);
  EXPECT_EQ(std::pair(hedges, suspicions), std::pair(1, 0));
}

TEST_F(HedgedStep, OneThatIsHeldAsksAgainAfterAPause) {
  bool held = true;
  hedger.is_held = [&] { return held; };
  step.expect(100ms);
  EXPECT_EQ(step.hedge_now(), 0);
  clock.advance(1s);
  EXPECT_EQ(std::pair(hedges, suspicions), std::pair(0, 1));
  held = false;
  clock.advance(1min);
  EXPECT_EQ(std::pair(hedges, suspicions), std::pair(1, 2));
}

TEST_F(HedgedStep, SignalsWithoutEndDrawFewHedges) {
  for (int signals = 0; signals < 100; ++signals) step.hedge_now();
  EXPECT_EQ(hedges, 14);
}

TEST(LateSignals, AHopMaySendOneIfAskedAndOnlyWhileItIsWaitedFor) {
  LateSignals signals;
  for (const std::size_t hop : {1, 2}) signals.ask_forwarder(hop);
  signals.ask_point(3);
  EXPECT_FALSE(signals.take(2));
  signals.note_sent();
  EXPECT_FALSE(signals.take(0));
  EXPECT_TRUE(signals.take(1));
  EXPECT_FALSE(signals.take(1));
  signals.note_answer();
  EXPECT_TRUE(signals.take(3));
  EXPECT_FALSE(signals.take(3));
}

}  // namespace
}  // namespace lh
