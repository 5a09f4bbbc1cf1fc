#include "guard/pin_health.h"

#include <gtest/gtest.h>

#include "support/manual_scheduler.h"

namespace lh {
namespace {

using Verdict = PinHealth::Verdict;

struct PinHealthTest : testing::Test {
  void answer(int times, Duration excess) {
    for (int i = 0; i < times; ++i) health.note_answer(pin, excess);
  }
  Verdict verdict() const { return health.verdict(pin); }

  ManualScheduler clock;
  PinHealth health{clock, 100ms};
  const PinHop pin = PinHop::of_guard({{1}});
};

TEST_F(PinHealthTest, OneLostPacketAmongPromptAnswersIsNotLateness) {
  answer(5, 0s);
  answer(1, 300ms);
  EXPECT_EQ(verdict(), Verdict::kPrompt);
  answer(1, 300ms);
  EXPECT_EQ(verdict(), Verdict::kLate);
}

TEST_F(PinHealthTest, AfterALongGapTheNewestAnswerDecides) {
  answer(5, 0s);
  clock.advance(1min);
  answer(1, 150ms);
  EXPECT_EQ(verdict(), Verdict::kLate);
  clock.advance(10s);
  EXPECT_EQ(verdict(), Verdict::kPrompt);
}

TEST_F(PinHealthTest, AFewPromptAnswersOutweighAnyStall) {
  answer(1, 1h);
  answer(9, 0s);
  EXPECT_EQ(verdict(), Verdict::kPrompt);
}

TEST_F(PinHealthTest, AnEchoThatIsOwedCountsAsItsAge) {
  answer(5, 0s);
  health.note_overdue(pin, 200ms);
  EXPECT_EQ(health.lateness(pin), 200ms);
  answer(1, 200ms);
  EXPECT_EQ(health.lateness(pin), 50ms);
}

TEST_F(PinHealthTest, ANodeThatRunsLateBlamesAPinOnlyForMuchMore) {
  health.note_own_delay(pin, 100ms);
  answer(20, 450ms);
  EXPECT_EQ(verdict(), Verdict::kPrompt);
  answer(20, 900ms);
  EXPECT_EQ(verdict(), Verdict::kLate);
}

TEST_F(PinHealthTest, AVanguardIsJudgedApartBehindEachGuard) {
  const NodeId vanguard{{3}};
  health.note_probe({pin.guard, vanguard}, false);
  EXPECT_EQ(health.verdict({pin.guard, vanguard}), Verdict::kSilent);
  EXPECT_EQ(health.verdict({{{2}}, vanguard}), Verdict::kPrompt);
  EXPECT_EQ(verdict(), Verdict::kPrompt);
}

}  // namespace
}  // namespace lh
