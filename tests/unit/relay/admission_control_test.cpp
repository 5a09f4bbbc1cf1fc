// A guard's terms, against middles whose answers the test chooses.
#include "relay/admission_control.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <numeric>
#include <ranges>

#include "support/manual_scheduler.h"

namespace lh {
namespace {

class AdmissionControlTest : public testing::Test {
 protected:
  using Sample = PressurePoll::Sample;

  void poll() {
    Sample sample = answer_();
    sample.number = ++polls_;
    sample.answered = true;
    replies_.emplace_back(clock_).start(50ms, [this, sample] { control_.hear(sample); });
  }
  void every_middle_says(Duration queue) {
    answer_ = [queue] { return Sample{.queue = queue}; };
  }
  // With an alarm each second. Gives the share of that time in which there was a price.
  double priced_share(Duration span) {
    int priced = 0;
    for (Duration passed{}; passed < span; passed += 1s) {
      control_.alarm();
      clock_.advance(1s);
      replies_.remove_if([](const Timer& timer) { return !timer.running(); });
      priced += control_.terms().effort > 0 ? 1 : 0;
    }
    return priced / in_seconds(span);
  }

  ManualScheduler clock_;
  std::uint64_t polls_ = 0;
  std::function<Sample()> answer_ = [] { return Sample{}; };
  std::list<Timer> replies_;
  AdmissionControl control_{clock_, [this] { poll(); }};
};

TEST_F(AdmissionControlTest, OnlyAnAlarmStartsThePollsAndCalmAnswersEndThem) {
  clock_.advance(1h);
  EXPECT_EQ(polls_, 0);
  control_.alarm();
  clock_.advance(1h);
  EXPECT_EQ(polls_, 1);
  EXPECT_EQ(control_.terms().effort, 0);
}

TEST_F(AdmissionControlTest, AFullNetworkIsRationedAtOnceAndFreedWhenItHasRoom) {
  every_middle_says(300ms);
  control_.alarm();
  clock_.advance(300ms);
  EXPECT_GT(control_.terms().least_luck, 200);
  EXPECT_EQ(control_.terms().effort, 6);
  clock_.advance(3s);
  every_middle_says(0s);
  clock_.advance(25s);
  EXPECT_EQ(control_.terms().least_luck, 0);
  EXPECT_GT(control_.terms().effort, 0);
  clock_.advance(1min);
  EXPECT_EQ(control_.terms().effort, 0);
}

TEST_F(AdmissionControlTest, ASlightOverloadTurnsFewAway) {
  every_middle_says(wire::kFull);
  ASSERT_EQ(priced_share(5s), 1);
  EXPECT_LT(control_.terms().least_luck, wire::kLucks * 2 / 5);
}

TEST_F(AdmissionControlTest, AfterwardsALotteryThatNearlyAllWinKeepsHedgesOffForAWhile) {
  every_middle_says(wire::kFull);
  ASSERT_EQ(priced_share(2s), 1);
  every_middle_says(0s);
  clock_.advance(10s);
  EXPECT_EQ(control_.terms().least_luck, 1);
  clock_.advance(15s);
  EXPECT_EQ(control_.terms().least_luck, 0);
}

TEST_F(AdmissionControlTest, AfterALongSurgeItDoesSoForMinutesButNotForGood) {
  answer_ = [this] { return Sample{.queue = control_.terms().least_luck < 200 ? 150ms : 50ms}; };
  priced_share(1h);
  every_middle_says(0s);
  clock_.advance(30s);
  const std::uint64_t polls = polls_;
  for (int seconds = 30; seconds < 2 * 60; ++seconds, clock_.advance(1s))
    ASSERT_EQ(control_.terms().least_luck, 1) << seconds;
  EXPECT_LT(polls_ - polls, 20U);
  EXPECT_EQ(control_.terms().effort, 0);
  clock_.advance(4min + 30s);
  EXPECT_EQ(control_.terms().least_luck, 0);
}

TEST_F(AdmissionControlTest, ThePriceRisesWhereTheLotteryDoesNotHelp) {
  every_middle_says(300ms);
  priced_share(1min);
  EXPECT_EQ(control_.terms().effort, wire::kMostPassEffort);
  EXPECT_LT(control_.terms().least_luck, 255);
}

TEST_F(AdmissionControlTest, ASurgeThatTheLotteryHoldsNeverRaisesThePrice) {
  for (const int times_capacity : {2, 8, 20}) {
    answer_ = [=, this] {
      const int winners = wire::kLucks - control_.terms().least_luck;
      return Sample{.queue = winners * times_capacity > wire::kLucks ? 150ms : 50ms};
    };
    ASSERT_GT(priced_share(5min), 0.9);
    EXPECT_EQ(control_.terms().effort, 6) << times_capacity;
  }
}

TEST_F(AdmissionControlTest, NorDoLongQueuesThatSoonDrain) {
  every_middle_says(300ms);
  priced_share(20s);
  for (int round = 0; round < 5; ++round) {
    every_middle_says(1s);
    priced_share(4s);
    every_middle_says(50ms);
    priced_share(6s);
  }
  EXPECT_EQ(control_.terms().effort, 6);
}

// A known issue: the promise is expected to fail.
TEST_F(AdmissionControlTest, AFloodThatLeavesALittleRoomCanKeepTheFirstPrice) {
  answer_ = [this] {
    const wire::Terms terms = control_.terms();
    const double flood = terms.effort < 9 ? 0.95 : 0;
    const double visits = 0.5 * (wire::kLucks - terms.least_luck) / wire::kLucks;
    return Sample{.queue = flood + visits > 1 ? 150ms : 50ms};
  };
  ASSERT_GT(priced_share(10min), 0.5);
  const bool most_admitted = control_.terms().least_luck < wire::kLucks / 2;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(most_admitted), "most_admitted");
}

// A known issue: the promise is expected to fail.
TEST_F(AdmissionControlTest, ADelayThatVisitsDoNotCauseCanTurnMostAway) {
  every_middle_says(500ms);
  ASSERT_GT(priced_share(10min), 0);
  const bool most_admitted = control_.terms().least_luck < wire::kLucks / 2;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(most_admitted), "most_admitted");
}

