// Peers that open all the circuits that a relay will take, and leave them there.
#include <malloc.h>

#include <list>

#include "switchboards.h"

namespace lh {
namespace {

// One switchboard that can extend to nobody.
class RelayMemoryTest : public SwitchboardTest {
 protected:
  struct Connection {
    explicit Connection(RelayMemoryTest& test)
        : links(test.loop_, {.memory = std::size_t{1} << 30}),
          context{test.loop_, links, test.workers_} {}
    Links links;
    CircuitContext context;
    std::list<Watched> circuits;
  };

  void start_relay(const Links::Options& options) {
    relay_.emplace(loop_, options);
    board_.emplace(
        loop_, relay_->links, relay_->peer.id, keys_, [](const NodeId&) { return std::nullopt; },
        Switchboard::Roles{});
  }

  Watched& open(Connection& connection) {
    auto circuit = std::make_unique<Circuit>(connection.context, relay_->peer);
    circuit->extend(relay_->peer.id, keys_.current(), wire::KeepTrunk{});
    return connection.circuits.emplace_back(std::move(circuit));
  }

  // One cell, which the relay answers with one.
  static void echo(const Watched& watched) { watched.circuit->send({}); }

  HandshakeKeys keys_{loop_, folder_ / "keys", [](const DhPublic& /*key*/) { return true; }};
  std::optional<ListeningNode> relay_;
  std::optional<Switchboard> board_;
};

std::size_t heap_in_use() {
  const struct mallinfo2 info = mallinfo2();
  return info.uordblks + info.hblkhd;
}

TEST_F(RelayMemoryTest, CircuitsThatHaveBeenBusyStayWithinTheBudget) {
  constexpr std::size_t kBudget = 4 << 20;
  constexpr std::size_t kCells = 17;
  start_relay({.memory = kBudget});
  std::list<Connection> connections;
  for (int i = 0; i < 10; ++i) connections.emplace_back(*this);
  for (std::size_t round = 0; round < kBudget / 1024 / 100; ++round) {
    std::vector<Watched*> batch;
    for (Connection& connection : connections) {
      for (int i = 0; i < 10; ++i) batch.push_back(&open(connection));
    }
    for (const Watched* watched : batch) {
      if (!answers(*watched)) continue;
      for (std::size_t i = 0; i < kCells; ++i) echo(*watched);
    }
    for (Watched* watched : batch) {
      ASSERT_TRUE(
          run_until(loop_, [&] { return watched->closed || watched->messages.size() == kCells; }));
    }
  }
  const std::size_t circuits = board_->circuits();
  EXPECT_GT(circuits, kBudget / 1024 / 2);

  const std::size_t before = heap_in_use();
  if (before == 0) GTEST_SKIP() << "a sanitizer has replaced the allocator";
  board_.reset();
  relay_.reset();
  const std::size_t used = before - heap_in_use();
  std::cout << circuits << " circuits took " << used << " bytes of " << kBudget << '\n';
  EXPECT_LT(used, kBudget * 9 / 8);
}

TEST_F(RelayMemoryTest, AnIdleCircuitEndsAndOneInUseDoesNot) {
  constexpr Duration kLongestIdle = 1400ms;
  start_relay({.longest_idle = kLongestIdle});
  Connection connection(*this);
  const Time began = loop_.now();
  const Watched& idle = open(connection);
  const Watched& used = open(connection);
  ASSERT_TRUE(answers(idle) && answers(used));
  for (int i = 0; i < 60 && !idle.closed; ++i) {
    echo(used);
    run_for(loop_, kLongestIdle / 7);
  }
  EXPECT_TRUE(idle.closed);
  EXPECT_GE(loop_.now() - began, kLongestIdle);
  EXPECT_FALSE(used.closed);
  EXPECT_EQ(board_->circuits(), 1U);
}

}  // namespace
}  // namespace lh
