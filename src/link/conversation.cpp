#include "link/conversation.h"

namespace lh {

Conversation::Conversation(std::unique_ptr<Channel> channel, std::size_t longest)
    : channel_(std::move(channel)), peer_(channel_->peer()), longest_(longest) {
  channel_->set_owner(*this);
}

void Conversation::send(ByteSpan message) {
  if (channel_) channel_->append_message(message);
}

std::size_t Conversation::backlog() const { return channel_ ? channel_->queued() * kCellSize : 0; }

void Conversation::on_cell(Channel& channel, CellBody body) {
  channel.release(1);
  const auto result = assembler_.add(body, longest_);
  if (result == wire::Assembler::Result::kInvalid) return on_ended(channel);
  channel.keep(result == wire::Assembler::Result::kPartial ? assembler_.held() : 0);
  if (result == wire::Assembler::Result::kWhole) on_message(assembler_.take());
}

void Conversation::on_sent(Channel& channel, std::size_t /*cells*/) {
  if (channel.queued() == 0) on_drained();
}

void Conversation::on_ended(Channel& /*channel*/) {
  channel_.reset();
  on_closed();
}

}  // namespace lh
