#pragma once

#include "guard/pins.h"

namespace lh {

// Relays in order, from the guard. Empty if the roster has too few.
using RelayPath = std::vector<const RelayInfo*>;

// The vanguards that may follow that guard.
RelayPath vanguards_behind(const RelayInfo& guard, const Roster& roster, const Pins& pins);

// Picks the hops that are the origin's own choice. No pin follows one of its own family. A
// visible hop is drawn by weight and by nothing else: whatever it avoided, or favoured, would show
// the pins to someone who counts.
struct PathPicker {
  const Roster& roster;
  // For the hops after the vanguard: see SettledRoster.
  const Roster& settled;
  const Pins& pins;
  Random& random;
  // Vanguards to use only if there are no others.
  std::function<bool(const NodeId& vanguard)> is_avoided;
  // The round trip to a vanguard, if it is known. The quickest of three drawn at random is used, so
  // a second always stays in use.
  std::function<std::optional<Duration>(const NodeId& vanguard)> delay;

  // Guard, vanguard, a pinned third hop if asked for, and middle.
  RelayPath stem(const RelayInfo& guard, bool pin_third_hop) const;

 private:
  bool is_quicker(const RelayInfo& one, const RelayInfo& other) const;
  const RelayInfo* pick_vanguard(const RelayInfo& guard) const;
};

}  // namespace lh
