#pragma once

#include <thread>

#include "base/polling.h"

namespace lh {

// Blocks this thread until `holds` returns true. False if it has paused for `patience` by then.
template <class Condition>
bool wait_until(Duration patience, const Condition& holds) {
  for (PollPauses pauses; !holds(); std::this_thread::sleep_for(pauses.next())) {
    if (pauses.total() >= patience) return false;
  }
  return true;
}

}  // namespace lh
