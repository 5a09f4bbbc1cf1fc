#include "circuit/stem_pool.h"

#include <gtest/gtest.h>

#include "runtime/system_loop.h"
#include "support/loopback.h"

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
  SystemLoop loop;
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

}  // namespace
}  // namespace lh