TEST_F(AdmissionControlTest, LatenessAloneMayBeItsOwnLineAndMovesNothing) {
  answer_ = [] { return Sample{.late = 1s}; };
  EXPECT_EQ(priced_share(10min), 0);
  EXPECT_LE(polls_, 600);
}

TEST_F(AdmissionControlTest, ItsOwnLineKeepsNoCutUpOnceMostMiddlesHaveRoom) {
  every_middle_says(wire::kFull);
  ASSERT_EQ(priced_share(2s), 1);
  answer_ = [this] { return Sample{.queue = polls_ % 3 == 0 ? 50ms : 0ms, .late = 400ms}; };
  priced_share(30s);
  EXPECT_LE(control_.terms().least_luck, 1);
}

TEST_F(AdmissionControlTest, AFifthThatLieSeldomSetAPriceAndCannotPreventOne) {
  Random random(1);
  answer_ = [&] { return Sample{.queue = random.below(5) == 0 ? 10s : 0s}; };
  EXPECT_LT(priced_share(20h), 0.05);
  answer_ = [&] { return Sample{.queue = random.below(5) == 0 ? 0ms : 300ms}; };
  EXPECT_GT(priced_share(10min), 0.95);
}

TEST_F(AdmissionControlTest, NorDoesItWithAFewMiddlesThatTellOfAQueue) {
  Random random(1);
  answer_ = [&] { return Sample{.queue = random.below(10) == 0 ? 1s : 0s, .late = 130ms}; };
  int moved = 0;
  for (int tries = 0; tries < 400; ++tries) {
    moved += priced_share(1s) > 0 ? 1 : 0;
    const auto late = std::exchange(answer_, [] { return Sample{}; });
    clock_.advance(2min);
    answer_ = late;
  }
  EXPECT_LE(moved, 1);
}

TEST_F(AdmissionControlTest, NorDoesItWithAnswersThatOneLiarHasSavedUp) {
  for (const Duration pause : {Duration(0s), Duration(1min)}) {
    const std::uint64_t first_held = polls_ + 1;
    every_middle_says(0s);
    priced_share(1min);
    clock_.advance(pause);
    answer_ = [] { return Sample{.late = 1s}; };
    control_.alarm();
    clock_.advance(500ms);
    for (std::uint64_t held = 0; held < 12; ++held)
      control_.hear({.number = first_held + held, .queue = 1s, .answered = true});
    EXPECT_EQ(control_.terms().effort, 0);
  }
}

