#include "backend/backend.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <list>

#include "backend/alias.h"
#include "runtime/deaf_listener.h"
#include "support/temp_folder.h"
#include "system/system_loop.h"

namespace lh {
namespace {

// A loopback socket that accepts nobody by itself.
std::pair<int, Endpoint> bare_listener(int backlog, int flags = 0) {
  const int server = socket(AF_INET, SOCK_STREAM | flags, 0);
  sockaddr_in raw{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof raw;
  EXPECT_EQ(bind(server, reinterpret_cast<const sockaddr*>(&raw), size), 0);
  EXPECT_EQ(::listen(server, backlog), 0);
  EXPECT_EQ(getsockname(server, reinterpret_cast<sockaddr*>(&raw), &size), 0);
  Endpoint address = Endpoint::parse("127.0.0.1:0").value();
  address.port = ntohs(raw.sin_port);
  return {server, address};
}

class BackendTest : public testing::Test {
 protected:
  void run_for(Duration span) {
    Timer end(loop_);
    end.start(span, [this] { loop_.stop(); });
    loop_.run();
  }
  void listen(const SocketAddress& address) {
    listener_.emplace(loop_, address, [this](std::unique_ptr<Socket>) { ++connections_; });
  }
  bool dial(const std::shared_ptr<Backend>& backend) {
    BackendDial dial(backend, workers_, nullptr, {});
    bool connected = false;
    dial.on_connected = [&](std::unique_ptr<Pipe>) { connected = true, loop_.stop(); };
    dial.on_failed = [&](bool /*busy*/) { loop_.stop(); };
    loop_.run();
    return connected;
  }
  // The listener is open at first.
  void expect_watched_in_silence(const SocketAddress& address) {
    const auto backend = std::make_shared<Backend>(loop_, address);
    EXPECT_TRUE(backend->is_up());
    run_for(20ms);
    listener_.reset();
    run_for(20ms);
    EXPECT_FALSE(backend->is_up());
    EXPECT_FALSE(dial(backend));

    listen(address);
    run_for(20ms);
    EXPECT_TRUE(backend->is_up());
    EXPECT_EQ(connections_, 0);
    EXPECT_TRUE(dial(backend));
    while (connections_ == 0) run_for(1ms);
    EXPECT_EQ(connections_, 1);
  }

  TempFolder folder_;
  SystemLoop loop_;
  Workers workers_{loop_, 1};
  std::optional<Listener> listener_;
  int connections_ = 0;
};

TEST_F(BackendTest, ALoopbackServerIsWatchedWithoutConnecting) {
  listen(Endpoint::parse("127.0.0.1:0").value());
  expect_watched_in_silence(listener_->endpoint());
}

TEST_F(BackendTest, AConnectionThatNoStreamTookEndsInAReset) {
  std::vector<std::unique_ptr<Socket>> accepted;
  const auto keep = [&](std::unique_ptr<Socket> socket) { accepted.push_back(std::move(socket)); };
  listener_.emplace(loop_, Endpoint::parse("127.0.0.1:0").value(), keep);
  EXPECT_TRUE(dial(std::make_shared<Backend>(loop_, listener_->endpoint())));
  run_for(50ms);
  ASSERT_EQ(accepted.size(), 1);
  ByteArray<1> byte{};
  EXPECT_EQ(accepted[0]->read(byte).status, Transfer::kFailed);
}

TEST_F(BackendTest, OneThatAcceptsAndResetsAtOnceHasConnected) {
  const auto [server, address] = bare_listener(1);

  // With no threads the dial begins at once, and is looked at only when the loop runs.
  Workers none(loop_, 0);
  BackendDial dial(std::make_shared<Backend>(loop_, address), none, nullptr, {});
  const int accepted = accept(server, nullptr, nullptr);
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  setsockopt(accepted, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
  ASSERT_EQ(write(accepted, "421", 3), 3);
  close(accepted);
  std::unique_ptr<Pipe> pipe;
  dial.on_connected = [&](std::unique_ptr<Pipe> made) { pipe = std::move(made), loop_.stop(); };
  dial.on_failed = [&](bool /*busy*/) { loop_.stop(); };
  loop_.run();
  close(server);

  ASSERT_NE(pipe, nullptr);
  ByteArray<8> bytes{};
  EXPECT_EQ(pipe->read(bytes).size, 3);
  EXPECT_EQ(pipe->read(bytes).status, Transfer::kFailed);
}

TEST_F(BackendTest, AUnixServerIsWatchedWithoutConnecting) {
  const Path deep = folder_.path() / std::string(120, 'x');
  make_private_folder(deep);
  listen(deep / "web.sock");
  expect_watched_in_silence(deep / "web.sock");
}

TEST_F(BackendTest, OneThatIsDownAtTheStartIsFoundOut) {
  const auto backend = std::make_shared<Backend>(loop_, folder_.path() / "missing.sock");
  run_for(20ms);
  EXPECT_FALSE(backend->is_up());
}

TEST_F(BackendTest, OneThatStopsAcceptingIsBackedUpAndItsDeadSocketIsDown) {
  const Path path = folder_.path() / "stuck.sock";
  sockaddr_un raw{.sun_family = AF_UNIX};
  path.string().copy(raw.sun_path, sizeof raw.sun_path - 1);
  const int server = socket(AF_UNIX, SOCK_STREAM, 0);
  ASSERT_EQ(bind(server, reinterpret_cast<const sockaddr*>(&raw), sizeof raw), 0);
  ASSERT_EQ(::listen(server, 1), 0);

  const auto backend = std::make_shared<Backend>(loop_, path);
  std::list<BackendDial> dials;
  while (dials.size() < 10) {
    const auto dial = dials.emplace(dials.end(), backend, workers_, nullptr, BackendDial::Caller());
    dial->on_connected = [&dials, dial](std::unique_ptr<Pipe>) { dials.erase(dial); };
    dial->on_failed = [&dials, dial](bool /*busy*/) { dials.erase(dial); };
  }
  EXPECT_FALSE(backend->backed_up());
  run_for(2100ms);
  EXPECT_TRUE(backend->backed_up());
  EXPECT_TRUE(backend->is_up());

  close(server);
  while (!dials.empty()) run_for(10ms);
  EXPECT_FALSE(backend->backed_up());
  EXPECT_FALSE(backend->is_up());
}

TEST_F(BackendTest, OneWithAShortBacklogThatKeepsAcceptingTakesAWholeQueue) {
  const auto [server, address] = bare_listener(0, SOCK_NONBLOCK);
  Timer next(loop_);
  const Task take_one = [&, listener = server] {
    if (const int caller = accept(listener, nullptr, nullptr); caller >= 0) close(caller);
    next.start(2ms, take_one);
  };
  take_one();

  const auto backend = std::make_shared<Backend>(loop_, address);
  Workers none(loop_, 0);
  std::list<BackendDial> dials;
  int turned_away = 0;
  while (dials.size() < 64) {
    const auto dial = dials.emplace(dials.end(), backend, none, nullptr, BackendDial::Caller());
    dial->on_connected = [&dials, dial](std::unique_ptr<Pipe>) { dials.erase(dial); };
    dial->on_failed = [&, dial](bool /*busy*/) { ++turned_away, dials.erase(dial); };
  }
  while (!dials.empty()) run_for(10ms);
  close(server);
  EXPECT_EQ(turned_away, 0);
}

TEST(DialPatience, OutlastsALinesJitterAndShrinksOnASteadyOne) {
  DialPatience patience;
  for (int dial = 0; dial < 1000; ++dial) {
    const Duration taken = dial % 20 == 19 ? 150ms : 2ms;
    ASSERT_GT(patience.after(0), taken);
    patience.note(taken, taken, true);
  }
  for (int dial = 0; dial < 300; ++dial) patience.note(1ms, 1ms, true);
  EXPECT_LT(patience.after(0), 15ms);
}

TEST(DialPatience, LearnsALineThatIsTooLongForTheKernelToMeasure) {
  DialPatience distant;
  DialPatience crowded;
  for (int i = 0; i < 100; ++i) {
    distant.note(1100ms, {}, true);
    crowded.note(1ms, 1ms, true);
    crowded.note(1s, {}, true);
  }
  EXPECT_GT(distant.after(0), 1100ms);
  EXPECT_LT(crowded.after(0), 200ms);
}

TEST(DialPatience, TakesNoRepeatedDialForALongLine) {
  DialPatience patience;
  for (int dial = 0; dial < 100; ++dial) {
    patience.note(dial % 6 == 0 ? 1001ms : 1ms, 1ms, true);
    ASSERT_LT(patience.after(0), 250ms);
  }
  patience.note(1200ms, 1200ms, true);
  EXPECT_GT(patience.after(0), 1200ms);
}

TEST(DeafListener, OnlyABacklogThatNobodyTakesFromHasHung) {
  DeafListener frozen;
  DeafListener flooded;
  DeafListener unvisited;
  for (std::uint64_t look = 0; look <= 12; ++look) {
    EXPECT_FALSE(frozen.has_hung());
    frozen.note({}, 1 + look, 7 + look);
    flooded.note({}, 128, 1000 + look);
    unvisited.note({}, 0, 7);
  }
  EXPECT_TRUE(frozen.has_hung());
  EXPECT_FALSE(flooded.has_hung() || unvisited.has_hung());
  frozen.note({}, 12, 19);
  EXPECT_FALSE(frozen.has_hung());
}

TEST(Alias, NoTwoSessionsShareASourceEvenInItsLast22Bits) {
  LoopCommons commons;
  Random random(1);
  const Endpoint backend = Endpoint::parse("127.0.0.1:80").value();
  std::set<std::uint32_t> sources;
  for (int count = 0; count < 30000; ++count) {
    const Endpoint source = loopback_source(commons.claim_alias(random), backend).value();
    sources.insert(load<std::uint32_t>(ByteSpan(source.ip).last(4)) << 10U);
  }
  EXPECT_EQ(sources.size(), 30000);
}

TEST(ProxyHeader, NamesTheSessionInAPrivateRange) {
  EXPECT_EQ(proxy_header({0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}, 80),
            "PROXY TCP6 fd01:0203:0405:0607:0809:0a0b:0c0d:0e0f ::1 65535 80\r\n");
}

}  // namespace
}  // namespace lh
