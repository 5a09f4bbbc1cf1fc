#pragma once

#include "session/pipe.h"

// What a client sends to `connect` comes in pieces, each after its length, and a length of zero is
// the service's end. The socket's own end then says that every byte of the other direction has
// reached the service's backend, which could not be told once both directions were shut. A door
// that asks for `receipts` hears that at once, by a length of all ones with no piece after it.
namespace lh {

// Frames all that is written to `socket`, whose buffer must be empty, after a line feed.
std::unique_ptr<Pipe> framed_for_door(std::unique_ptr<Pipe> socket, bool receipts);

class DoorDeframer {
 public:
  // Appends the stream's own bytes to `into`.
  void take(ByteSpan bytes, Bytes& into);
  bool ended() const { return ended_; }
  bool has_receipt() const { return has_receipt_; }

 private:
  Bytes header_;
  std::size_t left_ = 0;
  bool ended_ = false;
  bool has_receipt_ = false;
};

}  // namespace lh
