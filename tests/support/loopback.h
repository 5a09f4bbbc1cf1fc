#pragma once

#include "link/links.h"

namespace lh {

inline Endpoint any_loopback_port() { return *Endpoint::parse("127.0.0.1:0"); }

// Runs the loop until `done` holds. False if that takes longer than `limit`.
inline bool run_until(Loop& loop, const std::function<bool()>& done, Duration limit = 30s) {
  const Time deadline = loop.now() + limit;
  Timer timer(loop);
  while (!done()) {
    if (loop.now() > deadline) return false;
    timer.start(1ms, [&] { loop.stop(); });
    loop.run();
  }
  return true;
}

inline void run_for(Loop& loop, Duration span) {
  run_until(
      loop, [] { return false; }, span);
}

// Links with a new identity, listening on loopback.
struct ListeningNode {
  explicit ListeningNode(Loop& loop, Links::Options options = {})
      : links(loop, (options.identity = key, options)),
        peer{key.public_key(), {links.listen(any_loopback_port())}} {}

  NodeKey key{Secret::generate()};
  Links links;
  Peer peer;
};

}  // namespace lh
