#include "link/proxy_window.h"

#include <gtest/gtest.h>

#include "wire/link.h"

namespace lh {
namespace {

// A sender with no end of cells, behind a proxy that buffers them all.
class ProxyWindowTest : public testing::Test {
 protected:
  // Returns the cells sent.
  int run(Duration span) {
    int sent = 0;
    longest_queue_ = 0s;
    for (const Time end = now_ + span; now_ < end; now_ += 1ms) {
      for (; !pongs_.empty() && pongs_.front().first <= now_; pongs_.pop_front()) {
        EXPECT_TRUE(window_.hear(pongs_.front().second, now_));
      }
      for (; !window_.full(); ++sent) {
        line_free_ = std::max(line_free_, now_) + cell_time_;
        longest_queue_ = std::max(longest_queue_, line_free_ - now_);
        if (const auto ping = window_.send(now_)) {
          pongs_.emplace_back(line_free_ + round_trip_, wire::pong_for(*ping));
        }
      }
    }
    return sent;
  }

  ProxyWindow window_;
  Duration cell_time_ = 16ms;
  Duration round_trip_ = 100ms;
  Time now_;
  Time line_free_;
  Duration longest_queue_{};
  std::deque<std::pair<Time, std::uint32_t>> pongs_;
};

TEST_F(ProxyWindowTest, AThinLineIsFilledAndItsQueueStaysShort) {
  run(10s);
  EXPECT_GT(run(10min), 0.95 * (10min / cell_time_));
  EXPECT_LT(longest_queue_, 700ms);
}

TEST_F(ProxyWindowTest, AFastAndLongLineIsFilled) {
  cell_time_ = 100us;
  round_trip_ = 300ms;
  run(10s);
  EXPECT_GT(run(20s), 0.9 * (20s / cell_time_));
}

TEST_F(ProxyWindowTest, ItFollowsALineThatGrowsThinOrLong) {
  cell_time_ = 1ms;
  run(10s);
  round_trip_ = 800ms;
  run(40s);
  EXPECT_GT(run(20s), 0.8 * (20s / cell_time_));
  cell_time_ = 16ms;
  run(60s);
  EXPECT_GT(run(60s), 0.8 * (60s / cell_time_));
  EXPECT_LT(longest_queue_, 700ms);
}

TEST_F(ProxyWindowTest, APongForNoPingOpensNothing) {
  run(1ms);
  EXPECT_FALSE(window_.hear(wire::pong_for(wire::kFirstPing), now_));
  EXPECT_TRUE(window_.full());
}

}  // namespace
}  // namespace lh
