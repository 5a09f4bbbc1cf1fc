#include <poll.h>

#include <future>
#include <random>

#include "app.h"

namespace app {
namespace {

std::string random_bytes(std::size_t size, unsigned seed) {
  std::minstd_rand random(seed);
  std::string bytes(size, ' ');
  for (char& byte : bytes) byte = static_cast<char>(random() >> 8);
  return bytes;
}

struct Streams : testing::Test {
  Node host;
  Node visitor;
  Service service{host};
  lh_stream* near = visitor.dial(service.address);
  lh_stream* far = service.accept();
};

TEST_F(Streams, EachDirectionEndsByItself) {
  const std::string question = random_bytes(3'000'000, 1);
  auto heard = std::async(read, far, SIZE_MAX);
  write(near, question);
  EXPECT_EQ(lh_shutdown(near), LH_OK);
  EXPECT_EQ(lh_write(near, "x", 1, 0), LH_MISUSE);
  EXPECT_TRUE(heard.get() == question);
  EXPECT_EQ(lh_flush(near, kPatience), LH_OK);
  EXPECT_EQ(key_of(far), "");
  write(far, "answer");
  EXPECT_EQ(lh_flush(far, kPatience), LH_MISUSE);
  EXPECT_EQ(lh_close(far), LH_OK);
  EXPECT_EQ(read(near), "answer");
}

TEST_F(Streams, AFlushWaitsForTheServiceToReadAndFailsIfItNeverDoes) {
  write(near, "one");
  EXPECT_EQ(lh_flush(near, 500), LH_AGAIN);
  EXPECT_EQ(read(far, 3), "one");
  EXPECT_EQ(lh_flush(near, kPatience), LH_OK);
  write(near, "two");
  EXPECT_EQ(read(far, 1), "t");
  lh_close(far);
  EXPECT_EQ(lh_flush(near, kPatience), LH_RESET);
  EXPECT_EQ(ending_of(near), LH_RESET);
}

TEST_F(Streams, AServicesFlushDoesNotWaitForItsVisitorToRead) {
  write(far, "hello");
  lh_shutdown(far);
  EXPECT_EQ(lh_flush(far, kPatience), LH_OK);
  EXPECT_EQ(lh_node_close(host.handle), LH_OK);
  EXPECT_EQ(read(near), "hello");
}

TEST_F(Streams, AResetFromEitherSideIsNoCleanEnd) {
  write(near, "half a");
  lh_reset(near);
  EXPECT_EQ(ending_of(far), LH_RESET);
  EXPECT_EQ(lh_write(far, "x", 1, 0), LH_RESET);
  near = visitor.dial(service.address);
  lh_reset(service.accept());
  EXPECT_EQ(ending_of(near), LH_RESET);
}

TEST_F(Streams, AReaderThatPausesHoldsUpTheWriter) {
  const std::string block(1 << 20, 'x');
  std::size_t taken = 0;
  for (std::ptrdiff_t size = 0; (size = lh_write(near, block.data(), block.size(), 500)) > 0;) {
    ASSERT_LT(taken += size, 64U << 20);
  }
  lh_shutdown(near);
  EXPECT_EQ(read(far).size(), taken);
}

TEST_F(Streams, ClosingANodeResetsWhatIsOpenAndWakesThoseWhoWait) {
  lh_stream* none = nullptr;
  auto reading = std::async(ending_of, far);
  auto accepting = std::async(lh_accept, service.handle, LH_FOREVER, &none);
  auto polling = std::async([&] {
    for (lh_event event;;) {
      if (const int error = lh_node_event(host.handle, LH_FOREVER, &event)) return error;
    }
  });
  EXPECT_EQ(lh_node_close(host.handle), LH_OK);
  EXPECT_EQ(reading.get(), LH_CLOSED);
  EXPECT_EQ(accepting.get(), LH_CLOSED);
  EXPECT_EQ(polling.get(), LH_CLOSED);
  EXPECT_EQ(lh_close(far), LH_CLOSED);
  EXPECT_EQ(ending_of(near), LH_RESET);
}

TEST_F(Streams, WhatWasClosedOutlastsItsListenerAndItsNode) {
  lh_listener_close(service.handle);
  write(near, "still there?");
  EXPECT_EQ(read(far, 12), "still there?");
  auto heard = std::async(read, near, SIZE_MAX);
  write(far, "goodbye");
  lh_close(far);
  lh_node_close(host.handle);
  EXPECT_EQ(heard.get(), "goodbye");
}

TEST_F(Streams, ANodeThatCouldNotDeliverSaysSoAsItCloses) {
  lh_node_sleep(visitor.handle);
  write(near, "goodbye");
  lh_close(near);
  EXPECT_EQ(lh_node_close(visitor.handle), LH_RESET);
}

TEST_F(Streams, OneReadForEachEventGetsEverything) {
  write(near, "abc");
  lh_shutdown(near);
  pollfd waiting{.fd = lh_node_descriptor(host.handle), .events = POLLIN};
  std::string heard;
  lh_event event;
  for (std::ptrdiff_t size = LH_AGAIN; size != 0;) {
    ASSERT_EQ(poll(&waiting, 1, kPatience), 1);
    ASSERT_EQ(lh_node_event(host.handle, 0, &event), LH_OK);
    char byte = 0;
    if (event.stream == far && (size = lh_read(far, &byte, 1, 0)) == 1) heard += byte;
  }
  EXPECT_EQ(heard, "abc");
  while (lh_node_event(host.handle, 0, &event) == LH_OK) {
  }
  EXPECT_EQ(poll(&waiting, 1, 0), 0);
}

TEST_F(Streams, TheyOutlastSleepAndAChangeOfNetwork) {
  for (const Node* node : {&visitor, &host}) {
    EXPECT_EQ(lh_node_sleep(node->handle), LH_OK);
    write(near, "one");
    char byte = 0;
    EXPECT_EQ(lh_read(far, &byte, 1, 500), LH_AGAIN);
    EXPECT_EQ(lh_node_wake(node->handle), LH_OK);
    EXPECT_EQ(read(far, 3), "one");
    EXPECT_EQ(lh_node_network_changed(node->handle), LH_OK);
    write(far, "two");
    EXPECT_EQ(read(near, 3), "two");
  }
  lh_node_sleep(visitor.handle);
  EXPECT_EQ(ending_of(visitor.dial(service.address)), LH_ASLEEP);
  EXPECT_EQ(lh_node_ready(visitor.handle, 0), LH_AGAIN);
}

TEST_F(Streams, ADialWhoseRequestHasLeftIsNotToldThatNothingWasSent) {
  lh_stream* stream = nullptr;
  must(lh_dial(visitor.handle, service.address.c_str(), kPort, nullptr, &stream));
  write(stream, "!");
  for (int turn = 0; turn < 2; ++turn) lh_node_status(visitor.handle, nullptr, 0);
  lh_node_sleep(visitor.handle);
  const int outcome = lh_stream_ready(stream, 0);
  EXPECT_NE(outcome, LH_AGAIN);
  lh_node_wake(visitor.handle);
  write(visitor.dial(service.address), ".");
  for (char byte = 0; byte != '.';) {
    lh_read(service.accept(), &byte, 1, kPatience);
    EXPECT_FALSE(byte == '!' && outcome == LH_ASLEEP);
  }
}

TEST_F(Streams, ManyThreadsShareTwoNodes) {
  std::vector<std::future<void>> servers;
  std::vector<std::future<void>> callers;
  for (unsigned thread = 0; thread < 8; ++thread) {
    servers.push_back(std::async(std::launch::async, [this] {
      for (lh_stream* stream = nullptr; lh_accept(service.handle, LH_FOREVER, &stream) == LH_OK;) {
        write(stream, read(stream));
        lh_close(stream);
      }
    }));
    callers.push_back(std::async(std::launch::async, [this, thread] {
      const Node& node = thread % 2 == 0 ? visitor : host;
      for (unsigned round = 0; round < 5; ++round) {
        const std::string bytes = random_bytes(100'000 * round, 10 * thread + round);
        lh_stream* stream = node.dial(service.address);
        write(stream, bytes);
        lh_shutdown(stream);
        EXPECT_GT(lh_node_status(node.handle, nullptr, 0), 0);
        EXPECT_TRUE(read(stream) == bytes);
        lh_close(stream);
      }
    }));
  }
  for (auto& caller : callers) caller.wait();
  lh_listener_close(service.handle);
  for (auto& caller : callers) caller.get();
}

}  // namespace
}  // namespace app
