#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <future>

#include "app.h"

namespace app {
namespace {

struct Misuse : testing::Test {
  Misuse() {
    must(lh_listen(node.handle, kPort, nullptr, &listener));
    must(lh_listener_address(listener, &address));
    must(lh_dial(node.handle, address.text, kPort, nullptr, &stream));
  }

  Node node;
  lh_listener* listener = nullptr;
  lh_stream* stream = nullptr;
  lh_text address{};
  char byte = 0;
};

int try_opening(lh_node_options options) {
  const std::string folder = new_folder();
  if (options.state == nullptr) options.state = folder.c_str();
  if (options.network == nullptr) options.network = "network.toml";
  lh_node* node = nullptr;
  const int result = lh_node_open(&options, &node);
  EXPECT_EQ(node != nullptr, result == LH_OK);
  if (node != nullptr) lh_node_close(node);
  return result;
}

TEST_F(Misuse, OfANodesOptionsNamesTheCause) {
  const auto says = [](const char* word) { return std::strstr(lh_last_error(), word) != nullptr; };
  const std::array<const char*, 2> bridges{"obfs4 nonsense"};
  EXPECT_TRUE(try_opening({.network = "absent.toml"}) == LH_MISUSE && says("absent.toml"));
  EXPECT_TRUE(try_opening({.state = ""}) == LH_MISUSE && says("state"));
  EXPECT_TRUE(try_opening({.state = "network.toml/x"}) == LH_FAILED && says("network.toml"));
  EXPECT_TRUE(try_opening({.upstream_proxy = "x"}) == LH_MISUSE && says("upstream_proxy"));
  EXPECT_TRUE(try_opening({.bridges = bridges.data()}) == LH_MISUSE && says("transport_proxy"));
  EXPECT_TRUE(try_opening({.reserved = {&byte}}) == LH_MISUSE && says("zeroed"));
  EXPECT_EQ(try_opening({.state = node.state.c_str()}), LH_IN_USE);
  const std::string once_proxied = new_folder();
  EXPECT_EQ(try_opening({.state = once_proxied.c_str(), .reachable_ports = "443"}), LH_OK);
  EXPECT_EQ(try_opening({.state = once_proxied.c_str()}), LH_MISUSE);
  EXPECT_EQ(try_opening({.state = once_proxied.c_str(), .forget_route = 1}), LH_OK);
}

TEST_F(Misuse, OfArgumentsIsRefused) {
  const Key key;
  const lh_listen_options climbing{.name = "../x"};
  const lh_listen_options unknown{.admit = 3};
  const lh_listen_options keyed{.secret_key = key.secret.text};
  const lh_dial_options swapped{.secret_key = key.shown.text};
  lh_listener* second = nullptr;
  lh_stream* other = stream;
  must(lh_listen(node.handle, kPort, &keyed, &second));
  int number = 0;
  for (const std::ptrdiff_t result : std::initializer_list<std::ptrdiff_t>{
           lh_node_open(nullptr, nullptr), lh_node_event(node.handle, 0, nullptr),
           lh_node_status(node.handle, nullptr, 1), lh_listen(node.handle, 0, nullptr, &second),
           lh_listen(node.handle, kPort, nullptr, nullptr),
           lh_listen(node.handle, kPort, &climbing, &second),
           lh_listen(node.handle, kPort, &unknown, &second),
           lh_listen(node.handle, kPort, &keyed, &second),
           lh_listener_allow(listener, key.shown.text), lh_listener_revoke(listener, nullptr),
           lh_dial(node.handle, nullptr, kPort, nullptr, &other),
           lh_dial(node.handle, address.text, 65536 + kPort, nullptr, &other),
           lh_dial(node.handle, address.text, kPort, &swapped, &other),
           lh_read(stream, nullptr, 1, 0), lh_read(stream, &byte, 0, 0),
           lh_read(stream, &byte, 1, -2), lh_write(stream, &byte, SIZE_MAX, 0),
           lh_key_generate(nullptr), lh_log_to(-7)}) {
    EXPECT_EQ(result, LH_MISUSE) << "call " << number;
    ++number;
  }
  EXPECT_EQ(other, nullptr);
  EXPECT_EQ(lh_dial(node.handle, "example.invalid", kPort, nullptr, &other), LH_NOT_LANTERN);
  EXPECT_EQ(lh_dial(node.handle, address.text + 1, kPort, nullptr, &other), LH_BAD_ADDRESS);
  EXPECT_STREQ(lh_error_name(LH_BAD_ADDRESS), "bad_address");
  EXPECT_STREQ(lh_error_name(12), "unknown");
}

TEST_F(Misuse, OfAHandleTouchesNothing) {
  EXPECT_EQ(lh_close(nullptr), LH_MISUSE);
  EXPECT_EQ(lh_close(reinterpret_cast<lh_stream*>(&byte)), LH_MISUSE);
  EXPECT_EQ(lh_close(reinterpret_cast<lh_stream*>(listener)), LH_MISUSE);
  EXPECT_EQ(lh_reset(stream), LH_OK);
  EXPECT_EQ(lh_close(stream), LH_CLOSED);
  EXPECT_EQ(lh_read(stream, &byte, 1, 0), LH_CLOSED);
  EXPECT_EQ(lh_node_close(node.handle), LH_OK);
  EXPECT_EQ(lh_node_close(node.handle), LH_CLOSED);
  EXPECT_EQ(lh_listener_close(listener), LH_CLOSED);
}

TEST_F(Misuse, FromThreadsThatRaceWithTheCloseGetsOnlyThatError) {
  std::atomic<int> rounds = 0;
  std::vector<std::future<int>> threads;
  const std::vector<std::function<int()>> calls{
      [&] { return lh_node_ready(node.handle, 1); },
      [&] { return lh_listener_ready(listener, 1); },
      [&] { return lh_node_sleep(node.handle); },
      [&] { return lh_node_wake(node.handle); },
      [&] { return lh_key_store(node.handle, address.text, nullptr, nullptr); },
      [&] { return lh_key_forget(node.handle, address.text); },
      [&] {
        lh_stream* made = nullptr;
        const int result = lh_dial(node.handle, address.text, kPort, nullptr, &made);
        return result == LH_OK ? lh_reset(made) : result;
      },
      [&] {
        lh_listener* made = nullptr;
        const int result = lh_listen(node.handle, kPort, nullptr, &made);
        return result == LH_OK ? lh_listener_close(made) : result;
      }};
  threads.reserve(calls.size());
  for (const auto& call : calls) {
    threads.push_back(std::async(std::launch::async, [&] {
      for (;; std::this_thread::sleep_for(std::chrono::milliseconds(++rounds % 20))) {
        if (const int result = call(); result < LH_AGAIN) return rounds += 1000, result;
      }
    }));
  }
  while (rounds < 400) std::this_thread::sleep_for(std::chrono::milliseconds(5));
  EXPECT_EQ(lh_node_close(node.handle), LH_OK);
  for (auto& thread : threads) EXPECT_EQ(thread.get(), LH_CLOSED);
}

TEST_F(Misuse, ByCancellingAThreadThatWaitsLeavesItWaiting) {
  int result = LH_FAILED;
  std::thread waiting([&] {
    lh_stream* none = nullptr;
    pthread_cancel(pthread_self());
    result = lh_accept(listener, 100, &none);
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
  });
  waiting.join();
  EXPECT_GE(result, LH_AGAIN);
}

// With an idle node, since a sanitizer's allocator may be locked by a thread that is at work.
TEST(MisuseAfterAFork, GetsAnErrorAndLeavesTheParentItsFolder) {
  const Node node;
  lh_node_sleep(node.handle);
  std::this_thread::sleep_for(std::chrono::seconds(1));
  const pid_t child = fork();
  if (child == 0) _exit(raise(SIGSTOP) - lh_node_ready(node.handle, LH_FOREVER));
  int status = 0;
  waitpid(child, &status, WUNTRACED);
  lh_node_close(node.handle);
  EXPECT_EQ(try_opening({.state = node.state.c_str()}), LH_OK);
  kill(child, SIGCONT);
  waitpid(child, &status, 0);
  EXPECT_EQ(-WEXITSTATUS(status), LH_MISUSE);
}

}  // namespace
}  // namespace app
