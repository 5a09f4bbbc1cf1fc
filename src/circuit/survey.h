#pragma once

#include "base/hash_map.h"
#include "circuit/pace.h"
#include "crypto/signing.h"

namespace lh {

// What this node's own circuits have lately shown of relays. A doubt only steers the choice among
// relays that could have been picked anyway, and never changes the guards or vanguards.
class Survey {
 public:
  // A reply has come through the relay.
  void heard(const NodeId& relay, Time now) { notes_[relay] = {.heard = now}; }

  // Something that was sent through the relay at `since` is overdue.
  void doubt(const NodeId& relay, Time since, Time now) {
    Note& note = notes_[relay];
    if (note.heard < since) note.doubted = now;
  }

  bool doubted(const NodeId& relay, Time now) const {
    return doubted_since(relay, now - kDoubtLife);
  }
  bool doubted_since(const NodeId& relay, Time since) const {
    const auto found = notes_.find(relay);
    return found != notes_.end() && found->second.doubted > since;
  }

  void forget_old(Time now) {
    std::erase_if(notes_, [&](const auto& entry) {
      return std::max(entry.second.heard, entry.second.doubted) + kDoubtLife <= now;
    });
  }

 private:
  // By then the roster has marked a dead relay down.
  static constexpr Duration kDoubtLife = 20s;
  struct Note {
    Time heard = Time::min();
    Time doubted = Time::min();
  };
  HashMap<NodeId, Note> notes_;
};

}  // namespace lh
