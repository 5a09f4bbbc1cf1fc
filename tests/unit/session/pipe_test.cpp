// What an application sees on a real socket.

#include "session/pipe.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <list>

#include "linux/local_readers.h"
#include "linux/system_socket.h"

namespace lh {
namespace {

struct SocketPipe : testing::Test {
  void connect_tcp() {
    const Listener listener(loop, Endpoint::parse("127.0.0.1:0").value(), [this](auto socket) {
      pipe = pipe_of(std::move(socket));
      loop.stop();
    });
    app = Socket::connect(loop, listener.endpoint(), [](std::error_code) {});
    loop.run();
    // Connecting ends by reading the socket's error, which would hide a later reset.
    loop.run_ready();
  }
  void connect_unix() {
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
    pipe = pipe_of(loop.adopt(ends[0]));
    app = loop.adopt(ends[1]);
    unix_app = ends[1];
  }

  int app_events() const {
    pollfd state{unix_app, POLLIN, 0};
    poll(&state, 1, 60'000);
    return state.revents;
  }
  Transfer::Status app_reads() {
    app->when_readable([this] { loop.stop(); });
    loop.run();
    return app->read(buffer).status;
  }
  bool reset_reported_within(Duration span) {
    bool reported = false;
    pipe->when_reset([&] { reported = true, loop.stop(); });
    Timer timer(loop);
    timer.start(span, [this] { loop.stop(); });
    loop.run();
    return reported;
  }
  ReadState settled_reading() {
    while (pipe->reading() == ReadState::kPending) {
      poll(nullptr, 0, 1);
      loop.run_ready();
    }
    return pipe->reading();
  }

  SystemLoop loop;
  std::unique_ptr<Pipe> pipe;
  std::unique_ptr<Socket> app;
  int unix_app = -1;
  ByteArray<16> buffer{};
};

TEST_F(SocketPipe, ResetsUnlessFinished) {
  connect_tcp();
  pipe.reset();
  EXPECT_EQ(app_reads(), Transfer::kFailed);

  connect_tcp();
  pipe->finish();
  pipe.reset();
  EXPECT_EQ(app_reads(), Transfer::kEnded);
}

TEST_F(SocketPipe, NoticingAResetLeavesTheErrorForTheRead) {
  connect_tcp();
  app->write(bytes_of("last words"));
  app->reset_on_close(true);
  app.reset();
  EXPECT_TRUE(reset_reported_within(60s));
  EXPECT_EQ(pipe->read(buffer).size, 10U);
  EXPECT_EQ(pipe->read(buffer).status, Transfer::kFailed);
}

TEST_F(SocketPipe, BytesAreDeliveredOnlyWhenTheOtherSystemHasThem) {
  for (const bool reads : {true, false}) {
    connect_tcp();
    Bytes block(64 << 10);
    while (pipe->write(block).status == Transfer::kDone) {
    }
    pipe->shut_down_writing();
    EXPECT_EQ(pipe->delivery(), Delivery::kPending);
    while (reads && app->read(block).status != Transfer::kEnded) {
    }
    app.reset();
    while (pipe->delivery() == Delivery::kPending) loop.run_ready();
    EXPECT_EQ(pipe->delivery(), reads ? Delivery::kDone : Delivery::kLost);
  }
}

TEST_F(SocketPipe, ReadingIsClaimedOnlyWhereItWasSeen) {
  using enum ReadState;
  struct Row {
    // The application: r reads all, p reads a part, e ends, c closes, a aborts. We: E ends.
    std::string_view steps;
    ReadState tcp;
    ReadState unix_socket;
  };
  const std::vector<Row> rows{
      {"r", kRead, kRead},     {"rc", kRead, kRead},   {"c", kLost, kLost},
      {"pc", kLost, kLost},    {"a", kLost, kLost},    {"ra", kUnseen, kRead},
      {"Er", kRead, kRead},    {"Epc", kLost, kLost},  {"pcE", kLost, kLost},
      {"Eerc", kRead, kRead},  {"Eepc", kLost, kLost}, {"Ere", kUnseen, kRead},
      {"Ee", kUnseen, kUnseen}};
  struct Trial {
    std::unique_ptr<Pipe> pipe;
    std::unique_ptr<Socket> app;
    const Row& row;
    bool tcp;
  };
  // Those that must wait do so together.
  std::list<Trial> trials;
  for (const Row& row : rows) {
    for (const bool tcp : {true, false}) {
      tcp ? connect_tcp() : connect_unix();
      pipe->ask(0);
      pipe->write(bytes_of("ab"));
      app->when_readable([this] { loop.stop(); });
      loop.run();
      for (const char step : row.steps) {
        if (step == 'r' || step == 'p') app->read(MutableBytes(buffer).first(step == 'r' ? 2 : 1));
        if (step == 'e') app->shut_down_writing();
        if (step == 'E') pipe->shut_down_writing();
        if (step == 'a') app->reset_on_close(true);
        if (step == 'a' || step == 'c') app.reset();
      }
      pipe->reading();
      trials.push_back({std::exchange(pipe, {}), std::exchange(app, {}), row, tcp});
    }
  }
  for (auto& [tried, reader, row, tcp] : trials) {
    pipe = std::move(tried);
    EXPECT_EQ(settled_reading(), tcp ? row.tcp : row.unix_socket) << row.steps << " " << tcp;
  }
}

TEST_F(SocketPipe, AReaderThatCannotBeAskedAboutIsUnseen) {
  LocalReaders blind(loop, [] { return -1; });
  const Endpoint any = Endpoint::parse("127.0.0.1:0").value();
  const Listener listener(loop, any, [this](auto socket) { app = std::move(socket); });
  auto dialled = dial_on(loop, socket(AF_INET, SOCK_STREAM, 0), listener.endpoint(), any, blind)
                     ->finish([this](std::error_code) { loop.stop(); });
  loop.run();
  pipe = pipe_of(std::move(dialled));
  pipe->ask(0);
  pipe->write(bytes_of("ab"));
  EXPECT_EQ(settled_reading(), ReadState::kUnseen);
  pipe.reset();
}

TEST_F(SocketPipe, UnixCloseWithDataUnreadIsNoReset) {
  connect_unix();
  app->write(bytes_of("page"));
  app.reset();
  EXPECT_FALSE(reset_reported_within(50ms));
  EXPECT_EQ(pipe->read(buffer).size, 4U);
  EXPECT_EQ(pipe->read(buffer).status, Transfer::kEnded);
}

TEST_F(SocketPipe, ANewSocketDoesNotInheritTheHangupOfAClosedOne) {
  const auto hung_up = [this] {
    connect_unix();
    pipe.reset();
    return std::move(app);
  };
  // Both are reported at once, and the first one's task puts a healthy socket in the other's place.
  const auto first = hung_up();
  auto second = hung_up();
  bool broken = false;
  first->when_readable([&] {
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
    second.reset();
    second = loop.adopt(ends[0]);
    app = loop.adopt(ends[1]);
    second->when_broken([&] { broken = true, loop.stop(); });
  });
  Timer timer(loop);
  timer.start(50ms, [this] { loop.stop(); });
  loop.run();
  ASSERT_FALSE(broken);
  app.reset();
  loop.run();
  EXPECT_TRUE(broken);
}

TEST_F(SocketPipe, UnixBackendTellsAHalfCloseFromAnAbort) {
  connect_unix();
  pipe->shut_down_writing();
  EXPECT_EQ(app_events() & POLLHUP, 0);

  connect_unix();
  pipe.reset();
  EXPECT_NE(app_events() & POLLHUP, 0);
  EXPECT_EQ(app->write(bytes_of("x")).status, Transfer::kFailed);
}

}  // namespace
}  // namespace lh
