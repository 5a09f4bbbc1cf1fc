// LH_SCHEDULES sets how many random schedules run, LH_FIRST_SEED where they start, and LH_THREADS
// how many run at once.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "schedule.h"
#include "story.h"
#include "support/setting.h"

namespace lh {
namespace {

struct Totals {
  std::size_t schedules = 0;
  World::Counts counts;
  std::size_t with_liars = 0;
  std::size_t with_copies = 0;
  std::size_t owed = 0;
  std::size_t owed_with_seats_dead = 0;
  std::size_t stuck = 0;
  // By seed.
  std::map<std::uint64_t, std::string> broken;

  void add(std::uint64_t seed, Schedule& schedule) {
    const World& world = schedule.world();
    counts.acknowledgements += world.counts.acknowledgements;
    counts.fetches += world.counts.fetches;
    counts.replacements += world.counts.replacements;
    counts.recoveries += world.counts.recoveries;
    with_liars += world.liars.empty() ? 0 : 1;
    with_copies += world.copied.empty() ? 0 : 1;
    stuck += schedule.stuck() ? 1 : 0;
    owed += schedule.owed() ? 1 : 0;
    owed_with_seats_dead += schedule.owed_with_seats_dead() ? 1 : 0;
    if (!world.broken.empty()) broken[seed] = world.broken;
  }
};

Totals run_schedules(const Schedule::Shape& shape, std::size_t usual_count) {
  Totals totals{setting("LH_SCHEDULES", usual_count)};
  std::atomic<std::uint64_t> next = setting("LH_FIRST_SEED", 0);
  const std::uint64_t end = next + totals.schedules;
  std::mutex mutex;
  const auto work = [&] {
    for (std::uint64_t seed = next++; seed < end; seed = next++) {
      Schedule schedule(seed, shape);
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
      "{} seats, k of {}: {} of {} schedules broke a promise; {} had liars, {} copies; "
      "{} acknowledgements, {} fetches, {} replacements, {} recovery entries; "
      "{} ended with a fetch owed, {} with seats dead; {} waited for the next ring\n",
      shape.seats, shape.k, totals.broken.size(), totals.schedules, totals.with_liars,
      totals.with_copies, counts.acknowledgements, counts.fetches, counts.replacements,
      counts.recoveries, totals.owed, totals.owed_with_seats_dead, totals.stuck);
  return totals;
}

void expect_promises_kept(const Totals& totals) {
  for (const auto& [seed, what] : totals.broken) ADD_FAILURE() << "seed " << seed << ": " << what;
  // Promises are easily kept by a directory that does nothing.
  EXPECT_GT(totals.counts.acknowledgements, totals.schedules);
  EXPECT_GT(totals.counts.fetches, totals.schedules);
  EXPECT_GT(totals.counts.replacements, totals.schedules / 2);
  EXPECT_GT(totals.owed_with_seats_dead, totals.schedules / 8);
}

TEST(Simulation, KeepsThePromises) {
  const Totals totals = run_schedules({}, 200);
  expect_promises_kept(totals);
  EXPECT_GT(totals.owed_with_seats_dead, totals.schedules / 4);
  EXPECT_GT(totals.with_liars, totals.schedules / 8);
  EXPECT_GT(totals.with_copies, totals.schedules / 16);
  EXPECT_GT(totals.counts.recoveries, totals.schedules / 16);
}

TEST(Simulation, KeepsThemOnceHostsSkipCounts) {
  expect_promises_kept(run_schedules({.fixes2 = true}, 100));
}

TEST(Simulation, KeepsThemOnALargeRing) { expect_promises_kept(run_schedules({3, 9}, 50)); }

// Races are likelier there.
TEST(Simulation, KeepsThemWithAKOfTwo) { expect_promises_kept(run_schedules({2, 4}, 100)); }

TEST(Simulation, KeepsThemOnRingsThatLackFamilies) {
  for (const Schedule::Shape shape : {Schedule::Shape{3, 5}, {3, 6}, {4, 9}})
    expect_promises_kept(run_schedules(shape, 45));
}

TEST(Simulation, KeepsThemOnARingOfAnEarlierRelease) {
  expect_promises_kept(run_schedules({3, 5, true}, 45));
}

// Or a seat would be left unsure by the simulated authority's fault, as once with seed 2,173,188.
TEST(Simulation, ListsARestartThoughAReplacementIsRefused) {
  Story story;
  story.acceptable = [](const Roster&) { return false; };
  story.kill(story.a);
  story.run_signed(70s);
  const auto copy = story.copy(story.b);
  story.crash(story.b);
  story.settle();
  EXPECT_EQ(story.holder(story.b), copy);
  EXPECT_TRUE(story.sure(copy, story.period()));
  EXPECT_EQ(story.counts.replacements, 0U);
}

// scripts/plant shows the same for each rule, by building the directory without it.
TEST(Simulation, NoticesOneBadSeatTooMany) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Schedule schedule(seed, {.k = 2, .seats = 4, .most_bad = 2});
    schedule.run();
    if (schedule.world().broken.starts_with("a fetch")) return;
  }
  FAIL();
}

}  // namespace
}  // namespace lh
