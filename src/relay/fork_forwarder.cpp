#include "relay/fork_forwarder.h"

#include "wire/codec.h"

namespace lh {

ForkForwarder::ForkForwarder(Side near, std::unique_ptr<Channel> next,
                             const wire::CircuitFork& fork)
    : near_(std::move(near)), far_{std::move(next), std::nullopt, near_.position + 1} {
  near_.channel->set_owner(*this);
  far_.channel->set_owner(*this);
  far_.channel->take_cause_of(*near_.channel);
  far_.channel->append_message(wire::encode<wire::Opening>(fork));
}

// A closed channel's last cells leave first, so this fork would pass earlier ones and spend their
// steps.
ForkForwarder::~ForkForwarder() {
  if (far_.channel) far_.channel->abandon();
}

void ForkForwarder::on_cell(Channel& channel, CellBody body) {
  const std::size_t size = layer_size(far_.position);
  if (&channel != far_.channel.get() || !far_.read(body, size)) return on_closed();
  if (all_zero(body)) return fail(Bytes());
  channel.release(1);
  near_.write(body.first(size));
  auto bridge = std::make_unique<Bridge>(std::move(near_), std::move(far_), size);
  bridge->stops_first_cell = std::move(stops_first_cell);
  on_extended(std::move(bridge));
}

void ForkForwarder::on_ended(Channel& channel) {
  &channel == far_.channel.get() ? fail(std::nullopt) : on_closed();
}

void ForkForwarder::fail(std::optional<Bytes> reply) {
  near_.write_message(wire::encode(wire::Extended{0, std::move(reply)}));
  on_closed();
}

}  // namespace lh
