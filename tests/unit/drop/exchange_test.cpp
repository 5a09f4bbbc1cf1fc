#include "drop/exchange.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <latch>
#include <thread>

#include "drop/server.h"

namespace lh::drop {
namespace {

// Its server is full, and its time limit is a millisecond.
struct Impatient {
  Impatient() {
    std::array<int, 2> ends{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
    site = FileDescriptor(ends[0]);
    visitor = FileDescriptor(ends[1]);
    const timeval limit{.tv_usec = 1000};
    for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
      setsockopt(site.get(), SOL_SOCKET, option, &limit, sizeof limit);
  }
  Exchange exchange() { return {site.get(), ending, full}; }

  Ending ending;
  const std::atomic<bool> full = true;
  FileDescriptor site;
  FileDescriptor visitor;
  Bytes large = Bytes(std::size_t{16} << 20);
};

TEST(Exchange, APausedReaderIsWaitedForThoughTheServerIsFull) {
  Impatient pair;
  const std::jthread reader([&] {
    std::this_thread::sleep_for(100ms);
    Bytes got(pair.large.size());
    EXPECT_EQ(recv(pair.visitor.get(), got.data(), got.size(), MSG_WAITALL), std::ssize(got));
  });
  EXPECT_NO_THROW(pair.exchange().send(pair.large));
  shutdown(pair.site.get(), SHUT_WR);
}

TEST(Exchange, ASilentSenderMakesRoomWhenTheServerIsFull) {
  EXPECT_THROW(Impatient().exchange().read_head(), Exchange::Cut);
}

Transfer::Status ending_of(Pipe& pipe, SystemLoop& loop) {
  Transfer got{Transfer::kDone};
  for (ByteArray<8> block{}; got.status < Transfer::kEnded; loop.run_ready())
    got = pipe.read(block);
  return got.status;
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
    EXPECT_EQ(ending_of(*pipe, loop), cut ? Transfer::kFailed : Transfer::kEnded);
  }
}

TEST(Server, WhenFullItLosesAnUploadAndNothingOfARequestThatOnlyAsks) {
  SystemLoop loop;
  std::latch asked(Server::kMostSessions);
  Server server(loop, [&](Exchange& /*exchange*/) { asked.count_down(); });
  // Their places are held until the loop runs.
  for (std::uint8_t session = 0; session != Server::kMostSessions; ++session)
    server.connect({session})->write(bytes_of("GET / HTTP/1.1\r\n\r\n"));
  asked.wait();
  const auto fate_of = [&](std::string_view request) {
    const auto pipe = server.connect({0, 1});
    pipe->write(bytes_of(request));
    Bytes answer(1000);
    pipe->read(answer);
    EXPECT_TRUE(text_of(answer).starts_with("HTTP/1.1 503"));
    EXPECT_EQ(pipe->read(answer).status, Transfer::kEnded);
    return pipe->reading();
  };
  EXPECT_EQ(fate_of("GET / HTTP/1.1\r\n\r\n"), ReadState::kRead);
  EXPECT_EQ(fate_of("HEAD / HTTP/1.1\r\n\r\n"), ReadState::kRead);
  EXPECT_EQ(fate_of("GET / HTTP/1.1\r\n\r\nPUT"), ReadState::kLost);
  EXPECT_EQ(fate_of("PUT /a HTTP/1.1\r\nContent-Length: 0\r\n\r\n"), ReadState::kLost);
}

TEST(Server, ALateLineEndIsNoLossUnlessItIsTheBodyOfARefusedUpload) {
  const auto fate_of = [](unsigned status, std::string_view length, std::string_view late) {
    SystemLoop loop;
    Server server(loop, [status](Exchange& exchange) { exchange.send_head(status, 0, ""); });
    const auto pipe = server.connect({});
    pipe->write(bytes_of("PUT /a HTTP/1.1\r\nContent-Length: " + std::string(length) + "\r\n\r\n"));
    EXPECT_EQ(ending_of(*pipe, loop), Transfer::kEnded);
    pipe->write(bytes_of(late));
    return pipe->reading();
  };
  EXPECT_EQ(fate_of(200, "0", "\r\n"), ReadState::kRead);
  EXPECT_EQ(fate_of(200, "0", "\r\nPUT\r\n"), ReadState::kLost);
  EXPECT_EQ(fate_of(507, "2", "\r\n"), ReadState::kLost);
}

}  // namespace
}  // namespace lh::drop
