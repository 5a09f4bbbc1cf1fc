// LH_SCHEDULES sets how many random schedules run, LH_FIRST_SEED where they start, and LH_THREADS
// how many run at once. LH_RULES_OFF=1 also runs them with each rule switched off.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "schedule.h"

namespace lh {
namespace {

std::uint64_t setting(const char* name, std::uint64_t usual) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing sets one.
  return text != nullptr ? std::stoull(text) : usual;
}

struct Totals {
  std::size_t schedules = 0;
  std::size_t acknowledgements = 0;
  std::size_t fetches = 0;
  std::size_t recovered = 0;
  // By seed.
  std::map<std::uint64_t, std::string> broken;
};

Totals run_schedules(Rule off) {
  Totals totals{setting("LH_SCHEDULES", 100)};
  std::atomic<std::uint64_t> next = setting("LH_FIRST_SEED", 0);
  const std::uint64_t end = next + totals.schedules;
  std::mutex mutex;
  const auto work = [&] {
    for (std::uint64_t seed = next++; seed < end; seed = next++) {
      Schedule schedule(seed, off);
      schedule.run();
      const std::scoped_lock lock(mutex);
      totals.acknowledgements += schedule.world().acknowledgements;
      totals.fetches += schedule.world().fetches;
      totals.recovered += schedule.recovered() ? 1 : 0;
      if (!schedule.world().broken.empty()) totals.broken[seed] = schedule.world().broken;
    }
  };
  std::vector<std::jthread> threads(setting("LH_THREADS", 2));
  for (std::jthread& thread : threads) thread = std::jthread(work);
  threads.clear();
  fmt::print(
      "rule off {}: {} of {} schedules broke a promise; {} acknowledgements, {} fetches, {} "
      "recoveries\n",
      static_cast<int>(off), totals.broken.size(), totals.schedules, totals.acknowledgements,
      totals.fetches, totals.recovered);
  return totals;
}

TEST(Simulation, KeepsThePromises) {
  const Totals totals = run_schedules(Rule::kNoneOff);
  for (const auto& [seed, what] : totals.broken) ADD_FAILURE() << "seed " << seed << ": " << what;
  // Promises are easily kept by a directory that does nothing.
  EXPECT_GT(totals.acknowledgements, totals.schedules);
  EXPECT_GT(totals.fetches, totals.schedules);
  EXPECT_GT(totals.recovered, totals.schedules / 4);
}

// This takes thousands of schedules. In races_test.cpp each rule has one that is written out.
TEST(Simulation, NoticesEachRuleSwitchedOff) {
  if (setting("LH_RULES_OFF", 0) == 0) {
    GTEST_SKIP() << "takes minutes: set LH_RULES_OFF=1 and LH_SCHEDULES=3000";
  }
  for (const Rule rule : {Rule::kCatchUpAfterRestart, Rule::kCatchUpSpreadsRoster,
                          Rule::kFetchMatchesGeneration, Rule::kWideOutageNeedsDisks}) {
    EXPECT_FALSE(run_schedules(rule).broken.empty());
  }
}

}  // namespace
}  // namespace lh
