#include <gtest/gtest-spi.h>

#include "world.h"

namespace lh::sim {
namespace {

// A known issue: the promise is expected to fail.
TEST(SlowReader, CanLoseTheTailOfALongAnswerThatAResetFollows) {
  World world;
  Talk& talk = world.open(true);
  talk.visitor.read_only(0);
  talk.backend.write(2'000'000);
  world.clock.advance(1s);
  talk.backend.crash();
  for (int second = 0; second < 500; ++second) {
    talk.visitor.read_only(5000);
    world.clock.advance(1s);
  }
  EXPECT_TRUE(talk.visitor.saw_reset);
  const std::size_t received = talk.visitor.received;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(received, 2'000'000U), "received");
}

}  // namespace
}  // namespace lh::sim
