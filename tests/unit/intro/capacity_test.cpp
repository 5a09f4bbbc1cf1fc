#include "intro/capacity.h"

#include <gtest/gtest.h>

#include <functional>

namespace lh {
namespace {

class CapacityTest : public testing::Test {
 protected:
  using FirstHop = std::function<Duration(std::size_t running)>;

  CapacityTest() { capacity_.reached_guard(now_, 50ms); }

  // A flood keeps every slot in use, and after a cut 40 joins end in a second. Returns the highest
  // limit.
  std::size_t flood(Duration lasting, const FirstHop& first_hop) {
    std::size_t highest = 0;
    for (const Time end = now_ + lasting; now_ < end; now_ += 25ms) {
      for (int i = 0; i < 5; ++i) capacity_.arrived(now_);
      running_ = std::max(capacity_.limit(), running_ - 1);
      capacity_.used(now_, running_, Capacity::Backlog::kHeldBack);
      capacity_.reached_guard(now_, first_hop(running_));
      capacity_.review(now_);
      highest = std::max(highest, capacity_.limit());
    }
    return highest;
  }

  // Whether it calls itself saturated, once second hops take 2 s and joins keep their slots.
  bool is_saturated_behind_slow_vanguards(int arrivals_a_second) {
    bool saturated = false;
    const Time slow_from = now_ + 1min;
    for (; now_ < slow_from + 5s; now_ += Duration(1s) / arrivals_a_second) {
      capacity_.arrived(now_);
      capacity_.used(now_, now_ < slow_from ? 10 : 100, Capacity::Backlog::kCleared);
      capacity_.reached_guard(now_, 50ms);
      capacity_.reached_vanguard(now_, now_ < slow_from ? 50ms : 2s);
      capacity_.review(now_);
      saturated = saturated || capacity_.saturated(now_);
    }
    return saturated;
  }

  Time now_ = Time() + 1h;
  Capacity capacity_;
  std::size_t running_ = capacity_.limit();
};

// A modem drops what its queue cannot hold, so the delay is the same under any load that fills it.
TEST_F(CapacityTest, AThinLinesFullQueueIsNotTakenForOtherPeoplesDelay) {
  const auto line = [](std::size_t running) { return running > 12 ? 600ms : 50ms; };
  flood(3s, line);
  EXPECT_LE(flood(60s, line), 42U);
}

TEST_F(CapacityTest, ADelayThatOutlastsTheLeastLoadIsExcused) {
  flood(10s, [](std::size_t /*running*/) { return 600ms; });
  EXPECT_GE(capacity_.limit(), 128U);
}

TEST_F(CapacityTest, ALoadThatAnyVanguardCarriesIsNotWhyTheyAreSlow) {
  EXPECT_FALSE(is_saturated_behind_slow_vanguards(50));
}

}  // namespace
}  // namespace lh
