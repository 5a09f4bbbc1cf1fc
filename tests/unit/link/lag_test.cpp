#include "link/lag.h"

#include <gtest/gtest.h>

namespace lh {
namespace {

constexpr Time kNow{1h};

void answer(Lag& lag, Duration excess, Time now = kNow) {
  lag.expect(now - excess);
  lag.record(now - excess, now);
}

TEST(Lag, IsOnlyWhatEveryRecentLinkShows) {
  Lag lag;
  for (const Duration excess : {900ms, 300ms, 700ms}) {
    answer(lag, excess);
    EXPECT_EQ(lag.at(kNow), 0s);
  }
  answer(lag, 500ms);
  EXPECT_EQ(lag.at(kNow), 300ms);
  EXPECT_EQ(lag.at(kNow + 11s), 0s);
  answer(lag, 1ms);
  EXPECT_EQ(lag.at(kNow), 1ms);
}

TEST(Lag, MostLinksCanShowAQueueThatIsNotThisNodesOwn) {
  Lag lag;
  for (const Duration excess : {900ms, 0ms, 700ms, 0ms, 300ms}) {
    answer(lag, excess);
    EXPECT_EQ(lag.on_most_links(kNow), 0s);
  }
  answer(lag, 500ms);
  EXPECT_EQ(lag.at(kNow), 0s);
  EXPECT_EQ(lag.on_most_links(kNow), 300ms);
  EXPECT_EQ(lag.on_most_links(kNow + 11s), 0s);
}

TEST(Lag, DeadNeighboursAreNoQueueOnMostLinks) {
  Lag lag;
  for (int i = 0; i < 6; ++i) lag.expect(kNow + i * 100ms);
  EXPECT_EQ(lag.on_most_links(kNow + 2s), 0s);
}

TEST(Lag, PongsThatAreStillToComeRaiseItAndNeverLowerIt) {
  Lag lag;
  for (const Duration asked : {0ms, 100ms, 200ms, 300ms}) lag.expect(kNow + asked);
  EXPECT_EQ(lag.at(kNow + 2s), 1700ms);
  lag.expect(kNow + 2s);
  EXPECT_EQ(lag.at(kNow + 2s), 1700ms);
  lag.record(kNow + 2s, kNow + 2s);
  EXPECT_EQ(lag.at(kNow + 3s), 0s);
}

TEST(Lag, ALatePongBringsThreeQuickPingsAndNoMore) {
  const auto pings_in_ten_seconds = [](Duration excess) {
    Lag lag;
    int pings = 0;
    for (Time now = kNow; now < kNow + 10s; now += 1ms) {
      if (!lag.draws(now)) continue;
      ++pings;
      answer(lag, excess, now);
      EXPECT_EQ(lag.at(now), pings < 4 ? 0s : excess);
    }
    return pings;
  };
  EXPECT_EQ(pings_in_ten_seconds(1ms), 13);
  EXPECT_EQ(pings_in_ten_seconds(200ms), 15);
  EXPECT_EQ(pings_in_ten_seconds(1s), 8);
}

TEST(Lag, ACalmRelayThatIsSeldomAskedPingsForEveryEighth) {
  Lag lag;
  int pings = 0;
  for (Time now = kNow; now < kNow + 80s; now += 1s) pings += lag.draws(now) ? 1 : 0;
  EXPECT_EQ(pings, 10);
}

}  // namespace
}  // namespace lh
