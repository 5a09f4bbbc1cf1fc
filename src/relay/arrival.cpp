#include "relay/arrival.h"

#include "wire/codec.h"

namespace lh {

Arrival::Arrival(TrunkTable& trunks, std::unique_ptr<Channel> channel)
    : trunks_(trunks), channel_(std::move(channel)) {
  channel_->set_owner(*this);
}

void Arrival::on_cell(Channel& channel, CellBody body) {
  channel.release(1);
  const bool first = !assembler_.in_message();
  const auto result = assembler_.add(body, kMostHopMessage);
  if (result == wire::Assembler::Result::kInvalid ||
      (first && !take_step(body.subspan(wire::kFragmentHeader)))) {
    return on_closed();
  }
  channel.keep(result == wire::Assembler::Result::kPartial ? assembler_.held() : 0);
  if (result == wire::Assembler::Result::kWhole) finish(assembler_.take());
}

// True too if the message does not begin as a fork does.
bool Arrival::take_step(ByteSpan front) {
  // Encoded as the front of an Opening is.
  std::variant<std::monostate, wire::ForkStep> head;
  if (!wire::Reader(front).get(head) || head.index() == 0) return true;
  keys_ = trunks_.take_step(std::get<wire::ForkStep>(head), *channel_);
  return keys_.has_value();
}

void Arrival::finish(ByteSpan message) {
  auto opening = wire::decode<wire::Opening>(message);
  if (!opening) return on_closed();
  if (auto* create = std::get_if<wire::Create>(&*opening))
    return on_create(*create, message.size());
  const auto& fork = std::get<wire::CircuitFork>(*opening);
  auto request = keys_ ? trunks_.open(fork, *keys_, *channel_) : std::nullopt;
  if (!request) return on_closed();
  OpenedFork opened{fork.head.position, fork.head.trunk, *keys_, std::move(*request)};
  on_fork(opened, message.size());
}

}  // namespace lh
