#pragma once

#include "session/pipe.h"

// Between a door and its client, each direction of a stream comes in pieces, each after a header
// with its length. Other headers are marks: the end, a question, and a receipt. So both sides can
// still speak when both directions have ended, which a bare socket cannot. A door asks about its
// end.
namespace lh {

// All that one side has said, apart from its bytes.
struct DoorMarks {
  bool ended = false;
  std::uint64_t question = 0;
  Confirmed confirmed;
  bool operator==(const DoorMarks&) const = default;
};

class DoorDeframer {
 public:
  // Moves the stream's own bytes to the front, and returns how many they are.
  std::size_t take(MutableBytes bytes);

  DoorMarks marks;

 private:
  Bytes header_;
  std::size_t left_ = 0;
};

enum class DoorSide { kDoor, kClient };

// If its end is asked about, `delivery` is pending until the receipt. `so_far` has taken what was
// already read from the socket.
std::unique_ptr<Pipe> door_pipe(Scheduler& scheduler, std::unique_ptr<Pipe> socket, DoorSide side,
                                DoorDeframer so_far = {});

}  // namespace lh
