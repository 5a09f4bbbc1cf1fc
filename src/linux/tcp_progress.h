#pragma once

#include "runtime/socket.h"

namespace lh {

// Socket::progress for a real socket. A relay asks about each of its thousands of idle links again
// and again, so the kernel is left alone while its answer cannot change.
class TcpProgress {
 public:
  // `since_acknowledgement` is kept up only while something is unacknowledged.
  Socket::Progress of(int descriptor);
  // Bytes or the end have been written.
  void note_write() { settled_round_trip_ = {}; }

 private:
  // Not zero once all that was written has been sent and acknowledged.
  Duration settled_round_trip_{};
};

}  // namespace lh
