#include "circuit/stem_pool.h"

#include <gtest/gtest.h>

#include "support/cut_off_loop.h"
#include "support/loopback.h"
#include "support/stepped_loop.h"
#include "system/system_loop.h"

namespace lh {
namespace {

TEST(StemPool, RestsWhileNothingCanBeBuiltHoweverHighTheDemand) {
  SystemLoop loop;
  Links links(loop, {});
  Workers workers(loop, 0);
  CircuitContext context{loop, links, workers};
  Random random(1);
  int builds = 0;
  StemPool pool(context, random, 3,
                {.build =
                     [&] {
                       ++builds;
                       return Stem{Circuit::failed(context)};
                     },
                 .is_sound = [](const Circuit& /*circuit*/) { return true; }});
  for (int i = 0; i < 200; ++i) pool.take();
  builds = 0;
  run_for(loop, 1s);
  EXPECT_GT(builds, 0);
  EXPECT_LT(builds, 200);
  EXPECT_FALSE(pool.works());
}

TEST(StemPool, BuildsInBatchesOnlyUnderSteadyDemand) {
  SteppedLoop loop;
  Links links(loop, {});
  Workers workers(loop, 0);
  CircuitContext context{loop, links, workers};
  Random random(1);
  const ListeningNode guard(loop);
  std::vector<Circuit*> started;
  StemPool pool(context, random, 3,
                {.build =
                     [&] {
                       Stem stem{std::make_unique<Circuit>(context, guard.peer)};
                       started.push_back(stem.circuit.get());
                       return stem;
                     },
                 .is_sound = [](const Circuit& /*circuit*/) { return true; }});
  context.pace.record(0, 1ms);
  context.pace.record(1, 2ms);
  const auto finish_builds = [&] {
    run_for(loop, 5ms);
    loop.run_ready();
    const auto batch = std::exchange(started, {});
    for (Circuit* circuit : batch) circuit->on_reply({});
    return batch.size();
  };
  const auto use_one = [&] {
    pool.take(random.draw<NodeId>());
    return finish_builds();
  };
  pool.review();
  EXPECT_EQ(finish_builds(), 3U);
  EXPECT_EQ(use_one(), 1U);

  int batches = 0;
  for (int i = 0; i < 100; ++i) {
    batches += use_one() > 0 ? 1 : 0;
    ASSERT_GE(pool.ready(), 3U);
  }
  EXPECT_LT(batches, 35);
  EXPECT_LT(pool.ready(), 32U);
}

// How many stems a pool starts once they are slow to build, after a burst with that round trip.
std::size_t started_after_burst(Duration round_trip) {
  CutOffLoop loop;
  Links links(loop, {});
  Workers workers(loop, 0);
  CircuitContext context{loop, links, workers};
  Random random(1);
  const Peer guard{random.draw<NodeId>(), {Endpoint{.port = 1}}};
  std::size_t started = 0;
  StemPool pool(context, random, 3,
                {.build =
                     [&] {
                       ++started;
                       return Stem{std::make_unique<Circuit>(context, guard)};
                     },
                 .is_sound = [](const Circuit& /*circuit*/) { return true; }});
  context.pace.record(0, round_trip);
  context.pace.record(1, round_trip);
  for (int i = 0; i < 200; ++i) pool.take();
  for (int i = 0; i < 100; ++i) context.pace.record(0, 2s);
  started = 0;
  loop.advance(100ms);
  return started;
}

TEST(StemPool, DoesNotGrowWithTheQueueThatItsOwnStemsStandIn) {
  const std::size_t far_away = started_after_burst(2s);
  EXPECT_GT(far_away, 200U);
  EXPECT_LT(started_after_burst(1ms), far_away / 5);
}

}  // namespace
}  // namespace lh
