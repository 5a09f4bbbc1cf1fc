#include "relay/bridge_relay.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "crypto/key_file.h"
#include "roster/bridge_colour.h"

namespace lh {
namespace {

constexpr std::size_t kMemory = std::size_t{256} << 20;

Colour colour_of_key(const Secret& secret) {
  return colour_of_bridge(NodeKey(secret).public_key());
}

}  // namespace

NodeKey bridge_key(const Path& state, Colour colour) {
  const Path file = state / "keys" / "node.key";
  if (!load_key(file, "bridge")) {
    Secret drawn = Secret::generate();
    while (colour_of_key(drawn) != colour) drawn = Secret::generate();
    std::ignore = create_key(file, "bridge", drawn);
  }
  const std::optional<Secret> secret = load_key(file, "bridge");
  if (!secret) throw Error(file.string() + " is a link to a file that does not exist");
  if (colour_of_key(*secret) != colour) {
    throw UsageError(fmt::format("the bridge in {} is {}, and a bridge keeps its colour",
                                 state.string(), name_of(other(colour))));
  }
  return NodeKey(*secret);
}

BridgeRelay::BridgeRelay(Loop& loop, const Options& options)
    : key_(bridge_key(options.state, options.colour)),
      id_(key_.public_key()),
      links_(loop, {.identity = key_,
                    .bandwidth = options.bandwidth,
                    .memory = kMemory,
                    .behind_proxy = true}),
      roster_(loop, options.network, options.state),
      follower_(loop, links_, roster_, random_, {.fallbacks = options.network.fallbacks}),
      feed_(loop, links_, roster_),
      keys_(loop, link_key(key_)),
      switchboard_(loop, links_, id_, keys_, [this](const NodeId& id) { return listing_of(id); },
                   {.first_hop_only = true}),
      endpoint_(links_.listen(*Endpoint::parse("127.0.0.1:0"))) {
  links_.heed_departures([this](const NodeId& id) { return roster_->lists(id); });
}

// Only a vanguard follows it, so nobody can have it show its address to another kind of relay.
std::optional<Listing> BridgeRelay::listing_of(const NodeId& id) const {
  const RelayInfo* relay = roster_->find(id);
  if (relay == nullptr || relay->relay_class != RelayClass::kPinnable) return std::nullopt;
  return Listing{peer_of(*relay), true, false};
}

Json BridgeRelay::status() const {
  auto trouble = roster_.trouble();
  if (!trouble) trouble = follower_.trouble();
  Json status{{"role", "bridge"},
              {"healthy", !trouble},
              {"id", to_text(id_)},
              {"colour", name_of(colour_of_bridge(id_))},
              {"roster_height", roster_->height()},
              {"links", links_.link_count()},
              {"circuits", switchboard_.circuits()},
              {"handshakes", switchboard_.handshakes()},
              {"forks", switchboard_.forks()}};
  if (trouble) status["trouble"] = *trouble;
  if (const auto notice = roster_.upgrade_notice()) status["upgrade"] = *notice;
  return status;
}

}  // namespace lh
