#include "acl/stream_gate.h"

#include <gtest/gtest.h>

#include "../session/world.h"
#include "support/manual_scheduler.h"

namespace lh {
namespace {

// Always has a byte to give, and room for one.
class Endless final : public Pipe {
 public:
  Transfer read(MutableBytes /*into*/) override { return {Transfer::kDone, 1}; }
  Transfer write(ByteSpan /*bytes*/) override { return {Transfer::kDone, 1}; }
  void when_readable(Task /*task*/) override {}
  void when_writable(Task /*task*/) override {}
  void when_reset(Task /*task*/) override {}
  void shut_down_writing() override {}
  void finish() override {}
};

struct StreamGateTest : testing::Test {
  void block() {
    open = false;
    ASSERT_EQ(pipe->read(buffer).status, Transfer::kWouldBlock);
    ASSERT_EQ(pipe->write(buffer).status, Transfer::kWouldBlock);
    pipe->when_readable([this] { ++woken; });
    pipe->when_writable([this] { ++woken; });
  }

  ManualScheduler scheduler;
  bool open = true;
  int woken = 0;
  ByteArray<1> buffer{};
  StreamGate gate{scheduler, [this] { return open; }};
  std::unique_ptr<Pipe> pipe = gate.guard(std::make_unique<Endless>());
};

TEST_F(StreamGateTest, BothDirectionsWaitUntilItOpens) {
  block();
  gate.review();
  scheduler.advance(1s);
  EXPECT_EQ(woken, 0);
  open = true;
  gate.review();
  scheduler.advance(0s);
  EXPECT_EQ(woken, 2);
  EXPECT_EQ(pipe->read(buffer).status, Transfer::kDone);
  EXPECT_EQ(pipe->write(buffer).status, Transfer::kDone);
}

TEST_F(StreamGateTest, AStreamThatHasGoneIsNotWoken) {
  block();
  open = true;
  gate.review();
  pipe.reset();
  scheduler.advance(1s);
  EXPECT_EQ(woken, 0);
}

TEST_F(StreamGateTest, ItSaysWhenAStreamHasWaitedTooLong) {
  int stuck = 0;
  gate.on_stuck = [&] { ++stuck; };
  block();
  pipe = gate.guard(std::make_unique<Endless>());
  scheduler.advance(session::kPastResuming);
  EXPECT_EQ(stuck, 0);
  block();
  scheduler.advance(session::kPastResuming);
  EXPECT_EQ(stuck, 1);
}

TEST_F(StreamGateTest, OneThatGoesOnWaitingDoesNotHideTheNext) {
  int stuck = 0;
  gate.on_stuck = [&] { ++stuck; };
  block();
  scheduler.advance(session::kPastResuming);
  const auto first = std::exchange(pipe, gate.guard(std::make_unique<Endless>()));
  block();
  scheduler.advance(session::kPastResuming);
  EXPECT_EQ(stuck, 2);
}

struct HeldStream : testing::Test {
  void SetUp() override {
    world.wrap_backend = [this](auto pipe) { return gate.guard(std::move(pipe)); };
    world.clock.advance(1s);
    open = false;
  }
  // The sessions hold the gate's pipes.
  void TearDown() override { world.host.reset(); }
  void reopen() {
    world.clock.advance(30s);
    EXPECT_EQ(talk.backend.received + talk.visitor.received, 0U);
    open = true;
    gate.review();
    world.clock.advance(1s);
    EXPECT_TRUE(world.faults.empty());
  }

  sim::World world;
  bool open = true;
  StreamGate gate{world.clock, [this] { return open; }};
  sim::Talk& talk = world.open(true);
};

TEST_F(HeldStream, KeepsAVisitorsLastBytesAndItsEndAheadOfItsReset) {
  talk.visitor.write(17);
  talk.visitor.close_writing();
  world.clock.advance(20ms);
  talk.visitor.crash();
  reopen();
  EXPECT_EQ(talk.backend.received, 17U);
  EXPECT_TRUE(talk.backend.saw_end && talk.backend.saw_reset);
}

TEST_F(HeldStream, KeepsAVisitorsLastBytesThoughItsClientLeaves) {
  talk.visitor.write(17);
  world.clock.advance(20ms);
  world.client.reset();
  reopen();
  EXPECT_EQ(talk.backend.received, 17U);
  EXPECT_TRUE(talk.backend.saw_reset && !talk.backend.saw_end);
}

TEST_F(HeldStream, KeepsAVisitorsBytesThoughTheGateIsStuck) {
  gate.on_stuck = [this] { world.host->end(); };
  talk.visitor.write(17);
  world.clock.advance(10min);
  EXPECT_TRUE(talk.visitor.saw_reset);
  reopen();
  EXPECT_EQ(talk.backend.received, 17U);
  EXPECT_TRUE(talk.backend.saw_reset && !talk.backend.saw_end);
}

TEST_F(HeldStream, KeepsABackendsLastBytesAheadOfItsReset) {
  talk.visitor.write(100'000);
  talk.backend.write(17);
  talk.backend.crash();
  reopen();
  EXPECT_EQ(talk.visitor.received, 17U);
  EXPECT_TRUE(talk.visitor.saw_reset);
}

TEST_F(HeldStream, PassesNothingOnceItsSessionIsRemoved) {
  talk.visitor.write(17);
  talk.visitor.crash();
  world.clock.advance(1s);
  world.host.reset();
  reopen();
  EXPECT_EQ(talk.backend.received, 0U);
  EXPECT_TRUE(talk.backend.saw_reset);
}

}  // namespace
}  // namespace lh
