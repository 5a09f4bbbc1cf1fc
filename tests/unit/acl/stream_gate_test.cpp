#include "acl/stream_gate.h"

#include <gtest/gtest.h>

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
  scheduler.advance(StreamGate::kLongestWait);
  EXPECT_EQ(stuck, 0);
  block();
  scheduler.advance(StreamGate::kLongestWait);
  EXPECT_EQ(stuck, 1);
}

}  // namespace
}  // namespace lh
