#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "base/rate.h"
#include "base/time.h"
#include "crypto/signing.h"

namespace lh {

// Behind which guards the network has lately shown that it is short of capacity. There a slow step
// says nothing against its relays, and another try would only add to the queue. It never affects
// which relays are picked. Guards are kept apart so that one cannot show in the other's traffic.
// It holds a few bytes for each guard.
class Strain {
 public:
  static constexpr Duration kLongest = 3s;

  bool behind(const NodeId& guard, Time now) const {
    const auto found = notes_.find(guard);
    return found != notes_.end() && now < std::max(found->second.until, found->second.lag_until);
  }

  // Every other try would wait for the same guard.
  void hold(const NodeId& guard, Time now, Duration lasting) {
    Time& until = notes_[guard].until;
    until = std::max(until, now + std::min(lasting, kLongest));
  }
  // The newest first hop replaces what earlier ones showed.
  void lag_until(const NodeId& guard, Time until) { notes_[guard].lag_until = until; }
  // `relay` is the guard, or the vanguard through which the refusal came. One full relay is better
  // gone around, and a vanguard can forge refusals, so that takes two vanguards in a row.
  // A busy host meets that by chance every few seconds, so most of its tries must be refused too.
  void refused(const NodeId& guard, const NodeId& relay, Time now) {
    Note& note = notes_[guard];
    note.refusals.count(now);
    const auto before = std::exchange(note.refuser, relay);
    const bool mostly = note.refusals.per_second(now) > note.builds.per_second(now);
    if (relay == guard || (before && before != relay && mostly)) hold(guard, now, kLongest);
  }
  void built(const NodeId& guard, Time now) {
    Note& note = notes_[guard];
    note.builds.count(now);
    note.refuser.reset();
  }

 private:
  struct Note {
    Time until;
    Time lag_until;
    // The last to refuse, unless a circuit has been built since.
    std::optional<NodeId> refuser;
    Rate builds{1s};
    Rate refusals{1s};
  };
  std::map<NodeId, Note> notes_;
};

}  // namespace lh
