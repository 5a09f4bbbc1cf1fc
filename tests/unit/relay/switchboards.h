// Eight real switchboards on loopback, and one origin's circuits through them.
#pragma once

#include <gtest/gtest.h>

#include "base/random.h"
#include "circuit/trunk.h"
#include "relay/switchboard.h"
#include "support/loopback.h"
#include "support/stepped_loop.h"
#include "support/temp_folder.h"
#include "support/test_network.h"
#include "wire/codec.h"

namespace lh {

struct Watched {
  explicit Watched(std::unique_ptr<Circuit> made) : circuit(std::move(made)) {
    circuit->on_reply = [this](ByteSpan bytes) { reply = copy_of(bytes); };
    circuit->on_message = [this](ByteSpan bytes) { messages.push_back(copy_of(bytes)); };
    circuit->on_payload = [this](MutableBytes bytes) { append(payloads, bytes); };
    circuit->on_closed = [this] { closed = true; };
  }
  std::unique_ptr<Circuit> circuit;
  std::optional<Bytes> reply;
  std::vector<Bytes> messages;
  Bytes payloads;
  bool closed = false;
};

class SwitchboardTest : public testing::Test {
 protected:
  struct Node : ListeningNode {
    Node(SwitchboardTest& test, const Path& key_file)
        : ListeningNode(test.loop_),
          keys(test.loop_, key_file, [](const DhPublic& /*key*/) { return true; }),
          board(
              test.loop_, links, peer.id, keys, std::bind_front(&SwitchboardTest::find, &test),
              {.directory =
                   [&test](ByteSpan request, const std::function<void(Bytes)>& reply) {
                     ++test.directory_requests_;
                     test.loop_.defer([reply, echo = copy_of(request)] { reply(echo); });
                   },
               .intro_point = [&test](ByteSpan /*request*/,
                                      std::unique_ptr<Hop> hop) { test.on_intro_(std::move(hop)); },
               .draw_middle = [&test] { return test.nodes_.back()->peer; }}) {}
    bool pinnable = false;
    bool in_old_ring = false;
    bool visible = false;
    HandshakeKeys keys;
    Switchboard board;
  };

  explicit SwitchboardTest(SteppedLoop::Clock clock = SteppedLoop::Clock::kReal) : loop_(clock) {
    for (int i = 0; i < 8; ++i) {
      nodes_.push_back(std::make_unique<Node>(*this, folder_ / std::to_string(i)));
    }
  }

  // The last is marked down, so that it is on no stem.
  void list_nodes(TestNetwork& network, Random& random) {
    std::vector<wire::Change> changes;
    for (const auto& node : nodes_) {
      RelayInfo relay = draw_relay(random);
      relay.id = node->peer.id;
      relay.addresses = node->peer.addresses;
      relay.handshake_key = node->keys.current();
      relay.colour = static_cast<Colour>(changes.size() % 2);
      if (node == nodes_.back()) relay.down_since = loop_.wall();
      changes.emplace_back(relay);
    }
    changes.emplace_back(wire::BeginDraw{{Calendar(Parameters()).period_at(loop_.wall())}});
    changes.emplace_back(wire::EndDraw{});
    network.found(loop_.wall(), changes);
  }

  std::optional<Listing> find(const NodeId& id) const {
    if (stranded_) return std::nullopt;
    for (const auto& node : nodes_) {
      if (node && node->peer.id == id)
        return Listing{node->peer, node->pinnable, node->in_old_ring, node->visible};
    }
    return std::nullopt;
  }

  RelayInfo info(int node) const {
    RelayInfo relay;
    relay.id = nodes_[node]->peer.id;
    relay.addresses = nodes_[node]->peer.addresses;
    relay.handshake_key = nodes_[node]->keys.current();
    return relay;
  }

  TrunkPath trunks(std::span<const int> pins) {
    std::list<RelayInfo> relays;
    std::vector<const RelayInfo*> path;
    for (const int pin : pins) path.push_back(&relays.emplace_back(info(pin)));
    return trunks_->through(path);
  }

  // It forks from shared trunks: three if it has five hops, and otherwise up to two.
  std::unique_ptr<Circuit> build(const std::vector<int>& path, const wire::HopRole& role) {
    const std::size_t pins =
        path.size() == kMostHops ? 3 : std::min<std::size_t>(path.size() - 1, 2);
    auto circuit = pins == 0
                       ? std::make_unique<Circuit>(context_, nodes_[path[0]]->peer)
                       : std::make_unique<Circuit>(context_, trunks(std::span(path).first(pins)));
    for (const int& hop : std::span(path).subspan(pins)) {
      circuit->extend(nodes_[hop]->peer.id, nodes_[hop]->keys.current(),
                      &hop == &path.back() ? role : wire::Forward{});
    }
    return circuit;
  }

  bool answers(const Watched& watched) {
    EXPECT_TRUE(run_until(loop_, [&] { return watched.reply || watched.closed; }));
    return watched.reply.has_value();
  }

  std::size_t circuits() const {
    std::size_t count = 0;
    for (const auto& node : nodes_) count += node ? node->board.circuits() : 0;
    return count;
  }
  void drop_trunks() { trunks_.emplace(context_); }

  TempFolder folder_;
  SteppedLoop loop_;
  std::vector<std::unique_ptr<Node>> nodes_;
  // No relay knows of any other.
  bool stranded_ = false;
  int directory_requests_ = 0;
  Callback<std::unique_ptr<Hop>> on_intro_;
  Links links_{loop_, {}};
  Workers workers_{loop_, 2};
  CircuitContext context_{loop_, links_, workers_};
  std::optional<SharedTrunks> trunks_{context_};
};

}  // namespace lh
