#pragma once

#include <map>
#include <optional>

#include "base/hash_map.h"
#include "circuit/pace.h"
#include "crypto/signing.h"

namespace lh {

// What this node's circuits through one guard have lately shown of relays. A doubt only steers the
// choice among relays that could have been picked anyway, and never changes the guards or
// vanguards.
class Survey {
 public:
  // A reply has come through the relay.
  void heard(const NodeId& relay, Time now) { notes_[relay] = {.heard = now}; }

  // Something that was sent through the relay at `since` is overdue.
  void doubt(const NodeId& relay, Time since, Time now) {
    Note& note = notes_[relay];
    if (note.heard < since) last_doubt_ = note.doubted = now;
  }

  bool doubted(const NodeId& relay, Time now) const {
    return doubted_since(relay, now - kDoubtLife);
  }
  bool doubted_since(const NodeId& relay, Time since) const {
    const auto found = notes_.find(relay);
    return found != notes_.end() && found->second.doubted > since;
  }

  // Relays may be failing, so paths should differ from each other more than they should be quick.
  bool uneasy(Time now) const { return last_doubt_ > now - kUnease; }

  // A handshake with a vanguard took so long.
  void timed(const NodeId& vanguard, Duration taken, Time now) {
    Timing& timing = timings_.try_emplace(vanguard, Timing{now}).first->second;
    timing.least = std::min(timing.least, taken);
    ++timing.samples;
  }
  // Nothing until there have been two, since the first may have waited for a link.
  std::optional<Duration> delay(const NodeId& vanguard) const {
    const auto found = timings_.find(vanguard);
    if (found == timings_.end() || found->second.samples < 2) return std::nullopt;
    return found->second.least;
  }

  void forget_old(Time now) {
    std::erase_if(timings_,
                  [&](const auto& entry) { return entry.second.since + kTimingLife <= now; });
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
  static constexpr Duration kUnease = 2s;
  static constexpr Duration kTimingLife = 1h;
  struct Timing {
    Time since;
    Duration least = Duration::max();
    std::uint64_t samples = 0;
  };
  HashMap<NodeId, Note> notes_;
  Time last_doubt_ = Time::min();
  std::map<NodeId, Timing> timings_;
};

}  // namespace lh
