#pragma once

#include "crypto/noise.h"
#include "relay/hop.h"
#include "relay/side.h"
#include "wire/fragments.h"

namespace lh {

// A circuit that ends at this relay, from the first half of its handshake on.
class LastHop final : public Hop, Channel::Owner {
 public:
  LastHop(std::unique_ptr<Channel> channel, std::size_t position, noise::Responder handshake);
  // One that has its keys from a fork.
  explicit LastHop(Side side);

  void send(ByteSpan message) override;
  void allow_late_signal() { side_.may_say_late = true; }
  bool may_say_late() const override { return side_.may_say_late; }
  void say_late() override {
    if (!handshake_ && side_.ciphers) side_.say_late();
  }
  // Sends the handshake's reply, as the first `send` does, and gives noise::Transport's fork seed.
  std::optional<Secret> answer(ByteSpan reply);
  const Channel& channel() const { return *side_.channel; }
  std::size_t position() const { return side_.position; }
  bool forked() const { return forked_; }
  // Whether the origin has left a message unfinished.
  bool in_message() const { return assembler_.in_message(); }
  // For a Bridge, after the handshake's reply.
  Side take_side() { return std::move(side_); }

 private:
  void on_cell(Channel& channel, CellBody body) override;
  void on_ended(Channel& channel) override;
  void on_rest(Channel& /*channel*/) override { side_.rest(); }

  Side side_;
  const bool forked_ = side_.ciphers.has_value();
  std::unique_ptr<noise::Responder> handshake_;
  wire::Assembler assembler_;
};

}  // namespace lh
