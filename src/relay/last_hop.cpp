#include "relay/last_hop.h"

namespace lh {

LastHop::LastHop(std::unique_ptr<Channel> channel, std::size_t position, noise::Responder handshake)
    : side_{std::move(channel), std::nullopt, position},
      handshake_(std::make_unique<noise::Responder>(std::move(handshake))) {
  side_.channel->set_owner(*this);
}

void LastHop::send(ByteSpan message) {
  if (const auto handshake = std::move(handshake_)) {
    auto finished = handshake->write(message);
    if (!finished) return side_.channel->abandon();
    side_.ciphers = std::move(finished->transport.ciphers);
    return side_.channel->append_message(finished->reply);
  }
  if (side_.channel->queued() > Window::kMost) return side_.channel->abandon();
  ByteArray<kPayloadSize> piece{};
  do {
    wire::write_fragment(message, piece);
    side_.write(piece);
  } while (!message.empty());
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