TEST_F(AdmissionControlTest, LatenessAndOneLiarDoNotKeepAPriceUp) {
  every_middle_says(300ms);
  ASSERT_GT(priced_share(3s), 0);
  answer_ = [this] { return Sample{.queue = polls_ % 8 == 0 ? 1s : 0s, .late = 1s}; };
  priced_share(3min);
  EXPECT_EQ(priced_share(1min), 0);
}

TEST_F(AdmissionControlTest, AFewStarvedMachinesTurnNobodyAway) {
  Random random(1);
  answer_ = [&] { return random.below(20) == 0 ? Sample{.queue = 2s, .late = 1s} : Sample{}; };
  EXPECT_EQ(priced_share(10h), 0);
}

TEST_F(AdmissionControlTest, NorDoAFifthThatLieKeepALotteryUp) {
  every_middle_says(300ms);
  ASSERT_EQ(priced_share(30s), 1);
  Random random(1);
  answer_ = [&] { return Sample{.queue = random.below(5) == 0 ? 10s : 0s}; };
  priced_share(3min);
  EXPECT_EQ(priced_share(1min), 0);
}

// Guards that share one network, whose delays are like those of `stays-overloaded`. A visit's load
// comes over the seconds after it has won, and a middle's word of its queue is older still.
class LotteryLoop : public testing::Test {
 protected:
  static constexpr int kGuards = 40;
  static constexpr Duration kStep = 250ms;

  LotteryLoop() {
    for (int i = 0; i < kGuards; ++i) guards_.emplace_back(*this);
  }

  // The least and the most that is admitted meanwhile. All are in capacities.
  std::pair<double, double> offer(double load, Duration span) {
    std::vector<double> admitted;
    for (Duration passed{}; passed < span; passed += kStep) {
      double share = 0;
      for (Guard& guard : guards_) {
        if (queue() >= wire::kFull) guard.control.alarm();
        guard.replies.remove_if([](const Timer& timer) { return !timer.running(); });
        share += 1 - static_cast<double>(guard.control.terms().least_luck) / wire::kLucks;
      }
      admitted.push_back(load * share / kGuards);
      past_.push_front(admitted.back());
      past_.pop_back();
      clock_.advance(kStep);
    }
    return {std::ranges::min(admitted), std::ranges::max(admitted)};
  }

 private:
  struct Guard {
    explicit Guard(LotteryLoop& loop)
        : control(loop.clock_, [this, &loop] {
            // Some machines are fuller than others.
            const Duration queue = loop.random_.between(loop.queue() / 4, loop.queue() * 7 / 4);
            replies.emplace_back(loop.clock_).start(50ms, [this, queue, number = ++polls] {
              control.hear({.number = number, .queue = queue, .answered = true});
            });
          }) {}
    std::uint64_t polls = 0;
    std::list<Timer> replies;
    AdmissionControl control;
  };

  Duration queue() const {
    const auto felt = past_ | std::views::drop(1s / kStep);
    const double load = std::reduce(felt.begin(), felt.end()) / static_cast<double>(felt.size());
    return scaled(80ms, std::min(std::pow(load, 4), 8.0));
  }

  ManualScheduler clock_;
  Random random_{1};
  // What was admitted in each step, the newest first.
  std::deque<double> past_ = std::deque<double>(8s / kStep, 0.5);
  std::list<Guard> guards_;
};

// A known issue: the promise is expected to fail. See journal/damped-lottery.md.
TEST_F(LotteryLoop, CanSwingAroundTheCapacity) {
  bool settles = true;
  for (const double load : {2.0, 4.0, 8.0}) {
    offer(load, 1min);
    const auto [least, most] = offer(load, 2min);
    settles = settles && least > 0.8 && most < 1.25;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(settles), "settles");
  offer(0.7, 30s);
  EXPECT_GT(offer(0.7, 1min).first, 0.69);
}

}  // namespace
}  // namespace lh
