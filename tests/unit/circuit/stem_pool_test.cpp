#include "circuit/stem_pool.h"

#include <gtest/gtest.h>

#include "support/loopback.h"

namespace lh {
namespace {

TEST(StemPool, RestsWhileNothingCanBeBuiltHoweverHighTheDemand) {
  Loop loop;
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

}  // namespace
}  // namespace lh
