#pragma once

#include <vector>

#include "http/http_message.h"

namespace lh {

// Follows both directions of an HTTP/1 connection, to tell which end the other is waiting for. It
// holds at most one head of each, of 16 KiB.
class HttpTurns {
 public:
  enum class State : std::uint8_t {
    // Every request has been answered, and no other has begun.
    kIdle,
    // A part of a request has come.
    kUploading,
    // A whole request awaits its answer, or the rest of that.
    kAnswering,
    kUpgraded,
    // It cannot be followed.
    kOpaque,
  };

  void take_request(ByteSpan bytes);
  void take_response(ByteSpan bytes);
  State state() const;
  void give_up(State lasting = State::kOpaque);

 private:
  struct Direction {
    // Takes what belongs to the message's present stage. False if it cannot be followed.
    bool take(ByteSpan& bytes);
    std::optional<HttpMessage> message;
    std::size_t head_weight = 0;
  };

  Direction request_;
  Direction response_;
  // For each request whose head has come, and whose answer has not ended.
  std::vector<HttpMessage::Kind> owed_;
  // Once it is followed no further.
  std::optional<State> lasting_;
};

}  // namespace lh
