#include "backend/http_turns.h"

#include <algorithm>

namespace lh {
namespace {

using Kind = HttpMessage::Kind;
using Stage = HttpMessage::Stage;

constexpr std::size_t kHeaviestHead = 16 << 10;
// What the parser keeps for a line, besides its text.
constexpr std::size_t kLineWeight = 64;
constexpr std::size_t kMostPipelined = 64;

}  // namespace

bool HttpTurns::Direction::take(ByteSpan& bytes) {
  const bool in_head = message->stage() == Stage::kHead;
  const std::size_t used = message->take(bytes);
  if (in_head) head_weight += used + (kLineWeight * std::ranges::count(bytes.first(used), '\n'));
  bytes = bytes.subspan(used);
  return message->stage() != Stage::kMalformed && head_weight <= kHeaviestHead;
}

void HttpTurns::take_request(ByteSpan bytes) {
  while (!lasting_ && !bytes.empty()) {
    HttpMessage& message =
        request_.message ? *request_.message : request_.message.emplace(Kind::kRequest);
    const bool in_head = message.stage() == Stage::kHead;
    if (!request_.take(bytes) || owed_.size() > kMostPipelined) return give_up();
    if (in_head && message.stage() != Stage::kHead) {
      owed_.push_back(message.method() == "HEAD" ? Kind::kResponseToHead : Kind::kResponse);
    }
    if (message.stage() == Stage::kComplete) request_ = {};
  }
}

void HttpTurns::take_response(ByteSpan bytes) {
  while (!lasting_ && !bytes.empty()) {
    if (owed_.empty()) return give_up();
    HttpMessage& message =
        response_.message ? *response_.message : response_.message.emplace(owed_.front());
    if (!response_.take(bytes)) return give_up();
    if (message.stage() != Stage::kComplete) continue;
    if (message.status() == 101) return give_up(State::kUpgraded);
    if (message.status() >= 200) owed_.erase(owed_.begin());
    response_ = {};
  }
}

HttpTurns::State HttpTurns::state() const {
  if (lasting_) return *lasting_;
  if (request_.message) return State::kUploading;
  return owed_.empty() ? State::kIdle : State::kAnswering;
}

void HttpTurns::give_up(State lasting) {
  *this = {};
  lasting_ = lasting;
}

}  // namespace lh
