#include "unit/authority/simulation.h"

#include <gtest/gtest.h>

#include <cstdlib>

namespace lh {
namespace {

std::uint64_t from_environment(const char* name, std::uint64_t otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::strtoull(text, nullptr, 10) : otherwise;
}

TEST(Simulation, TheRosterNeverForksAndGoesOn) {
  const std::uint64_t first = from_environment("LH_FIRST_SEED", 0);
  const std::uint64_t schedules = from_environment("LH_SCHEDULES", 80);
  Outcome total;
  for (std::uint64_t seed = first; seed < first + schedules; ++seed) {
    const Outcome outcome = simulate(seed);
    EXPECT_EQ(outcome.failure, "") << "seed " << seed;
    total.heights += outcome.heights;
    total.late_votes += outcome.late_votes;
    total.votes_after_wipe += outcome.votes_after_wipe;
  }
  std::cout << schedules << " schedules, " << total.heights << " entries, " << total.late_votes
            << " votes after round 0, " << total.votes_after_wipe << " votes after a wipe\n";
  EXPECT_GT(total.late_votes, 0);
}

TEST(Simulation, ASeedGivesOneSchedule) {
  const Outcome first = simulate(7);
  const Outcome again = simulate(7);
  EXPECT_EQ(std::tie(first.heights, first.late_votes), std::tie(again.heights, again.late_votes));
}

class PlantedBug : public testing::TestWithParam<Planted> {};

TEST_P(PlantedBug, IsCaughtAsAFork) {
  std::uint64_t seed = 0;
  while (seed < 1000 && !simulate(seed, GetParam()).failure.starts_with("two entries")) ++seed;
  std::cout << "caught by seed " << seed << "\n";
  EXPECT_LT(seed, 1000);
}

INSTANTIATE_TEST_SUITE_P(Simulation, PlantedBug,
                         testing::Values(Planted::kLockNotStored, Planted::kEmptyDiskTrusted,
                                         Planted::kTooManyLiars));

}  // namespace
}  // namespace lh
