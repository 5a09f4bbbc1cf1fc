// LH_SCHEDULES sets how many random schedules run, LH_FIRST_SEED where they start, and LH_THREADS
// how many run at once.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "schedule.h"
#include "support/setting.h"

namespace lh {
namespace {

struct Totals {
  std::size_t schedules = 0;
  World::Counts counts;
  std::size_t owed = 0;
  std::size_t owed_with_seats_dead = 0;
  std::size_t held_up = 0;
  std::size_t emptied = 0;
  // By seed.
  std::map<std::uint64_t, std::string> broken;

  void add(std::uint64_t seed, Schedule& schedule) {
    const World& world = schedule.world();
    counts.acknowledgements += world.counts.acknowledgements;
    counts.fetches += world.counts.fetches;
    counts.marks += world.counts.marks;
    counts.takeovers += world.counts.takeovers;
    counts.successions += world.counts.successions;
    held_up += schedule.held_up() ? 1 : 0;
    emptied += schedule.emptied() ? 1 : 0;
    owed += schedule.owed() ? 1 : 0;
    owed_with_seats_dead += schedule.owed_with_seats_dead() ? 1 : 0;
    if (!world.broken.empty()) broken[seed] = world.broken;
  }
};

Totals run_schedules(bool stopping) {
  Totals totals{setting("LH_SCHEDULES", 100)};
  std::atomic<std::uint64_t> next = setting("LH_FIRST_SEED", 0);
  const std::uint64_t end = next + totals.schedules;
  std::mutex mutex;
  const auto work = [&] {
    for (std::uint64_t seed = next++; seed < end; seed = next++) {
      Schedule schedule(seed, stopping);
      schedule.run();
      const std::scoped_lock lock(mutex);
      totals.add(seed, schedule);
    }
  };
  std::vector<std::jthread> threads(setting("LH_THREADS", 2));
  for (std::jthread& thread : threads) thread = std::jthread(work);
  threads.clear();
  const World::Counts& counts = totals.counts;
  fmt::print(
      "{} of {} schedules broke a promise; {} acknowledgements, {} fetches, {} marks, {} "
      "takeovers; "
      "{} ended with a fetch owed, {} with seats dead; "
      "{} waited for the next ring with fewer than k seats proven, {} with every complete disk "
      "emptied\n",
      totals.broken.size(), totals.schedules, counts.acknowledgements, counts.fetches, counts.marks,
      counts.takeovers, totals.owed, totals.owed_with_seats_dead, totals.held_up, totals.emptied);
  return totals;
}

TEST(Simulation, KeepsThePromises) {
  const Totals totals = run_schedules(false);
  for (const auto& [seed, what] : totals.broken) ADD_FAILURE() << "seed " << seed << ": " << what;
  // Promises are easily kept by a directory that does nothing.
  EXPECT_GT(totals.counts.acknowledgements, totals.schedules);
  EXPECT_GT(totals.counts.fetches, totals.schedules);
  EXPECT_GT(totals.counts.marks, totals.schedules);
  EXPECT_GT(totals.owed_with_seats_dead, totals.schedules / 8);
}

TEST(Simulation, KeepsThePromisesAsRelaysStopAndMove) {
  const Totals totals = run_schedules(true);
  for (const auto& [seed, what] : totals.broken) ADD_FAILURE() << "seed " << seed << ": " << what;
  EXPECT_GT(totals.counts.acknowledgements, totals.schedules);
  EXPECT_GT(totals.counts.successions, totals.schedules);
}

// scripts/plant shows the same for each rule, by building the directory without it.
TEST(Simulation, NoticesSeatsThatCallThemselvesSureTooSoon) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Schedule schedule(seed);
    schedule.world().tamper = [](World::Node, wire::DirectoryReply& reply) {
      if (auto* shown = std::get_if<wire::Shown>(&reply)) shown->standing.sure = true;
    };
    schedule.run();
    if (schedule.world().broken.starts_with("a fetch")) return;
  }
  FAIL();
}

}  // namespace
}  // namespace lh
