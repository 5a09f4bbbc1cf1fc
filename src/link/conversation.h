#pragma once

#include <memory>

#include "base/callback.h"
#include "crypto/signing.h"
#include "link/channel.h"
#include "wire/fragments.h"

namespace lh {

// Whole messages over a channel, in order. Destroying it closes the channel, after the last 32 KiB
// or less that were sent; to deliver more, wait for `on_drained`.
//   Conversation talk(links.open(peer, Topic::kRoster), 1 << 20);
class Conversation final : Channel::Owner {
 public:
  // A message longer than `longest` closes it.
  Conversation(std::unique_ptr<Channel> channel, std::size_t longest);
  Conversation(const Conversation&) = delete;
  Conversation& operator=(const Conversation&) = delete;

  // The side that opened the channel must speak first.
  void send(ByteSpan message);
  // Bytes that are waiting for the peer to take them. A sender must keep this bounded.
  std::size_t backlog() const;
  void use_short_frames() {
    if (channel_) channel_->use_short_frames();
  }
  // The peer's proven identity. Nothing for a client or a host.
  const std::optional<NodeId>& peer() const { return peer_; }

  // Ends the conversation and leaves the channel open, for a new owner.
  std::unique_ptr<Channel> take_channel() { return std::move(channel_); }

  Callback<ByteSpan> on_message;
  // The backlog has become empty.
  Callback<> on_drained;
  Callback<> on_closed;

 private:
  void on_cell(Channel& channel, CellBody body) override;
  void on_sent(Channel& channel, std::size_t cells) override;
  void on_ended(Channel& channel) override;

  std::unique_ptr<Channel> channel_;
  const std::optional<NodeId> peer_;
  const std::size_t longest_;
  wire::Assembler assembler_;
};

}  // namespace lh
