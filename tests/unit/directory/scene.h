#pragma once

#include <gtest/gtest.h>

#include "world.h"

namespace lh {

// A World on a calm network, for tests that tell one story.
class Scene : public World {
 public:
  using Outcome = LookupResult::Outcome;

  explicit Scene(const Options& options = {}) : World(options) {}
  Scene(const Scene&) = delete;
  Scene& operator=(const Scene&) = delete;
  ~Scene() { EXPECT_EQ(broken, ""); }

  Publisher::Status published() {
    publish();
    run(3s);
    return publisher()->status();
  }
  // Runs until the lookup is over.
  Outcome outcome(const Seen& seen) {
    while (!seen.result) run(10ms);
    return seen.result->outcome;
  }
  // With the authorities at work.
  void run_signed(Duration span) {
    for (; span > 0s; span -= 5s) {
      run(std::min<Duration>(span, 5s));
      heartbeat();
      teach_all();
    }
    run(0s);
  }
  void kill(Node relay) {
    crash(relay);
    mark_down(relay, scheduler.wall());
    teach_all();
  }
  std::size_t stored() const {
    std::size_t count = 0;
    for (Node relay = 0; relay < options.relays; ++relay) {
      if (directory(relay) != nullptr) count += directory(relay)->descriptors().count();
    }
    return count;
  }
};

}  // namespace lh
