// Circuits that are made at a middle relay's switchboard, and closed once they have their reply.
#include <fmt/core.h>

#include "bench.h"
#include "circuit/hop_handshake.h"
#include "relay/switchboard.h"
#include "wire/codec.h"

namespace lh::bench {
namespace {

// From each neighbour. It keeps the relay busy, and its queue too short for a refusal.
constexpr std::size_t kAtOnce = 48;

struct Middle : Node {
  Middle(Loop& loop, const DhKey& handshake_key)
      : Node(loop),
        keys(loop, handshake_key),
        board(loop, links, peer.id, keys, [](const NodeId& id) { return Listing{{id}}; }, {}) {}
  HandshakeKeys keys;
  Switchboard board;
};

class Asker : public Node {
 public:
  Asker(Loop& loop, Peer relay, const DhPublic& handshake_key, Counts& counts)
      : Node(loop), relay_(std::move(relay)), handshake_key_(handshake_key), counts_(counts) {
    for (auto& circuit : circuits_) ask(circuit);
  }

 private:
  void ask(std::optional<Conversation>& circuit) {
    auto handshake = HopHandshake::begin(handshake_key_, {2, wire::Forward{}}).value();
    circuit.emplace(links.open(relay_, Topic::kCircuit), kMostHopMessage);
    circuit->send(wire::encode<wire::Opening>(handshake.create));
    circuit->on_closed = [this] { ++counts_.wrong; };
    circuit->on_message = [this, &circuit, begun = std::move(handshake.initiator)](ByteSpan reply) {
      ++(begun.read(reply) ? counts_.right : counts_.wrong);
      ask(circuit);
    };
  }

  const Peer relay_;
  const DhPublic handshake_key_;
  Counts& counts_;
  std::array<std::optional<Conversation>, kAtOnce> circuits_;
};

int run(const Arguments& arguments) {
  const DhKey key = DhKey::generate();
  Counts counts;
  OnThread<Middle> relay(key);
  std::list<OnThread<Asker>> askers;
  while (askers.size() < arguments["neighbours"].number(1, 64)) {
    askers.emplace_back(relay.peer(), key.public_key(), counts);
  }
  const auto [rate, cores] = measure(relay.thread(), counts, 1000, arguments["for"].duration());
  print_line(fmt::format("{:.0f} handshakes a second on {:.2f} cores, or {:.0f} on one", rate,
                         cores, rate / cores));
  return 0;
}

}  // namespace

Command handshakes_command() {
  return {.name = "handshakes",
          .summary = "Measure how fast a middle relay answers handshakes.",
          .example = "relay_bench handshakes",
          .options = common_options(),
          .run = run};
}

}  // namespace lh::bench
