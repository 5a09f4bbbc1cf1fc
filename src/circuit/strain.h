#pragma once

#include <map>

#include "base/time.h"
#include "crypto/signing.h"

namespace lh {

// Behind which guards the network has lately shown that it is short of capacity. There a slow step
// says nothing against its relays, and another try would only add to the queue. It never affects
// which relays are picked. Guards are kept apart so that one cannot show in the other's traffic.
class Strain {
 public:
  void note(const NodeId& guard, Time now, Duration lasting) {
    std::erase_if(until_, [&](const auto& entry) { return entry.second <= now; });
    Time& until = until_[guard];
    until = std::max(until, now + lasting);
  }
  bool behind(const NodeId& guard, Time now) const {
    const auto found = until_.find(guard);
    return found != until_.end() && now < found->second;
  }

 private:
  std::map<NodeId, Time> until_;
};

}  // namespace lh
