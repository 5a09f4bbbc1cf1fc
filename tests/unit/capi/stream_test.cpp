#include "capi/stream.h"

#include <gtest/gtest.h>

#include <future>

#include "support/manual_scheduler.h"

namespace lh::capi {
namespace {

// The application has written three blocks and closed its handle. The test is the session.
struct ClosedStream : testing::Test {
  ClosedStream() {
    hub->set_loop(&scheduler);
    pipe = stream->open_pipe(scheduler, 0);
    pipe->when_reset([this] { was_reset = true; });
    for (int count = 0; count < 3; ++count) stream->write(block, Deadline(0));
    stream->close();
  }
  ~ClosedStream() override { hub->set_loop(nullptr); }

  ManualScheduler scheduler;
  std::shared_ptr<Hub> hub = std::make_shared<Hub>();
  std::shared_ptr<Stream> stream = std::make_shared<Stream>(hub);
  std::unique_ptr<Pipe> pipe;
  Bytes block = Bytes(1000);
  bool was_reset = false;
};

TEST_F(ClosedStream, WaitsForASlowPeerForAsLongAsThatTakesBytes) {
  for (int count = 0; count < 3; ++count) {
    scheduler.advance(9min);
    ASSERT_EQ(pipe->read(block).size, block.size());
  }
  EXPECT_EQ(pipe->read(block).status, Transfer::kEnded);
  EXPECT_FALSE(was_reset);
}

TEST_F(ClosedStream, IsNotResetWhileItsPeerReadsWhatTheSessionHasTaken) {
  scheduler.advance(1s);
  for (int count = 0; count < 3; ++count) ASSERT_EQ(pipe->read(block).size, block.size());
  ASSERT_EQ(pipe->read(block).status, Transfer::kEnded);
  scheduler.advance(1h);
  EXPECT_FALSE(was_reset);
  EXPECT_EQ(pipe->delivery(), Delivery::kDone);
}

TEST_F(ClosedStream, IsResetIfItsPeerTakesNothingForTenMinutes) {
  scheduler.advance(10min - 1s);
  EXPECT_FALSE(was_reset);
  EXPECT_EQ(hub->undelivered, 1U);
  scheduler.advance(1s);
  EXPECT_TRUE(was_reset);
  EXPECT_EQ(pipe->read(block).status, Transfer::kFailed);
  EXPECT_EQ(hub->undelivered, 0U);
  EXPECT_EQ(hub->fate(), Fate::kLost);
}

TEST_F(ClosedStream, IsNotKeptByAPeerThatHasConfirmedTheEndAndNeverEnds) {
  scheduler.advance(1s);
  while (pipe->read(block).status == Transfer::kDone) continue;
  scheduler.advance(15min);
  pipe->take_receipt({.read = 3001});
  scheduler.advance(10min);
  EXPECT_TRUE(was_reset);
  pipe.reset();
  EXPECT_EQ(hub->fate(), Fate::kRead);
}

TEST_F(ClosedStream, IsNoLossOnceAllIsReadWhateverFollows) {
  pipe->take_receipt({.read = 3000});
  pipe.reset();
  EXPECT_EQ(hub->fate(), Fate::kRead);
}

TEST(WaitingWrite, SaysHowMuchItTookIfAnotherThreadEndsTheStream) {
  const auto stream = std::make_shared<Stream>(std::make_shared<Hub>());
  auto taken = std::async(std::launch::async,
                          [&] { return stream->write(Bytes(1 << 20), Deadline(LH_FOREVER)); });
  while (stream->unsent(1).empty()) std::this_thread::yield();
  stream->shut_down();
  EXPECT_EQ(taken.get(), std::ssize(stream->unsent(SIZE_MAX)));
  EXPECT_EQ(stream->write(Bytes(1), Deadline(0)), LH_MISUSE);
}

TEST(EndedStream, OutlastsWhatItsPeerWritesWhileItsNodeClosesAndConfirmsNoneOfThat) {
  const auto hub = std::make_shared<Hub>();
  const auto stream = std::make_shared<Stream>(hub);
  ManualScheduler scheduler;
  const auto pipe = stream->open_pipe(scheduler, 0);
  Bytes block(200'000);
  stream->write(block, Deadline(0));
  stream->shut_down();
  stream->abandon();
  for (int count = 0; count < 4; ++count) ASSERT_EQ(pipe->write(block).status, Transfer::kDone);
  EXPECT_EQ(pipe->read(block).size, block.size());
  EXPECT_EQ(pipe->read(block).status, Transfer::kEnded);
  EXPECT_EQ(pipe->delivery(), Delivery::kPending);
  EXPECT_EQ(pipe->reading(), ReadState::kPending);
  pipe->take_receipt({.read = block.size() + 1});
  EXPECT_EQ(pipe->reading(), ReadState::kLost);
  EXPECT_EQ(hub->undelivered, 0);
  EXPECT_EQ(hub->fate(), Fate::kRead);
}

TEST(FailedStream, CountsAsLostOnlyIfItsApplicationHasNotHeardOfIt) {
  for (const bool hears : {false, true}) {
    const auto hub = std::make_shared<Hub>();
    const auto stream = std::make_shared<Stream>(hub);
    stream->write(Bytes(8), Deadline(0));
    stream->fail({LH_REFUSED, "no"});
    if (hears) stream->flush(Deadline(0));
    stream->close();
    EXPECT_EQ(hub->fate(), hears ? Fate::kRead : Fate::kLost);
  }
}

}  // namespace
}  // namespace lh::capi
