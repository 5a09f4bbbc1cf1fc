#include "link/lag.h"

#include <gtest/gtest.h>

namespace lh {
namespace {

constexpr Time kNow{1h};

TEST(Lag, IsOnlyWhatEveryRecentLinkShows) {
  Lag lag;
  for (const Duration excess : {900ms, 300ms, 700ms}) {
    lag.record(excess, kNow);
    EXPECT_EQ(lag.at(kNow), 0s);
  }
  lag.record(500ms, kNow);
  EXPECT_EQ(lag.at(kNow), 300ms);
  EXPECT_EQ(lag.at(kNow + 11s), 0s);
  lag.record(1ms, kNow);
  EXPECT_EQ(lag.at(kNow), 1ms);
}

TEST(Lag, PingsSeldomEvenIfTheLastPongWasLate) {
  const auto pings_in_ten_seconds = [](Duration excess) {
    Lag lag;
    lag.record(excess, kNow);
    int pings = 0;
    for (Time now = kNow; now < kNow + 10s; now += 1ms) pings += lag.draws(now) ? 1 : 0;
    return pings;
  };
  EXPECT_EQ(pings_in_ten_seconds(1ms), 13);
  EXPECT_EQ(pings_in_ten_seconds(200ms), 13);
}

TEST(Lag, ACalmRelayThatIsSeldomAskedPingsForEveryEighth) {
  Lag lag;
  int pings = 0;
  for (Time now = kNow; now < kNow + 80s; now += 1s) pings += lag.draws(now) ? 1 : 0;
  EXPECT_EQ(pings, 10);
}

}  // namespace
}  // namespace lh
