#pragma once

#include "base/endpoint.h"
#include "system/system_loop.h"

namespace lh {

inline Endpoint any_loopback_port() { return *Endpoint::parse("127.0.0.1:0"); }

// Runs the loop until `done` holds. False if that takes longer than `limit`.
inline bool run_until(SystemLoop& loop, const std::function<bool()>& done, Duration limit = 30s) {
  const Time deadline = loop.now() + limit;
  Timer timer(loop);
  while (!done()) {
    if (loop.now() > deadline) return false;
    timer.start(1ms, [&] { loop.stop(); });
    loop.run();
  }
  return true;
}

inline void run_for(SystemLoop& loop, Duration span) {
  run_until(
      loop, [] { return false; }, span);
}

}  // namespace lh
