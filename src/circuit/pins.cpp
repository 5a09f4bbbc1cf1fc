#include "circuit/pins.h"

#include <algorithm>

#include "wire/stored.h"

namespace lh {
namespace {

using std::chrono::days;

// A relay that is down for less than this keeps its place.
constexpr std::chrono::hours kGrace{1};

// As release 0.1.0 stored them.
struct FirstFormat {
  static constexpr std::string_view kFormat = "guards 1";
  struct Pin {
    NodeId id;
    WallTime expires;
    LH_FIELDS(id, expires)
  };
  struct List {
    PinnedRelays migrated() const {
      PinnedRelays list{.replacements = replacements};
      for (const Pin& pin : pins) list.pins.push_back({pin.id, pin.expires});
      return list;
    }
    std::vector<Pin> pins;
    Allowance<WallTime> replacements = PinnedRelays().replacements;
    LH_FIELDS(pins, replacements)
  };
  std::array<List, 2> guards;
  List vanguards;
  List third_hops;
  LH_FIELDS(guards, vanguards, third_hops)
};

}  // namespace

std::optional<Pins> Pins::restore(const Path& file, const Digest& network) {
  if (const auto old = wire::restore_if_in_format<FirstFormat>(file)) {
    return Pins{{old->guards[0].migrated(), old->guards[1].migrated()},
                old->vanguards.migrated(),
                old->third_hops.migrated(),
                network};
  }
  auto pins = wire::restore<Pins>(file);
  return pins && pins->network == network ? pins : std::nullopt;
}

bool PinnedRelays::contains(const NodeId& id) const {
  return std::ranges::find(pins, id, &Pin::id) != pins.end();
}

bool PinnedRelays::update(const Roster& roster, WallTime now, Random& random, const Rules& rules) {
  const auto listed = [&](const Pin& pin) {
    const RelayInfo* relay = roster.find(pin.id);
    return relay != nullptr && may_be_pin(*relay) && rules.fits(*relay) ? relay : nullptr;
  };
  const auto is_usable = [&](const Pin& pin) {
    return listed(pin) != nullptr && listed(pin)->up() && rules.in_reach(*listed(pin));
  };
  const auto is_lost = [&](const Pin& pin) {
    const RelayInfo* relay = listed(pin);
    return relay == nullptr || (!relay->up() && *relay->down_since + kGrace < now);
  };
  const auto add = [&] {
    const auto is_new = [&](const RelayInfo& relay) {
      return rules.fits(relay) &&
             std::ranges::none_of(pins,
                                  [&](const Pin& pin) {
                                    return listed(pin) != nullptr &&
                                           same_family(relay, *listed(pin));
                                  }) &&
             rules.in_reach(relay);
    };
    const RelayInfo* relay = roster.pick(random, Purpose::kGuard, [&](const RelayInfo& candidate) {
      return is_new(candidate) && !(rules.spare && rules.spare(candidate));
    });
    if (relay == nullptr) relay = roster.pick(random, Purpose::kGuard, is_new);
    if (relay == nullptr) return false;
    const Duration life = random.between(rules.shortest_life, rules.longest_life);
    pins.push_back({relay->id, now + std::chrono::floor<std::chrono::seconds>(life)});
    return true;
  };

  bool changed = std::erase_if(pins, [&](const Pin& pin) { return pin.expires < now; }) > 0;
  while (pins.size() < rules.count && add()) changed = true;

  while (replacements.left(now) > 0) {
    const auto lost = std::ranges::find_if(pins, is_lost) - pins.begin();
    const bool replace = lost < std::ssize(pins);
    if (replace && pins.size() > rules.count) {
      pins.erase(pins.begin() + lost);
    } else if ((replace || std::ranges::none_of(pins, is_usable)) && add()) {
      replacements.spend(now);
      if (replace) pins.erase(pins.begin() + lost);
    } else {
      break;
    }
    changed = true;
  }
  for (Pin& pin : pins) {
    const RelayInfo* relay = listed(pin);
    if (relay == nullptr || relay->addresses == pin.addresses) continue;
    pin.addresses = relay->addresses;
    changed = true;
  }
  return changed;
}

bool Pins::update(const Roster& roster, WallTime now, Random& random, const Needs& needs) {
  bool changed = false;
  for (const Colour colour : {Colour::kAmber, Colour::kBlue}) {
    const auto fits = [colour](const RelayInfo& relay) { return relay.colour == colour; };
    changed |=
        guards.at(static_cast<std::size_t>(colour))
            .update(roster, now, random, {3, days(90), days(120), fits, nullptr, needs.can_dial});
  }
  const auto any = [](const RelayInfo& /*relay*/) { return true; };
  // No path could use one relay in two places.
  const auto is_pinned = [this](const RelayInfo& relay) {
    return guards[0].contains(relay.id) || guards[1].contains(relay.id) ||
           vanguards.contains(relay.id);
  };
  // Behind a third hop, the way to a vanguard is mostly to be drawn as one, so draws are rarer.
  const auto [shortest, longest] =
      needs.third_hop ? std::pair(days(30), days(60)) : std::pair(days(7), days(21));
  changed |= vanguards.update(roster, now, random, {4, shortest, longest, any, is_pinned});
  if (needs.third_hop)
    changed |= third_hops.update(roster, now, random, {8, 1h, 48h, any, is_pinned});
  return changed;
}

}  // namespace lh
