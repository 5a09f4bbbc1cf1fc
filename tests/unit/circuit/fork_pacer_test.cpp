#include "circuit/fork_pacer.h"

#include <gmock/gmock.h>

#include <list>

#include "support/manual_scheduler.h"

namespace lh {
namespace {

class ForkPacerTest : public testing::Test {
 protected:
  ForkPacer::Turn& send(Rank rank = Rank::kVisit) {
    ForkPacer::Turn& turn = turns_.emplace_back();
    turn.set_rank(rank);
    const auto go = [this, number = turns_.size()] {
      gone_.push_back(number);
      if (refuses_()) refusals_.emplace_back(clock_).start(50ms, [this] { pacer_.note_refusal(); });
    };
    if (pacer_.try_pass(turn, go)) go();
    return turn;
  }
  // As a client's visits, which do not begin behind a backlog. Gives how many went.
  std::size_t offer(int per_second, Duration span) {
    const std::size_t before = gone_.size();
    for (const Time end = clock_.now() + span; clock_.now() < end;) {
      if (!pacer_.has_backlog()) send();
      clock_.advance(Duration(1s) / per_second);
    }
    return gone_.size() - before;
  }

  ManualScheduler clock_;
  Random random_{1};
  ForkPacer pacer_{clock_, random_};
  std::function<bool()> refuses_ = [] { return false; };
  std::list<ForkPacer::Turn> turns_;
  std::list<Timer> refusals_;
  std::vector<std::size_t> gone_;
};

TEST_F(ForkPacerTest, NothingWaitsForAGuardThatHasNotRefused) {
  for (int i = 0; i < 1000; ++i) send();
  EXPECT_EQ(gone_.size(), 1000U);
  EXPECT_FALSE(pacer_.holds_back());
}

TEST_F(ForkPacerTest, AGuardThatRefusesAllIsSoonSentFewAndOneThatHasRecoveredAll) {
  refuses_ = [] { return true; };
  offer(100, 10s);
  EXPECT_LE(offer(100, 30s), 30U * 12);
  EXPECT_TRUE(pacer_.holds_back());
  refuses_ = [] { return false; };
  clock_.advance(13s);
  EXPECT_EQ(gone_.size(), turns_.size());
  EXPECT_FALSE(pacer_.holds_back());
}

TEST_F(ForkPacerTest, AGuardThatIsFullOfOthersWorkDoesNotThrottleAHost) {
  offer(50, 5s);
  refuses_ = [this] { return random_.below(4) == 0; };
  EXPECT_GE(offer(50, 1min), 50U * 59);
}

TEST_F(ForkPacerTest, AGuardWithRoomForAFewGetsAboutTwiceAsManyAndHasItsRoomFilled) {
  double room = 0;
  int accepted = 0;
  refuses_ = [&, last = clock_.now()]() mutable {
    room = std::min(room + 10 * in_seconds(clock_.now() - std::exchange(last, clock_.now())), 3.0);
    if (room < 1) return true;
    return --room, ++accepted, false;
  };
  offer(200, 10s);
  accepted = 0;
  EXPECT_LE(offer(200, 20s), 20U * 25);
  EXPECT_GE(accepted, 20 * 9);
}

TEST_F(ForkPacerTest, WhatIsInUseStillTriesAboutOnceASecondAndStockFarLess) {
  refuses_ = [] { return true; };
  offer(100, 10s);
  clock_.advance(5s);
  gone_.clear();
  for (int i = 0; i < 100; ++i) send(Rank::kStock);
  clock_.advance(5s);
  EXPECT_LE(gone_.size(), 5U);
  gone_.clear();
  for (int i = 0; i < 100; ++i) send(Rank::kResume);
  clock_.advance(2s);
  EXPECT_GE(gone_.size(), 80U);
}

TEST_F(ForkPacerTest, WhatExistsGoesBeforeWhatIsNew) {
  pacer_.note_refusal();
  send(Rank::kStock);
  ForkPacer::Turn& taken = send(Rank::kStock);
  for (const Rank rank : {Rank::kVisit, Rank::kFetch, Rank::kPoint, Rank::kResume}) send(rank);
  send(Rank::kResume).leave();
  taken.set_rank(Rank::kVisit);
  clock_.advance(5s);
  EXPECT_THAT(gone_, testing::ElementsAre(6, 5, 4, 2, 3, 1));
}

TEST_F(ForkPacerTest, TheGuardsWordOfALongQueueHoldsBackForAWhileAndSlowsNothing) {
  pacer_.note_queue(900ms);
  EXPECT_FALSE(pacer_.holds_back());
  pacer_.note_queue(1s);
  EXPECT_EQ(offer(100, 1s), 100U);
  EXPECT_TRUE(pacer_.holds_back());
  clock_.advance(4s);
  EXPECT_FALSE(pacer_.holds_back());
}

TEST_F(ForkPacerTest, StockRestsLongerWhileTheGuardGoesOnRefusingOrLags) {
  for (const Duration most : {4s, 8s, 16s, 30s, 30s}) {
    const Duration rest = pacer_.rest_for_stock(0s, 30s);
    EXPECT_THAT(rest, testing::AllOf(testing::Ge(most / 2), testing::Le(most)));
    clock_.advance(rest + 100ms);
  }
  clock_.advance(1min);
  EXPECT_LE(pacer_.rest_for_stock(0s, 5min), 4s);
  EXPECT_GE(pacer_.rest_for_stock(500ms, 5min), 2min);
}

}  // namespace
}  // namespace lh
