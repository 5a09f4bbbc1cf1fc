#include "drop/exchange.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <thread>

#include "drop/server.h"

namespace lh::drop {
namespace {

// Its time limit is a millisecond.
struct Impatient {
  Impatient() {
    std::array<int, 2> ends{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
    site = FileDescriptor(ends[0]);
    visitor = FileDescriptor(ends[1]);
    const timeval limit{.tv_usec = 1000};
    setsockopt(site.get(), SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof limit);
  }
  void send(bool full) {
    Ending ending;
    const std::atomic<bool> is_full = full;
    Exchange(site.get(), ending, is_full).send(large);
  }

  FileDescriptor site;
  FileDescriptor visitor;
  Bytes large = Bytes(std::size_t{16} << 20);
};

TEST(Exchange, APausedReaderIsWaitedFor) {
  Impatient pair;
  const std::jthread reader([&] {
    std::this_thread::sleep_for(100ms);
    Bytes got(pair.large.size());
    EXPECT_EQ(recv(pair.visitor.get(), got.data(), got.size(), MSG_WAITALL), std::ssize(got));
  });
  EXPECT_NO_THROW(pair.send(false));
  shutdown(pair.site.get(), SHUT_WR);
}

TEST(Exchange, APausedReaderMakesRoomWhenTheServerIsFull) {
  EXPECT_THROW(Impatient().send(true), Exchange::Cut);
}

TEST(Server, OnlyAWholeResponseEndsCleanly) {
  for (const bool cut : {false, true}) {
    SystemLoop loop;
    Server server(loop, [cut](Exchange& exchange) {
      exchange.send(bytes_of("half"));
      if (cut) throw Exchange::Cut();
    });
    const auto pipe = server.connect({});
    ASSERT_EQ(pipe->write(bytes_of("GET / HTTP/1.1\r\n\r\n")).status, Transfer::kDone);
    Transfer got{Transfer::kDone};
    for (ByteArray<8> block{}; got.status < Transfer::kEnded; loop.run_ready())
      got = pipe->read(block);
    EXPECT_EQ(got.status, cut ? Transfer::kFailed : Transfer::kEnded);
  }
}

}  // namespace
}  // namespace lh::drop
