#pragma once

#include <memory>

#include "base/callback.h"
#include "crypto/signing.h"
#include "link/channel.h"

namespace lh {

// Whole messages over a channel, in order. Destroying it closes the channel, after the last 32 KiB
// or less that were sent; to deliver more, wait for `on_drained`.
//   Conversation talk(links.open(peer, Topic::kRoster), 1 << 20);
class Conversation {
 public:
  // A message longer than `longest` closes it.
  Conversation(std::unique_ptr<Channel> channel, std::size_t longest);

  void send(ByteSpan message);
  // Bytes that are waiting for the peer to take them. A sender must keep this bounded.
  std::size_t backlog() const;
  // The peer's proven identity. Nothing for a client or a host.
  const std::optional<NodeId>& peer() const;

  Callback<ByteSpan> on_message;
  // The backlog has become empty.
  Callback<> on_drained;
  Callback<> on_closed;
};

}  // namespace lh
