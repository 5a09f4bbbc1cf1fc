#pragma once

#include "runtime/loop.h"

namespace lh {

// Finds out whether another machine has a connection that was dialled beside others. It writes no
// byte, so one that fails can be dialled again.
//
// A kernel whose backlog has filled since it answered the SYN drops the handshake's last ACK. If it
// remembers the dial, it repeats its answer after a second. If it answered with a cookie, it says
// nothing, and does not acknowledge a keep-alive. So this waits for the first, and then sends that.
class BacklogCheck {
 public:
  static constexpr Duration kRepeatWait = 1200ms;

  // The socket has just connected, and must outlive this. `patience` is for one round trip.
  // Afterwards its keep-alive must be set anew.
  BacklogCheck(Scheduler& scheduler, Socket& socket, Duration patience);

  // True if it is in the backlog, or has been accepted.
  Callback<bool> on_done;

 private:
  void listen();
  void await_acknowledgement(Time deadline);

  Scheduler& scheduler_;
  Socket& socket_;
  const Duration patience_;
  const Time connected_ = scheduler_.now();
  Timer next_look_{scheduler_};
};

}  // namespace lh
