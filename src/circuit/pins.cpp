#include "circuit/pins.h"

#include <algorithm>

namespace lh {
namespace {

using std::chrono::days;

// A relay that is down for less than this keeps its place.
constexpr std::chrono::hours kGrace{1};

}  // namespace

bool PinnedRelays::contains(const NodeId& id) const {
  return std::ranges::find(pins, id, &Pin::id) != pins.end();
}

bool PinnedRelays::update(const Roster& roster, WallTime now, Random& random, const Rules& rules) {
  const auto listed = [&](const Pin& pin) {
    const RelayInfo* relay = roster.find(pin.id);
    return relay != nullptr && rules.fits(*relay) ? relay : nullptr;
  };
  const auto is_up = [&](const Pin& pin) { return listed(pin) != nullptr && listed(pin)->up(); };
  const auto is_lost = [&](const Pin& pin) {
    const RelayInfo* relay = listed(pin);
    return relay == nullptr || (!relay->up() && *relay->down_since + kGrace < now);
  };
  const auto add = [&] {
    const auto is_new = [&](const RelayInfo& relay) {
      return rules.fits(relay) && std::ranges::none_of(pins, [&](const Pin& pin) {
               return listed(pin) != nullptr && same_family(relay, *listed(pin));
             });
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
    } else if ((replace || std::ranges::none_of(pins, is_up)) && add()) {
      replacements.spend(now);
      if (replace) pins.erase(pins.begin() + lost);
    } else {
      break;
    }
    changed = true;
  }
  return changed;
}

bool Pins::update(const Roster& roster, WallTime now, Random& random, bool pin_third_hop) {
  bool changed = false;
  for (const Colour colour : {Colour::kAmber, Colour::kBlue}) {
    const auto fits = [colour](const RelayInfo& relay) { return relay.colour == colour; };
    changed |= guards.at(static_cast<std::size_t>(colour))
                   .update(roster, now, random, {3, days(90), days(120), fits});
  }
  const auto any = [](const RelayInfo& /*relay*/) { return true; };
  // No path could use one relay in two places.
  const auto is_pinned = [this](const RelayInfo& relay) {
    return guards[0].contains(relay.id) || guards[1].contains(relay.id) ||
           vanguards.contains(relay.id);
  };
  changed |= vanguards.update(roster, now, random, {4, days(7), days(21), any, is_pinned});
  if (pin_third_hop)
    changed |= third_hops.update(roster, now, random, {8, 1h, 48h, any, is_pinned});
  return changed;
}

}  // namespace lh
