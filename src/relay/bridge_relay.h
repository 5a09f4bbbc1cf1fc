#pragma once

#include "base/json.h"
#include "feed/follower.h"
#include "feed/server.h"
#include "relay/switchboard.h"

namespace lh {

// Loads the identity key in a bridge's state folder, or makes one of that colour. Throws UsageError
// if the stored one has the other.
NodeKey bridge_key(const Path& state, Colour colour);

// An unlisted relay that is only ever a first hop. It listens on loopback alone, for the pluggable
// transport that stands in front of it.
class BridgeRelay {
 public:
  struct Options {
    NetworkFile network;
    Path state;
    Colour colour{};
    // Bytes a second; 0 for no limit.
    std::uint64_t bandwidth = 0;
  };

  BridgeRelay(Loop& loop, const Options& options);

  const NodeId& id() const { return id_; }
  const Endpoint& endpoint() const { return endpoint_; }
  const RosterView& roster() const { return roster_; }
  const Follower& follower() const { return follower_; }
  Json status() const;
  void set_bandwidth(std::uint64_t bandwidth) { links_.set_bandwidth(bandwidth); }

 private:
  std::optional<Listing> listing_of(const NodeId& id) const;

  const NodeKey key_;
  const NodeId id_;
  Random random_;
  Links links_;
  RosterView roster_;
  Follower follower_;
  FeedServer feed_;
  HandshakeKeys keys_;
  Switchboard switchboard_;
  const Endpoint endpoint_;
};

}  // namespace lh
