#pragma once

#include "relay/bridge.h"
#include "wire/fork.h"

namespace lh {

// A hop that has passed a fork on to the next pinned hop, and waits for the first cell back. It
// speaks to the origin only if that hop refuses, or is not reached.
class ForkForwarder final : Channel::Owner {
 public:
  ForkForwarder(Side near, std::unique_ptr<Channel> next, const wire::CircuitFork& fork);
  ForkForwarder(const ForkForwarder&) = delete;
  ForkForwarder& operator=(const ForkForwarder&) = delete;
  ~ForkForwarder();

  // As Forwarder's.
  Callback<std::unique_ptr<Bridge>> on_extended;
  Callback<> on_closed;
  // For the Bridge.
  std::function<bool()> stops_first_cell;

 private:
  void on_cell(Channel& channel, CellBody body) override;
  void on_ended(Channel& channel) override;
  void fail(std::optional<Bytes> reply);

  Side near_;
  Side far_;
};

}  // namespace lh
