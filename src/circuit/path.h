#pragma once

#include "circuit/pins.h"

namespace lh {

// Relays in order, from the guard. Empty if the roster has too few.
using RelayPath = std::vector<const RelayInfo*>;

// Picks the hops that are the origin's own choice: never two of one family. What the other side
// names has no say here, so it can learn nothing by naming a relay.
struct PathPicker {
  const Roster& roster;
  const Pins& pins;
  Random& random;
  // Relays to use only if there are no others.
  Roster::Filter doubted;
  // The round trip to a vanguard, if it is known. The quickest of three drawn at
  // random is used, so a second always stays in use.
  std::function<std::optional<Duration>(const NodeId& vanguard)> delay;

  // Guard, vanguard, a pinned third hop if asked for, and middle.
  RelayPath stem(const RelayInfo& guard, bool pin_third_hop) const;
  // Guard, vanguard and rendezvous point.
  RelayPath to_rendezvous(const RelayInfo& guard) const;

 private:
  bool is_quicker(const RelayPath& path, const RelayInfo& one, const RelayInfo& other) const;
  bool add_pinned(RelayPath& path, const PinnedRelays& from) const;
  bool add_any(RelayPath& path, Purpose purpose) const;
};

}  // namespace lh
