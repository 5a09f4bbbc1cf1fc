#include <gtest/gtest-spi.h>

#include "world.h"

namespace lh::sim {
namespace {

// The visitor asks about its first bytes, and then writes 20 kB/s.
struct OpenQuestion : testing::Test {
  void ask(std::size_t size) {
    talk.backend.lags = [this] { return read < talk.backend.received; };
    talk.backend.unread = [this] { return Unread{talk.backend.received - read, true}; };
    talk.visitor.write(size);
    talk.visitor.ask();
    world.clock.advance(1s);
  }
  void step() {
    talk.visitor.write(2000);
    world.clock.advance(100ms);
  }

  std::size_t read = 0;
  World world;
  Talk& talk = world.open(true);
};

TEST_F(OpenQuestion, HardlyDelaysABackendThatReadsOnlyWholeRecords) {
  ask(1);
  for (int steps = 0; steps < 500; ++steps) {
    step();
    read = talk.backend.received / 4096 * 4096;
    ASSERT_LT(talk.visitor.written - read, 70'000U);
  }
}

TEST_F(OpenQuestion, HoldsBackLaterBytesForAsLongAsTheBackendCatchesUp) {
  ask(200'000);
  for (int steps = 0; steps < 220; ++steps) {
    step();
    read = std::min(read + 1000, talk.backend.received);
  }
  EXPECT_GE(talk.visitor.confirmed.read, 200'000U);
}

// A known issue: the promise is expected to fail.
TEST_F(OpenQuestion, CanStayOpenBehindAWriterIfTheBackendReadsSeldom) {
  ask(100'000);
  for (int steps = 1; steps <= 3000; ++steps) {
    step();
    if (steps % 600 == 0) read = talk.backend.received - 1;
  }
  ASSERT_GT(read, 100'000U);
  const std::size_t confirmed = talk.visitor.confirmed.read;
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(confirmed, 100'000U), "confirmed");
}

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
