#include "linux/tcp_progress.h"

#include <gtest/gtest.h>

#include "support/run_loop.h"
#include "system/sockets.h"

namespace lh {
namespace {

class TcpProgressTest : public testing::Test {
 protected:
  void SetUp() override {
    bool connected = false;
    writer_ = Socket::connect(loop_, listener_.endpoint(), [&](auto error) { connected = !error; });
    ASSERT_TRUE(run_until(loop_, [&] { return connected && reader_; }));
  }
  // A question about no socket shows whether it reached the kernel.
  bool asks_kernel() { return progress_.of(-1).round_trip == 0s; }
  Socket::Progress ask() { return progress_.of(descriptor_of(*writer_)); }

  SystemLoop loop_;
  std::unique_ptr<Socket> reader_;
  const Listener listener_{loop_, any_loopback_port(),
                           [this](auto got) { reader_ = std::move(got); }};
  std::unique_ptr<Socket> writer_;
  TcpProgress progress_;
  Bytes block_ = Bytes(1 << 16);
};

TEST_F(TcpProgressTest, TheKernelIsAskedAboutAnIdleSocketOnceUntilItWrites) {
  const Duration round_trip = ask().round_trip;
  EXPECT_FALSE(asks_kernel());
  EXPECT_EQ(ask().round_trip, round_trip);
  progress_.note_write();
  EXPECT_TRUE(asks_kernel());
}

TEST_F(TcpProgressTest, ItGoesOnAskingWhileBytesWaitForThePeersWindow) {
  ASSERT_TRUE(run_until(loop_, [&] {
    progress_.note_write();
    return writer_->write(block_).status == Transfer::kWouldBlock && !ask().unacknowledged;
  }));
  EXPECT_TRUE(asks_kernel());
  EXPECT_TRUE(run_until(loop_, [&] {
    std::ignore = reader_->read(block_);
    return !ask().unacknowledged && !asks_kernel();
  }));
}

TEST_F(TcpProgressTest, ASocketThatWasIdleSeesItsNextWriteInFlight) {
  // A reader that has been answering holds its acknowledgement back.
  EXPECT_TRUE(run_until(loop_, [&] {
    if (writer_->progress().unacknowledged) return false;
    std::ignore = reader_->write(bytes_of("answer"));
    std::ignore = writer_->write(bytes_of("question"));
    return writer_->progress().unacknowledged;
  }));
}

}  // namespace
}  // namespace lh
