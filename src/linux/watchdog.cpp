#include "linux/watchdog.h"

#include <csignal>
#include <system_error>

#include "base/error.h"

namespace lh {

Watchdog::Watchdog(Duration limit) {
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGKILL;
  if (timer_create(CLOCK_MONOTONIC, &event, &timer_) != 0)
    throw Error("cannot make a timer: " + std::generic_category().message(errno));
  feed(limit);
}

void Watchdog::feed(Duration limit) {
  const itimerspec due{.it_value = {.tv_sec = limit / 1s, .tv_nsec = limit % 1s / 1ns}};
  timer_settime(timer_, 0, &due, nullptr);
}

}  // namespace lh
