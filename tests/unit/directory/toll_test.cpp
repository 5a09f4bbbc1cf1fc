#include "directory/toll.h"

#include <gtest/gtest.h>

#include "directory/descriptor.h"
#include "dirstore/server.h"

namespace lh {
namespace {

using enum TollStage;

constexpr std::uint64_t kLimit = DirectoryServer::kDefaultStorage;
constexpr double kHoursForTry = 0.121e-3 / 3600;

// Of the cheapest junk that fills a store, or that makes a small descriptor's toll pass `most`.
double core_hours(TollStage stage, puzzle::Effort most = puzzle::kMaxEffort) {
  double tries = 0;
  for (std::uint64_t used = 0; used + kSmallDescriptor <= kLimit &&
                               toll_for(stage, kSmallDescriptor, used, kLimit) <= most;) {
    const auto price = [&](std::size_t size) {
      return static_cast<double>(1U << toll_for(stage, size, used, kLimit));
    };
    const bool large =
        used + kLargeDescriptor <= kLimit &&
        price(kLargeDescriptor) / kLargeDescriptor < price(kSmallDescriptor) / kSmallDescriptor;
    const std::size_t size = large ? kLargeDescriptor : kSmallDescriptor;
    tries += price(size);
    used += size;
  }
  return tries * kHoursForTry;
}

TEST(Toll, FillingAStoreIsDearerAtEachStage) {
  EXPECT_NEAR(core_hours(kBeforeSteady), 18, 0.5);
  EXPECT_GT(core_hours(kSteadyStarted), 60);
  EXPECT_GT(core_hours(kSteadyRequired), 1800);
}

TEST(Toll, OutrunningALargeHostCostsNoLessThanFillingDid) {
  EXPECT_GT(core_hours(kSteadyRequired, 13), core_hours(kBeforeSteady));
}

TEST(Toll, IsFreeAtFirstAndNeverFallsOrPassesWhatHostsPay) {
  for (const std::size_t size : {kSmallDescriptor, kLargeDescriptor}) {
    EXPECT_EQ(toll_for(kSteadyRequired, size, kLimit / 16, kLimit), 0);
    for (std::uint64_t used = 0; used < kLimit; used += kLimit / 1000) {
      const auto toll = [&](TollStage stage) { return toll_for(stage, size, used, kLimit); };
      EXPECT_LE(toll(kBeforeSteady), toll(kSteadyStarted));
      EXPECT_LE(toll(kSteadyStarted), std::min(toll(kSteadyRequired), kLegacyToll));
      EXPECT_LE(toll(kSteadyRequired), highest_toll(kSteadyRequired));
    }
  }
  EXPECT_LE(highest_toll(kSteadyRequired), puzzle::kMaxEffort);
}

}  // namespace
}  // namespace lh
