#pragma once

#include "link/channel.h"
#include "link/socket.h"
#include "wire/cell.h"

namespace lh {

// A relay or an authority, as the roster or the network file gives it.
struct Peer {
  NodeId id;
  // Tried in order.
  std::vector<Endpoint> addresses;
};

// All of one node's links. It dials when a channel needs one, and must outlive its channels.
class Links {
 public:
  struct Options {
    // Nothing for clients and hosts, which stay anonymous.
    std::optional<NodeKey> identity;
    // The address to dial from.
    std::optional<Endpoint> source;
    // Bytes a second sent on all links together; 0 for no limit.
    std::uint64_t bandwidth = 0;
    // Bytes in all queues together. Past it, whatever holds the oldest data is closed.
    std::size_t memory = std::size_t{64} << 20;
  };

  Links(Loop& loop, Options options);

  // Throws Error.
  void listen(const Endpoint& endpoint);
  // Takes the channels that peers open for `topic`. Others are closed.
  void serve(Topic topic, std::function<void(std::unique_ptr<Channel>)> accept);

  // Usable at once. It closes if the peer cannot be reached, or is not who it should be.
  std::unique_ptr<Channel> open(const Peer& peer, Topic topic);

  // Pings a peer, dialling if need be. A peer that stays silent for about 3 s loses its link.
  void probe(const Peer& peer, std::function<void(bool alive)> done);
  // The same on a new connection to the given address, which shows that others can dial it.
  void probe_address(const NodeId& id, const Endpoint& address, std::function<void(bool)> done);
};

}  // namespace lh
