#include "backend/dial_window.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "support/manual_scheduler.h"

namespace lh {
namespace {

constexpr Duration kRoundTrip = 50ms;

class DialWindowTest : public testing::Test {
 protected:
  struct Dial {
    std::uint8_t session = 0;
    bool under_way = false;
    Time left;
    std::optional<DialWindow::Turn> turn;
  };

  void add(int count, std::uint8_t session = 0) {
    for (; count > 0; --count) {
      Dial& dial = dials_.emplace_back();
      dial.session = session;
      dial.turn.emplace(window_, time_, DialWindow::Terms{{session}, is_distant_, limit_},
                        [&dial](Time at) { dial.under_way = true, dial.left = at; });
    }
    time_.advance(0s);
  }
  std::ptrdiff_t under_way() const { return std::ranges::count(dials_, true, &Dial::under_way); }
  // All that are under way succeed. It gives their sessions.
  std::vector<int> answer() {
    time_.advance(kRoundTrip);
    std::vector<int> served;
    std::erase_if(dials_, [&](Dial& dial) {
      if (!dial.under_way) return false;
      dial.turn->note_success(kRoundTrip);
      served.push_back(dial.session);
      dial.turn.reset();
      return true;
    });
    time_.advance(0s);
    return served;
  }
  void answer_for(Duration span) {
    for (auto left = span / kRoundTrip; left > 0; --left) answer();
  }
  void drop() {
    for (Dial& dial : dials_) {
      if (!std::exchange(dial.under_way, false)) continue;
      window_->note_loss(time_.now());
      dial.turn->requeue();
    }
    time_.advance(0s);
  }

  ManualScheduler time_;
  std::shared_ptr<DialWindow> window_ = std::make_shared<DialWindow>();
  std::list<Dial> dials_;
  bool is_distant_ = true;
  std::optional<std::size_t> limit_;
};

TEST_F(DialWindowTest, GrowsToASmallBacklogAndSpreadsItsDials) {
  add(500);
  EXPECT_EQ(under_way(), 1);
  answer_for(4s);
  dials_.clear();
  time_.advance(1s);
  add(100);
  EXPECT_EQ(under_way(), 5);
  for (int n = 0; n < 5; ++n)
    EXPECT_EQ(std::next(dials_.begin(), n)->left, time_.now() + n * kRoundTrip / 5);
}

// Two known issues: the promises are expected to fail. Nothing shows the size of a distant backlog.
TEST_F(DialWindowTest, CanBeTooWideForATinyBacklog) {
  add(500);
  answer_for(4s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(under_way(), 1), "under_way");
}

TEST_F(DialWindowTest, CanBeTooNarrowForALargeBacklog) {
  add(1000);
  answer_for(4s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(dials_.empty()), "empty");
}

TEST_F(DialWindowTest, TurnsThatAreGivenUpDelayNoOtherForLong) {
  add(1000);
  answer_for(1s);
  while (!dials_.empty()) dials_.pop_front();
  add(1);
  EXPECT_LE(dials_.front().left, time_.now() + kRoundTrip);
  EXPECT_EQ(under_way(), 1);
}

TEST_F(DialWindowTest, StaysAtOneUntilASmallBacklogCouldHaveFilled) {
  for (int visit = 0; visit < 100; ++visit) add(1), answer();
  add(100);
  for (int dial = 0; dial < 12; ++dial) ASSERT_EQ(answer().size(), 1);
}

TEST_F(DialWindowTest, DoesNotGrowWhileItIsWideEnough) {
  for (int visit = 0; visit < 100; ++visit) add(1), answer();
  add(10);
  EXPECT_EQ(under_way(), 1);
}

TEST_F(DialWindowTest, StaysShutWhileDialsAreLostNowAndThen) {
  add(2000);
  answer_for(2s);
  for (int loss = 0; loss < 10; ++loss) {
    drop();
    for (int dial = 0; dial < 70; ++dial) ASSERT_EQ(answer().size(), 1);
  }
  answer_for(4s);
  EXPECT_GE(under_way(), 5);
}

TEST_F(DialWindowTest, ReopensAsSoonIfItsFirstDialIsLost) {
  add(2000);
  drop();
  answer_for(7s);
  EXPECT_EQ(under_way(), 5);
}

TEST_F(DialWindowTest, ALocalOneReopensAtOnce) {
  is_distant_ = false;
  add(1000);
  drop();
  answer_for(7 * kRoundTrip);
  EXPECT_EQ(under_way(), 64);
}

TEST_F(DialWindowTest, KeepsToItsOperatorsLimit) {
  for (const int limit : {1, 12}) {
    limit_ = limit;
    add(1000);
    answer_for(3s);
    EXPECT_EQ(under_way(), limit);
    answer_for(1s);
    EXPECT_EQ(under_way(), limit);
    dials_.clear();
  }
}

TEST_F(DialWindowTest, SessionsTakeTurnsAndALongLineOfOneTurnsNobodyAway) {
  limit_ = 1;
  add(200, 1);
  answer_for(5s);
  EXPECT_FALSE(window_->backed_up(time_.now()));
  add(2, 2);
  add(1, 3);
  for (const int session : {1, 1, 2, 3, 1, 2, 1, 1}) EXPECT_EQ(answer(), std::vector{session});
}

TEST_F(DialWindowTest, IsBackedUpByAStallOrByManySessions) {
  limit_ = 1;
  add(1);
  time_.advance(1s);
  drop();
  time_.advance(1s);
  EXPECT_TRUE(window_->backed_up(time_.now()));
  answer();
  for (int session = 0; session < 100; ++session) add(1, session);
  EXPECT_FALSE(window_->backed_up(time_.now()));
  answer_for(2s);
  EXPECT_TRUE(window_->backed_up(time_.now()));
}

TEST_F(DialWindowTest, GivesNoTurnUntilEveryHoldHasGone) {
  auto first = DialWindow::hold(window_);
  auto second = DialWindow::hold(window_);
  EXPECT_FALSE(window_->is_clear(false));
  add(3);
  dials_.pop_front();
  first.reset();
  EXPECT_TRUE(answer().empty());
  second.reset();
  answer_for(2 * kRoundTrip);
  EXPECT_TRUE(dials_.empty() && window_->is_clear(false));
}

}  // namespace
}  // namespace lh
