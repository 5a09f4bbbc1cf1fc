#include "daemon/lender_link.h"

#include <nlohmann/json.hpp>

#include "control/answer.h"

namespace lh {

LenderLink::LenderLink(std::unique_ptr<Socket> socket) : socket_(std::move(socket)) {
  socket_->when_readable([this] { read(); });
}

void LenderLink::send(const Json& request) {
  ++unanswered_;
  unsent_ += json_line(request) + "\n";
  write();
}

// A lender that has died is noticed by `read`.
void LenderLink::write() {
  const Transfer sent = socket_->write(bytes_of(unsent_));
  unsent_.erase(0, sent.status == Transfer::kFailed ? unsent_.size() : sent.size);
  if (!unsent_.empty()) socket_->when_writable([this] { write(); });
}

void LenderLink::read() {
  ByteArray<4096> block{};
  const Transfer got = socket_->read(block);
  if (got.status == Transfer::kEnded || got.status == Transfer::kFailed) return on_ended();
  socket_->when_readable([this] { read(); });
  for (const char next : text_of(ByteSpan(block).first(got.size))) {
    received_ += next;
    if (next != '\n') continue;
    --unanswered_;
    on_answer(Json::parse(std::exchange(received_, {})));
  }
}

}  // namespace lh
