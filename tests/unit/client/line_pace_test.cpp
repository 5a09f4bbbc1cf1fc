#include "client/line_pace.h"

#include <gmock/gmock.h>

#include "support/manual_scheduler.h"

namespace lh {
namespace {

using Work = LinePace::Work;

// A line that carries one visit's bytes in `cost`, and a guard 50 ms away.
struct LinePaceTest : testing::Test {
  void start(int count, Work work = Work::kVisit) {
    for (int i = 0; i < count; ++i) {
      LinePace::Turn& turn = turns.emplace_back(pace);
      turn.await(work, [this, number = turns.size()] {
        free_at = std::max(free_at, clock.now()) + cost;
        longest_queue = std::max(longest_queue, free_at - clock.now());
        begun.push_back(number);
      });
    }
  }
  bool echo(const std::function<void(Duration)>& then) {
    ++echoes;
    const Duration queued = std::max(free_at, clock.now()) - clock.now() + standing;
    if (!frozen) timers.emplace_back(clock).start(queued + 50ms, [=] { then(queued); });
    return has_guard;
  }

  ManualScheduler clock;
  Duration cost{};
  Duration standing{};
  bool frozen = false;
  bool has_guard = true;
  bool has_backlog = false;
  Time free_at;
  Duration longest_queue{};
  int echoes = 0;
  std::vector<std::size_t> begun;
  std::deque<Timer> timers;
  LinePace pace{clock, [this](const auto& then) { return echo(then); },
                [this] { return has_backlog; }};
  std::deque<LinePace::Turn> turns;
};

TEST_F(LinePaceTest, AFewVisitsAtATimeNeverWaitAndCostNoEcho) {
  for (std::size_t second = 1; second <= 20; ++second) {
    start(8);
    EXPECT_EQ(begun.size(), 8 * second);
    clock.advance(1s);
  }
  EXPECT_EQ(echoes, 0);
}

TEST_F(LinePaceTest, AThinLineIsKeptBusyWithAShortQueue) {
  cost = 100ms;
  start(200, Work::kResume);
  clock.advance(23s);
  EXPECT_EQ(begun.size(), 200U);
  EXPECT_LE(longest_queue, 8 * cost);
}

TEST_F(LinePaceTest, AQuickLineTakesAThousandInAFewRoundTripsAndThenAsManyASecondAtOnce) {
  start(1000);
  clock.advance(310ms);
  EXPECT_EQ(begun.size(), 1000U);
  for (int step = 0; step < 3000; ++step) {
    start(1);
    clock.advance(1ms);
  }
  const int before = echoes;
  for (int step = 0; step < 5000; ++step) {
    start(1);
    clock.advance(1ms);
  }
  EXPECT_EQ(echoes, before);
}

TEST_F(LinePaceTest, AnEarlierBurstLetsNoLaterOneInAtOnce) {
  start(1000);
  clock.advance(10s + 1s);
  start(1000);
  EXPECT_EQ(begun.size(), 1008U);
}

TEST_F(LinePaceTest, AQueueThatOthersKeepFullIsAllowedFor) {
  standing = 1s;
  start(40);
  clock.advance(7s);
  EXPECT_EQ(begun.size(), 40U);
}

// As when an upload stops with its guard, and then resumes.
TEST_F(LinePaceTest, SoIsOneThatEmptiesAndFillsAgain) {
  cost = 100ms;
  standing = 1s;
  start(150, Work::kResume);
  clock.advance(5s);
  standing = 0s;
  clock.advance(2s);
  standing = 550ms;
  clock.advance(38s);
  EXPECT_EQ(begun.size(), 150U);
}

TEST_F(LinePaceTest, SessionsGoFirstInOrderAndThenTheNewestVisit) {
  start(8);
  begun.clear();
  start(2);
  start(2, Work::kResume);
  clock.advance(1s);
  EXPECT_THAT(begun, testing::ElementsAre(11, 12, 10, 9));
}

TEST_F(LinePaceTest, ResumesGoAheadOfSessionsLookups) {
  start(8);
  begun.clear();
  start(1);
  start(2, Work::kLookup);
  start(1, Work::kResume);
  clock.advance(1s);
  EXPECT_THAT(begun, testing::ElementsAre(12, 10, 11, 9));
}

TEST_F(LinePaceTest, ALostEchoIsSentAgainAndATurnThatWasGivenUpNeverBegins) {
  frozen = true;
  start(10, Work::kResume);
  clock.advance(5s);
  EXPECT_EQ(begun.size(), 8U);
  turns.pop_back();
  frozen = false;
  clock.advance(2s);
  EXPECT_EQ(begun.size(), 9U);
}

TEST_F(LinePaceTest, NewVisitsWaitForCircuitsThatTheGuardHasRefusedAndSessionsDoNot) {
  has_backlog = true;
  start(6);
  clock.advance(3s);
  EXPECT_EQ(begun.size(), 0U);
  EXPECT_EQ(echoes, 0);
  start(1, Work::kResume);
  clock.advance(1s);
  EXPECT_THAT(begun, testing::ElementsAre(7));
  has_backlog = false;
  clock.advance(1s);
  EXPECT_EQ(begun.size(), 7U);
}

TEST_F(LinePaceTest, WithNoGuardNewVisitsBeginAndSessionsWait) {
  frozen = true;
  has_guard = false;
  start(20);
  start(20, Work::kResume);
  clock.advance(1s);
  EXPECT_EQ(begun.size(), 20U);
}

}  // namespace
}  // namespace lh
