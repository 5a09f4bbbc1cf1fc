#pragma once

#include "base/allowance.h"
#include "roster/roster.h"

namespace lh {

// A few relays that hold one place in every path, best first. Only the signed roster and its time
// change them, never a failure or a clock here, and the roster only at a limited rate. So nobody
// can walk a node towards a hostile relay by knocking out the ones that it has.
struct PinnedRelays {
  struct Pin {
    NodeId id;
    WallTime expires;
    // As last listed, so that a node which has lost its roster need ask nobody else for one.
    std::vector<Endpoint> addresses;
    LH_FIELDS(id, expires, addresses)
  };
  struct Rules {
    std::size_t count;
    // With fewer unrelated ones usable there may be no path, whichever pins come before.
    std::size_t least_usable;
    std::chrono::hours shortest_life;
    std::chrono::hours longest_life;
    // Which pinnable relays may be in the list at all, and which are better left out of it.
    Roster::Filter fits;
    Roster::Filter spare;
    // Which count as usable from this machine. The others keep their places, since it may move
    // back.
    Roster::Filter in_reach = [](const RelayInfo& /*relay*/) { return true; };
    Roster::Filter may_draw = [](const RelayInfo& /*relay*/) { return true; };
    // New pins come from the faster of those that fit, if they are many.
    bool fast = false;
    // The last place goes to a relay with IPv6 if no other has, and half of the weight does.
    bool wants_ipv6 = false;
  };

  // A relay that is not up may be replaced this often, with this many replacements saved up. The
  // last is kept for a list that has too few usable pins.
  static constexpr std::chrono::hours kReplacementCost{4};
  static constexpr int kMostSaved = 6;

  // Returns whether anything changed.
  bool update(const Roster& roster, Random& random, const Rules& rules);
  bool contains(const NodeId& id) const;

  std::vector<Pin> pins;
  Allowance<WallTime> replacements{kReplacementCost, kMostSaved};
  LH_FIELDS(pins, replacements)
};

// All that an origin keeps on disk.
//
// A visitor with one middle sees vanguards or third hops come and go, and can strike each off its
// list of possible guards. So a secret splits the relays in two, for good. Guards come from the
// hidden half, and later pins from the shown one.
struct Pins {
  static constexpr std::string_view kFormat = "guards 3";
  // Of each colour.
  static constexpr std::size_t kGuards = 3;
  struct Needs {
    // A third hop is pinned, and vanguards last longer.
    bool third_hop = false;
    // By the user's settings.
    Roster::Filter may_dial = [](const RelayInfo& /*relay*/) { return true; };
    // By those and the machine's routes. Only such guards are drawn.
    Roster::Filter can_dial = [](const RelayInfo& /*relay*/) { return true; };
    // For each colour, whether its guards have failed for a whole Seclusion. Until then a missing
    // route is an outage like any other, and adds no guard.
    std::array<bool, 2> given_up{};
    // More than any pinnable relay is sure to carry: see Rules.
    bool fast = false;
  };

  // A roster that is older than the one behind the last change says nothing.
  bool update(const Roster& roster, Random& random, const Needs& needs);
  const PinnedRelays& guards_of(Colour colour) const {
    return guards.at(static_cast<std::size_t>(colour));
  }
  bool shuns(const NodeId& id) const { return std::ranges::count(shunned, id) > 0; }
  // The pinnable relays to ask for the roster when no guard answers, in the order of
  // `outsider_key`. None is pinned. The hidden half comes first, since it will never supply a
  // vanguard.
  std::vector<const RelayInfo*> outsiders(const Roster& roster) const;
  // Lowest first, that is a draw by weight which `split` fixes for good.
  double outsider_key(const NodeId& id, std::uint64_t weight = 1) const;

  std::array<PinnedRelays, 2> guards;
  PinnedRelays vanguards;
  PinnedRelays third_hops;
  Digest network;
  // Drawn by the first `update`, and stored with the first pin that it decides.
  std::optional<Secret> split;
  // Of the roster by which they last changed.
  Height height = 0;
  // Not stored here. Pins that a newer roster than the present one ruled out: see UnfitRecord.
  std::vector<NodeId> shunned;
  LH_FIELDS(guards, vanguards, third_hops, network, split, height)
};

}  // namespace lh
