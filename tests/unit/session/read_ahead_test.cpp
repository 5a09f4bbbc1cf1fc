// A backend writes to a line of 18 kB/s, which takes a minute for the first flight.
#include <gmock/gmock.h>

#include "world.h"

namespace lh::sim {
namespace {

struct SlowLine : testing::Test {
  // The whole of it has been read, and the end too, while much has yet to leave.
  void answer_and(const Task& end) {
    talk.backend.write(kAnswer);
    end();
    world.clock.advance(40s);
    ASSERT_EQ(talk.backend.taken, kAnswer);
    ASSERT_LT(world.circuit->sent_by(1) * wire::kRecordSize, kAnswer - 100'000);
  }
  void TearDown() override { EXPECT_THAT(world.faults, testing::IsEmpty()); }

  static constexpr std::size_t kAnswer = 1'400'000;
  World world{{.cell_time = 50ms}, 1, 16 * kMiB};
  Talk& talk = world.open();
};

TEST_F(SlowLine, EachStreamIsReadSteadily) {
  Talk& other = world.open();
  talk.backend.write(kEndless);
  other.backend.write(kEndless);
  world.clock.advance(2s);
  for (int span = 0; span < 30; ++span) {
    const std::array before{talk.backend.taken, other.backend.taken};
    world.clock.advance(20s);
    EXPECT_GT(talk.backend.taken - before[0], 100'000U) << span;
    EXPECT_GT(other.backend.taken - before[1], 100'000U) << span;
    EXPECT_LT(world.host_budget.held(), kBaseWindow);
  }
  EXPECT_LT(world.host_budget.held(), 150'000U);
}

// As a player does, once it has filled its buffer.
TEST(FastLine, AReaderThatSlowsDownKeepsItsWriterGoing) {
  for (const bool uploads : {false, true}) {
    World world;
    Talk& talk = world.open();
    App& writer = uploads ? talk.visitor : talk.backend;
    App& reader = *writer.peer;
    writer.write(kEndless);
    while (reader.received < 60 * kMiB) world.clock.advance(10ms);
    reader.read_only(0);
    world.clock.advance(2s);
    const std::size_t held = writer.taken - reader.received;
    ASSERT_GT(held, 3 * kBaseWindow);
    for (int span = 0; span < 60; ++span) {
      const std::size_t before = writer.taken;
      for (int second = 0; second < 20; ++second) {
        reader.read_only(50'000);
        world.clock.advance(1s);
      }
      ASSERT_GT(writer.taken - before, 300'000U) << span;
    }
    EXPECT_LE(writer.taken - reader.received, kBaseWindow);
    EXPECT_THAT(world.faults, testing::IsEmpty());
  }
}

TEST_F(SlowLine, AnEndWaitsBehindWhatWasReadAhead) {
  answer_and([&] { talk.backend.close_writing(); });
  world.clock.advance(60s);
  EXPECT_EQ(talk.visitor.received, kAnswer);
  EXPECT_TRUE(talk.visitor.saw_end);
}

TEST_F(SlowLine, AResetWaitsBehindWhatWasReadAhead) {
  talk.backend.is_spent = true;
  answer_and([] {});
  talk.backend.crash();
  world.clock.advance(60s);
  EXPECT_EQ(talk.visitor.received, kAnswer);
  EXPECT_TRUE(talk.visitor.saw_reset);
}

TEST_F(SlowLine, NothingIsReadAheadWhileNothingArrives) {
  talk.backend.write(kEndless);
  world.clock.advance(20s);
  world.reachable = false;
  world.circuit->freeze(1);
  world.clock.advance(3s);
  const std::size_t before = talk.backend.taken;
  world.clock.advance(30s);
  EXPECT_EQ(talk.backend.taken, before);
}

// The second circuit repeats the newest records first, so the count of those in order hardly moves.
TEST(TwoCircuits, AWriterIsReadWhileRecordsArriveOutOfOrder) {
  World world{{.cell_time = 50ms}, 1, 16 * kMiB};
  world.client->act_as_legacy();
  world.host->act_as_legacy();
  Talk& talk = world.open();
  talk.backend.write(kEndless);
  world.clock.advance(5s);
  world.add_circuit({.cell_time = 50ms});
  world.clock.advance(1s);
  world.circuit->freeze(1);
  world.clock.advance(5s);
  const std::size_t before = talk.backend.taken;
  world.clock.advance(20s);
  ASSERT_LT(talk.visitor.received, 150'000U);
  EXPECT_GT(talk.backend.taken - before, 200'000U);
  EXPECT_THAT(world.faults, testing::IsEmpty());
}

}  // namespace
}  // namespace lh::sim
