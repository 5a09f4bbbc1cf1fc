#pragma once

#include "base/allowance.h"
#include "roster/roster.h"

namespace lh {

// A few relays that hold one place in every path, best first. Only age and the signed roster change
// them, never a failure seen from here, and the roster only at a limited rate. So nobody can walk a
// node towards a hostile relay by knocking out the ones that it has.
struct PinnedRelays {
  struct Pin {
    NodeId id;
    WallTime expires;
    LH_FIELDS(id, expires)
  };
  struct Rules {
    std::size_t count;
    std::chrono::hours shortest_life;
    std::chrono::hours longest_life;
    // Which relays may be in the list at all, and which are better left out of it.
    Roster::Filter fits;
    Roster::Filter spare;
  };

  // A relay that is not up may be replaced this often, with this many replacements saved up.
  static constexpr std::chrono::hours kReplacementCost{4};
  static constexpr int kMostSaved = 6;

  // Returns whether anything changed.
  bool update(const Roster& roster, WallTime now, Random& random, const Rules& rules);
  bool contains(const NodeId& id) const;

  std::vector<Pin> pins;
  Allowance<WallTime> replacements{kReplacementCost, kMostSaved};
  LH_FIELDS(pins, replacements)
};

// All that an origin keeps on disk.
struct Pins {
  static constexpr std::string_view kFormat = "guards 1";

  bool update(const Roster& roster, WallTime now, Random& random, bool pin_third_hop);
  const PinnedRelays& guards_of(Colour colour) const {
    return guards.at(static_cast<std::size_t>(colour));
  }

  std::array<PinnedRelays, 2> guards;
  PinnedRelays vanguards;
  PinnedRelays third_hops;
  LH_FIELDS(guards, vanguards, third_hops)
};

}  // namespace lh
