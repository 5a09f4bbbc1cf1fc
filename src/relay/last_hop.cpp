#include "relay/last_hop.h"

namespace lh {

LastHop::LastHop(std::unique_ptr<Channel> channel, std::size_t position, noise::Responder handshake)
    : side_{std::move(channel), std::nullopt, position},
      handshake_(std::make_unique<noise::Responder>(std::move(handshake))) {
  side_.channel->set_owner(*this);
}

LastHop::LastHop(Side side) : side_(std::move(side)) { side_.channel->set_owner(*this); }

std::optional<Secret> LastHop::answer(ByteSpan reply) {
  auto finished = std::exchange(handshake_, nullptr)->write(reply);
  if (!finished) {
    side_.channel->abandon();
    return std::nullopt;
  }
  side_.ciphers = std::move(finished->transport.ciphers);
  side_.channel->append_message(finished->reply);
  return finished->transport.fork_seed;
}

void LastHop::send(ByteSpan message) {
  if (handshake_) {
    answer(message);
  } else if (side_.channel->queued() > Window::kMost) {
    side_.channel->abandon();
  } else {
    side_.write_message(message);
  }
}

void LastHop::on_cell(Channel& channel, CellBody body) {
  if (!side_.ciphers || !side_.read(body, kPayloadSize)) return channel.abandon();
  channel.release(1);
  const auto result = assembler_.add(body.first(kPayloadSize), kMostHopMessage);
  if (result == wire::Assembler::Result::kInvalid) return channel.abandon();
  channel.keep(result == wire::Assembler::Result::kPartial ? assembler_.held() : 0);
  if (result == wire::Assembler::Result::kWhole) on_message(assembler_.take());
}

void LastHop::on_ended(Channel& /*channel*/) { on_closed(); }

}  // namespace lh
