#pragma once

#include "wire/chain.h"

// How a relay that keeps being late comes to be marked. See docs/protocol/authority.md.
namespace lh::wire {

// An extension of Beat. The relay is late, by its own word.
struct RunningLate {
  static constexpr ExtensionTag kTag = may_ignore(3);

  // Its process did not run. Only this is said by a pinnable relay, since a queue would show which
  // guard a flooded service uses.
  bool stalled = false;
  LH_FIELDS(stalled)
};

// An extension of Report: the relays that should gain the mark, or lose the one that they have.
struct LateMarkChanges {
  static constexpr ExtensionTag kTag = may_ignore(1);

  std::vector<Place> places;
  LH_FIELDS(places)
};

// An empty attribute of a relay.
inline constexpr ExtensionTag kLateMark = may_ignore(1);

}  // namespace lh::wire
