#include "relay/quota.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <numeric>

#include "base/error.h"
#include "support/manual_scheduler.h"
#include "support/temp_folder.h"

namespace lh {
namespace {

class QuotaTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kMost = 600'000'000'000;
  static constexpr Duration kStep = 2h;
  static constexpr std::size_t kStepsInMonth = 31 * 24h / kStep;

  void restart() {
    quota_.reset();
    traffic_ = {};
    quota_.emplace(scheduler_, traffic_, kMost, folder_ / "traffic");
  }
  // The bytes carried in each step of 70 days, by a relay that is restarted every week.
  std::vector<std::uint64_t> carried(std::uint64_t received_for_each_sent) {
    std::vector<std::uint64_t> steps;
    while (steps.size() < 70 * 24h / kStep) {
      if (steps.size() % (7 * 24h / kStep) == 0) restart();
      const std::uint64_t sent = quota_->spent() ? 0 : rate_within(kMost) * (kStep / 1s);
      traffic_.sent += sent;
      traffic_.received += sent * received_for_each_sent;
      steps.push_back(sent * (1 + received_for_each_sent));
      scheduler_.stall(kStep);
      scheduler_.advance(0s);
    }
    return steps;
  }

  ManualScheduler scheduler_;
  const TempFolder folder_;
  Links::Traffic traffic_;
  std::optional<Quota> quota_;
};

TEST_F(QuotaTest, ARelayThatReceivesAsMuchAsItSendsNeverStops) {
  EXPECT_EQ(std::ranges::count(carried(1), 0), 0);
}

TEST_F(QuotaTest, OneThatIsSentFarMoreKeepsToItInAnyMonthAndComesBack) {
  const std::vector<std::uint64_t> steps = carried(7);
  for (std::size_t first = 0; first + kStepsInMonth <= steps.size(); ++first) {
    const auto month = std::span(steps).subspan(first, kStepsInMonth);
    const std::uint64_t sum = std::reduce(month.begin(), month.end());
    ASSERT_LT(sum * 6 / 5, kMost);
    ASSERT_GT(sum, kMost / 2);
  }
}

TEST_F(QuotaTest, AStrangerKeepsARelayAwayOnlyOnTheDaysOnWhichItSends) {
  restart();
  for (int day = 0; day < 70; ++day) {
    ASSERT_FALSE(quota_->spent()) << day;
    const std::uint64_t before = traffic_.received;
    while (!quota_->spent()) {
      traffic_.received += kMost / 1000;
      scheduler_.advance(1s);
    }
    ASSERT_GT(traffic_.received - before, kMost / 200) << day;
    ASSERT_LT(quota_->used(), kMost);
    restart();
    ASSERT_TRUE(quota_->spent());
    scheduler_.stall(24h);
    scheduler_.advance(0s);
  }
}

// A known issue: the promise is expected to fail.
TEST_F(QuotaTest, AStrangerCanTakeARelayAwayForTheRestOfTheDay) {
  restart();
  traffic_.received = kMost * 6 / 10;
  scheduler_.advance(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(quota_->spent()), "spent");
}

TEST_F(QuotaTest, ConnectionsCountThoughTheyCarryNothing) {
  restart();
  traffic_.connections = kMost / 1500;
  scheduler_.advance(1s);
  EXPECT_TRUE(quota_->spent());
}

TEST_F(QuotaTest, ANewLimitHoldsAtOnceAndKeepsTheCount) {
  restart();
  traffic_.received = kMost / 2;
  quota_->set_most(kMost / 2);
  EXPECT_TRUE(quota_->spent());
  quota_->set_most(kMost);
  EXPECT_FALSE(quota_->spent());
  EXPECT_EQ(quota_->used(), kMost * 6 / 10);
}

TEST_F(QuotaTest, OneThatIsSetAfterMonthsDoesNotChargeThemToToday) {
  traffic_.sent = 5 * kMost;
  EXPECT_EQ(quota_.emplace(scheduler_, traffic_, kMost, folder_ / "traffic").used(), 0);
}

TEST_F(QuotaTest, AClockThatJumpsAheadWipesNothing) {
  restart();
  traffic_.received = kMost;
  scheduler_.advance(1s);
  scheduler_.wall_at_start += 365 * 24h;
  scheduler_.advance(1s);
  EXPECT_TRUE(quota_->spent());
}

TEST_F(QuotaTest, WhatWasCountedUnderALaterDateLastsAMonthAndNoLonger) {
  restart();
  traffic_.received = kMost;
  scheduler_.advance(1s);
  scheduler_.wall_at_start -= 365 * 24h;
  restart();
  scheduler_.stall(31 * 24h);
  scheduler_.advance(0s);
  EXPECT_TRUE(quota_->spent());
  scheduler_.stall(25h);
  scheduler_.advance(0s);
  EXPECT_FALSE(quota_->spent());
}

TEST_F(QuotaTest, AStartWithTheClockAheadWipesNothingOnceTheNetworkTellsTheDate) {
  restart();
  traffic_.received = kMost / 2;
  scheduler_.advance(1s);
  const WallTime date = scheduler_.wall();
  scheduler_.wall_at_start += 365 * 24h;
  restart();
  traffic_.received = kMost / 2;
  scheduler_.advance(1s);
  quota_->correct_date(date);
  scheduler_.advance(1s);
  EXPECT_TRUE(quota_->spent());
  scheduler_.wall_at_start -= 365 * 24h;
  restart();
  EXPECT_EQ(quota_->used(), kMost * 6 / 5);
}

TEST_F(QuotaTest, NorDoesAStartThatEndsBeforeTheNetworkHasToldIt) {
  restart();
  traffic_.received = kMost / 2;
  scheduler_.advance(1s);
  scheduler_.wall_at_start += 365 * 24h;
  restart();
  traffic_.received = 500;
  scheduler_.wall_at_start -= 365 * 24h;
  restart();
  quota_->correct_date(scheduler_.wall());
  EXPECT_EQ(quota_->used(), kMost * 3 / 5 + 600);
}

TEST_F(QuotaTest, DaysThatWereCountedUnderAFalseDateKeepTheirAges) {
  scheduler_.wall_at_start += 365 * 24h;
  carried(1);
  const std::uint64_t used = quota_->used();
  quota_->correct_date(scheduler_.wall() - 365 * 24h);
  scheduler_.advance(1s);
  EXPECT_EQ(quota_->used(), used);
  EXPECT_FALSE(quota_->spent());
}

TEST_F(QuotaTest, AStartWithTheClockFarBehindWipesNothingOnceTheNetworkTellsTheDate) {
  const WallTime date = scheduler_.wall();
  scheduler_.wall_at_start -= 60 * 24h;
  restart();
  traffic_.received = kMost / 4;
  scheduler_.advance(1s);
  quota_->correct_date(date);
  traffic_.received = kMost / 2;
  scheduler_.advance(1s);
  const std::uint64_t used = quota_->used();
  ASSERT_GT(used, 0U);
  scheduler_.wall_at_start += 60 * 24h;
  restart();
  quota_->correct_date(scheduler_.wall());
  EXPECT_EQ(quota_->used(), used);
  scheduler_.stall(33 * 24h);
  EXPECT_EQ(quota_->used(), 0U);
}

TEST_F(QuotaTest, AMonthThatTheNetworkConfirmsHasPassed) {
  restart();
  traffic_.received = kMost;
  scheduler_.advance(1s);
  scheduler_.wall_at_start += 33 * 24h;
  restart();
  quota_->correct_date(scheduler_.wall());
  EXPECT_EQ(quota_->used(), 0);
}

TEST_F(QuotaTest, TheFirstFormatIsReadAndACountThatIsCutAnywhereIsRefused) {
  const Path file = folder_ / "traffic";
  replace_file(file, bytes_of("traffic 1\n40000 1000\n40001 2000\n"));
  restart();
  traffic_.received = 500;
  restart();
  EXPECT_EQ(quota_->used(), 3600);
  const Bytes whole = read_file(file).value();
  for (std::size_t size = 0; size < whole.size(); ++size) {
    replace_file(file, ByteSpan(whole).first(size));
    EXPECT_THROW(restart(), Error) << size;
  }
  replace_file(file, bytes_of("traffic 1\n40000 10"));
  EXPECT_THROW(restart(), Error);
}

TEST_F(QuotaTest, ADamagedCountIsRefused) {
  replace_file(folder_ / "traffic", bytes_of("traffic 1\n20000 lots\n"));
  EXPECT_THROW(restart(), Error);
}

}  // namespace
}  // namespace lh
