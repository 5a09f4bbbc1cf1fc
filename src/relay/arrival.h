#pragma once

#include "relay/trunk_table.h"

namespace lh {

// A fork whose step has been taken, and whose tag was right.
struct OpenedFork {
  std::size_t position = 0;
  TrunkId trunk;
  ForkKeys keys;
  wire::ForkRequest request;
};

// A circuit's channel, until its first message is whole.
class Arrival final : Channel::Owner {
 public:
  Arrival(TrunkTable& trunks, std::unique_ptr<Channel> channel);
  Arrival(const Arrival&) = delete;
  Arrival& operator=(const Arrival&) = delete;

  // After any of these, the owner must destroy this. `size` is the message's.
  Callback<wire::Create&, std::size_t /*size*/> on_create;
  Callback<OpenedFork&, std::size_t /*size*/> on_fork;
  Callback<> on_closed;

  std::unique_ptr<Channel> take_channel() { return std::move(channel_); }

 private:
  void on_cell(Channel& channel, CellBody body) override;
  void on_ended(Channel& /*channel*/) override { on_closed(); }
  bool take_step(ByteSpan front);
  void finish(ByteSpan message);

  TrunkTable& trunks_;
  std::unique_ptr<Channel> channel_;
  wire::Assembler assembler_;
  std::optional<ForkKeys> keys_;
};

}  // namespace lh
