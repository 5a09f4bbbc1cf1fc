#include <gmock/gmock.h>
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

// One side writes, and is reset with that unread: within the reader's window, or far past it.
struct SlowReader : testing::TestWithParam<std::tuple<bool, std::size_t>> {
  void SetUp() override {
    reader.read_only(0);
    writer.write(size);
    world.clock.advance(2s);
  }
  void crash() {
    writer.crash();
    world.clock.advance(1s);
  }
  void TearDown() override {
    world.clock.advance(1s);
    EXPECT_TRUE(reader.saw_reset);
    EXPECT_EQ(world.client_budget.held() + world.host_budget.held(), 0U);
    EXPECT_THAT(world.faults, testing::IsEmpty());
  }

  World world;
  Talk& talk = world.open(true);
  App& writer = std::get<bool>(GetParam()) ? talk.visitor : talk.backend;
  App& reader = *writer.peer;
  const std::size_t size = std::get<std::size_t>(GetParam());
};

INSTANTIATE_TEST_SUITE_P(EitherWay, SlowReader,
                         testing::Combine(testing::Bool(), testing::Values(300'000, 2'000'000)));

TEST_P(SlowReader, GetsAllThatCameBeforeAReset) {
  crash();
  for (int second = 0; second < 500; ++second) {
    reader.read_only(5000);
    world.clock.advance(1s);
  }
  EXPECT_EQ(reader.received, size);
}

TEST_P(SlowReader, MayEndItsOwnDirectionWhileTheResetWaits) {
  reader.delivery = Delivery::kPending;
  reader.read_only(kEndless);
  crash();
  world.clock.advance(5s);
  ASSERT_FALSE(reader.saw_reset);
  reader.close_writing();
  world.clock.advance(1s);
  reader.delivery = Delivery::kDone;
  EXPECT_EQ(reader.received, size);
}

TEST_P(SlowReader, MayPauseForAnHourAndSendKeepAlives) {
  crash();
  for (int i = 0; i < 240; ++i) {
    reader.write(50);
    world.clock.advance(15s);
  }
  reader.read_only(kEndless);
  world.clock.advance(2s);
  EXPECT_EQ(reader.received, size);
}

TEST_P(SlowReader, MayWriteWithoutEndWhileItGoesOnReading) {
  reader.write(kEndless);
  writer.read_only(0);
  crash();
  for (int i = 0; i < 10; ++i) {
    world.clock.advance(5s);
    reader.read_only(250'000);
  }
  EXPECT_EQ(reader.received, size);
}

// A known issue: the promise is expected to fail. A kernel shows reading in steps like these.
TEST_P(SlowReader, ThatAlsoWritesCanLoseTheLastBytes) {
  crash();
  for (int second = 1; second <= 300; ++second) {
    reader.write(16'000);
    if (second % 16 == 0) reader.read_only(128'000);
    world.clock.advance(1s);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reader.received, size), "received");
}

TEST_P(SlowReader, ThatIsBlockedInAWriteIsReset) {
  writer.read_only(0);
  reader.write(kEndless);
  world.clock.advance(5s);
  crash();
  world.clock.advance(21s);
}

TEST_P(SlowReader, ThatBeginsToWriteAndNeverReadsIsReset) {
  crash();
  world.clock.advance(1h);
  for (int second = 0; second < 35; ++second) {
    reader.write(10'000);
    world.clock.advance(1s);
  }
}

TEST_P(SlowReader, GetsWhatHadComeWhenThePathIsLost) {
  world.reachable = false;
  world.circuit->cut();
  world.clock.advance(10min);
  EXPECT_TRUE(writer.saw_reset);
  reader.read_only(kEndless);
  world.clock.advance(1s);
  EXPECT_EQ(reader.received, std::min(size, kBaseWindow));
}

TEST_P(SlowReader, GetsWhatHadComeWhenItsOwnSideEndsTheSession) {
  (&reader == &talk.visitor ? world.client : world.host)->end();
  world.clock.advance(10min);
  EXPECT_TRUE(writer.saw_reset);
  reader.read_only(kEndless);
  world.clock.advance(1s);
  EXPECT_EQ(reader.received, std::min(size, kBaseWindow));
}

// The visitor has written, and the host has yet to reach the backend.
struct SlowDial : testing::TestWithParam<std::function<void(World&)>> {
  const Talk& write_and_break(bool awaited, std::size_t size) {
    world.dial_time = 30s;
    const Talk& talk = world.open(awaited, size);
    world.clock.advance(1s);
    GetParam()(world);
    world.clock.advance(1s);
    is_wanted = world.host && world.host->is_wanted({});
    world.clock.advance(1min);
    EXPECT_EQ(world.host_budget.held(), 0U);
    EXPECT_THAT(world.faults, testing::IsEmpty());
    return talk;
  }

  World world;
  bool is_wanted = false;
};

INSTANTIATE_TEST_SUITE_P(EveryEnding, SlowDial,
                         testing::Values([](World& world) { world.client->reset({}); },
                                         [](World& world) { world.client.reset(); },
                                         [](World& world) { world.host->end(); }));

TEST_P(SlowDial, StillDeliversAConfirmedVisitorsBytes) {
  const Talk& talk = write_and_break(false, 100);
  EXPECT_TRUE(is_wanted);
  EXPECT_EQ(talk.backend.received, 100U);
  EXPECT_TRUE(talk.backend.saw_reset && !talk.backend.saw_end);
}

TEST_P(SlowDial, IsGivenUpIfTheVisitorWasNotConfirmed) {
  EXPECT_EQ(write_and_break(true, 100).backend.received, 0U);
  EXPECT_FALSE(is_wanted);
}

TEST_P(SlowDial, IsGivenUpIfThereIsNothingToDeliver) {
  write_and_break(false, 0);
  EXPECT_FALSE(is_wanted);
}

TEST(HeldReset, ThoseThatPileUpSendTheClientToAnotherSessionBeforeThisOneIsFull) {
  World world;
  while (world.client && world.client->accepts_streams()) {
    Talk& talk = world.open();
    talk.backend.read_only(0);
    talk.visitor.write(10);
    world.clock.advance(1s);
    ASSERT_FALSE(talk.visitor.saw_reset) << world.talks.size();
    talk.visitor.crash();
    world.clock.advance(1s);
  }
  for (Talk& talk : world.talks) talk.backend.read_only(kEndless);
  world.clock.advance(1s);
  for (const Talk& talk : world.talks) EXPECT_EQ(talk.backend.received, 10U);
}

TEST(HeldReset, DoesNotKeepAFlushWaiting) {
  for (const std::size_t size : {300'000, 2'000'000}) {
    World world;
    Talk& talk = world.open(true);
    talk.visitor.read_only(0);
    talk.backend.write(size);
    world.clock.advance(2s);
    talk.backend.crash();
    world.clock.advance(1s);
    talk.visitor.write(10);
    talk.visitor.ask();
    world.clock.advance(1s);
    EXPECT_EQ(talk.visitor.confirmed.up_to(10), ReadState::kLost) << size;
    talk.visitor.read_only(kEndless);
    world.clock.advance(2s);
    EXPECT_EQ(talk.visitor.received, size);
  }
}

TEST(HeldReset, NeedsNoCreditIfNothingIsLeftToSend) {
  World world;
  Talk& talk = world.open(true);
  talk.backend.read_only(0);
  talk.visitor.write(kEndless);
  world.clock.advance(2s);
  talk.visitor.is_spent = true;
  talk.visitor.crash();
  world.clock.advance(1s);
  EXPECT_EQ(world.client->streams(), 0U);
}

TEST(HeldReset, GivesWayToTheBudget) {
  World world({}, 1, 4 * kMiB);
  for (int i = 0; i < 60; ++i) {
    Talk& talk = world.open(true);
    talk.backend.read_only(0);
    talk.visitor.write(100'000);
    world.clock.advance(1s);
    talk.visitor.crash();
  }
  world.clock.advance(1s);
  EXPECT_LE(world.host_budget.held(), 4 * kMiB);
  EXPECT_TRUE(world.talks.front().backend.saw_reset);
  EXPECT_FALSE(world.talks.back().backend.saw_reset);
}

}  // namespace
}  // namespace lh::sim
