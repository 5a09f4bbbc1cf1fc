#include "service/backlog_check.h"

namespace lh {
namespace {

constexpr Duration kLookGap = 50ms;

}  // namespace

BacklogCheck::BacklogCheck(Scheduler& scheduler, Socket& socket, Duration patience)
    : scheduler_(scheduler), socket_(socket), patience_(patience) {
  next_look_.start(kLookGap, [this] { listen(); });
}

void BacklogCheck::listen() {
  const Socket::Received received = socket_.received();
  if (received.bytes > 0 || received.packets > 1) return on_done(received.bytes > 0);
  if (scheduler_.now() < connected_ + kRepeatWait)
    return next_look_.start(kLookGap, [this] { listen(); });
  socket_.keep_alive(1s);
  await_acknowledgement(scheduler_.now() + patience_);
}

// Bytes prove nothing now. A keep-alive can pass for a cookie's ACK, and so open a connection that
// sends, but is one byte out of step and takes nothing. Its acknowledgements do not count here.
void BacklogCheck::await_acknowledgement(Time deadline) {
  const Time now = scheduler_.now();
  if (now - socket_.progress().since_acknowledgement > connected_ + kRepeatWait / 2)
    return on_done(true);
  if (now >= deadline) return on_done(false);
  next_look_.start(kLookGap, [this, deadline] { await_acknowledgement(deadline); });
}

}  // namespace lh
