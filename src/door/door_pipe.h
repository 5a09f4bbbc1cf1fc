#pragma once

#include "session/pipe.h"

// Between a door and its client, each direction of a stream comes in pieces, each after its length.
// Three lengths are marks, with no piece: the end, a question, and the receipt that answers one
// once the far application has every byte before it. A door's end is a question too. So both sides
// can still speak when both directions have ended, which a bare socket cannot. What follows a
// question waits at the client until the service has answered it.
namespace lh {

class DoorDeframer {
 public:
  // Moves the stream's own bytes to the front, and returns how many they are.
  std::size_t take(MutableBytes bytes);
  // Up to the end of the next length.
  std::size_t before_next_piece() const;

  bool ended = false;
  bool asked = false;
  std::size_t receipts = 0;

 private:
  Bytes header_;
  std::size_t left_ = 0;
};

enum class DoorSide { kDoor, kClient };

// `await_reading` asks a question, and `delivery` is pending until its receipt. `so_far` has taken
// what was already read from the socket.
std::unique_ptr<Pipe> door_pipe(Scheduler& scheduler, std::unique_ptr<Pipe> socket, DoorSide side,
                                DoorDeframer so_far = {});

}  // namespace lh
