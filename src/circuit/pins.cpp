#include "circuit/pins.h"

#include <algorithm>

#include "wire/stored.h"

namespace lh {
namespace {

using std::chrono::days;
using std::chrono::hours;

// A relay that is down for less than this keeps its place.
constexpr std::chrono::hours kGrace{1};
constexpr std::size_t kVanguards = 4;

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

std::uint64_t rank_of(const Pins& pins, const RelayInfo& relay) {
  return load<std::uint64_t>(derive(pins.split.value(), "pin rank", {relay.id.bytes}).bytes);
}

bool in_shown_half(const Pins& pins, const RelayInfo& relay) {
  return rank_of(pins, relay) > UINT64_MAX / 2;
}

bool is_guard(const Pins& pins, const RelayInfo& relay) {
  return pins.guards[0].contains(relay.id) || pins.guards[1].contains(relay.id);
}

bool is_shown(const Pins& pins, const RelayInfo& relay) {
  return in_shown_half(pins, relay) && !is_guard(pins, relay);
}

// In a small network the shown half may lack enough unrelated relays. These make up for it, and are
// the same each time, so that the rest stay hidden.
std::vector<NodeId> stand_ins(const Pins& pins, const Roster& roster) {
  std::vector<const RelayInfo*> unrelated;
  const auto enough_with = [&](const RelayInfo& relay) {
    const auto is_related = [&](const RelayInfo* other) { return same_family(relay, *other); };
    if (std::ranges::none_of(unrelated, is_related)) unrelated.push_back(&relay);
    return unrelated.size() == kVanguards;
  };
  std::vector<const RelayInfo*> others;
  for (const RelayInfo& relay : roster.relays()) {
    if (!usable(relay, Purpose::kGuard)) continue;
    if (!is_shown(pins, relay)) {
      others.push_back(&relay);
    } else if (enough_with(relay)) {
      return {};
    }
  }
  std::ranges::sort(others, std::greater(), [&](const RelayInfo* relay) {
    return std::pair(!is_guard(pins, *relay), rank_of(pins, *relay));
  });
  std::vector<NodeId> ids;
  for (const RelayInfo* relay : others) {
    ids.push_back(relay->id);
    if (enough_with(*relay)) break;
  }
  return ids;
}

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
             rules.in_reach(relay) && rules.may_draw(relay);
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
  if (!split) split = random.draw<Secret>();
  const auto spare = [this](const RelayInfo& relay) { return in_shown_half(*this, relay); };
  for (const Colour colour : {Colour::kAmber, Colour::kBlue}) {
    const auto fits = [colour](const RelayInfo& relay) { return relay.colour == colour; };
    changed |=
        guards.at(static_cast<std::size_t>(colour))
            .update(roster, now, random, {3, days(90), days(120), fits, spare, needs.can_dial});
  }
  const auto any = [](const RelayInfo& /*relay*/) { return true; };
  // No path could use one relay in two places.
  const auto is_pinned = [this](const RelayInfo& relay) {
    return is_guard(*this, relay) || vanguards.contains(relay.id);
  };
  std::optional<std::vector<NodeId>> extra;
  const auto may_show = [&](const RelayInfo& relay) {
    if (is_shown(*this, relay)) return true;
    if (!extra) extra = stand_ins(*this, roster);
    return std::ranges::count(*extra, relay.id) > 0;
  };
  const auto refill = [&](PinnedRelays& list, std::size_t count, hours shortest, hours longest) {
    changed |= list.update(roster, now, random,
                           {count, shortest, longest, any, is_pinned, any, std::cref(may_show)});
  };
  // Behind a third hop, the way to a vanguard is mostly to be drawn as one, so draws are rarer.
  refill(vanguards, kVanguards, days(needs.third_hop ? 30 : 7), days(needs.third_hop ? 60 : 21));
  if (needs.third_hop) refill(third_hops, 8, 1h, 48h);
  return changed;
}

}  // namespace lh
