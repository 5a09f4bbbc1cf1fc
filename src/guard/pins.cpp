#include "guard/pins.h"

#include <algorithm>
#include <cmath>

#include "roster/rulings.h"
#include "roster/weights.h"

namespace lh {
namespace {

using std::chrono::days;
using std::chrono::hours;

// A relay that is down for less than this keeps its place.
constexpr std::chrono::hours kGrace{1};
constexpr std::size_t kVanguards = 4;
constexpr std::size_t kFewestFast = 128;

// One that has lost only its role may get it back, and so keeps its place unused. On a roster from
// before the classes, a guard has no class.
bool keeps_place(const RelayInfo& relay) {
  return relay.relay_class == RelayClass::kPinnable || relay.guard;
}

// Relays of which no two are related.
class Unrelated {
 public:
  // Leaves it out if it has a relative here.
  void offer(const RelayInfo& relay) {
    const auto is_related = [&](const RelayInfo* other) { return same_family(relay, *other); };
    if (std::ranges::none_of(relays_, is_related)) relays_.push_back(&relay);
  }
  std::size_t size() const { return relays_.size(); }

 private:
  std::vector<const RelayInfo*> relays_;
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
  Unrelated unrelated;
  const auto enough_with = [&](const RelayInfo& relay) {
    unrelated.offer(relay);
    return unrelated.size() == kVanguards;
  };
  std::vector<const RelayInfo*> others;
  for (const RelayInfo& relay : roster.relays()) {
    if (!usable(relay, Purpose::kGuard) || relay.weight == 0) continue;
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

// The least weight of the fast tier. One with under half of the weight would be cheap for an
// attacker to fill. In one of few relays, a visitor could strike off the vanguards and be left with
// the guard.
std::uint32_t least_fast(const Roster& roster, const Roster::Filter& fits) {
  const auto counts = [&](const RelayInfo& it) { return usable(it, Purpose::kGuard) && fits(it); };
  std::vector<std::uint32_t> weights;
  for (const RelayInfo& relay : roster.relays()) {
    if (counts(relay)) weights.push_back(relay.weight);
  }
  if (weights.size() <= kFewestFast) return 0;
  std::ranges::sort(weights, std::greater());
  return std::min(weights[kFewestFast - 1], median_weight(roster.state(), counts));
}

bool has_ipv6(const RelayInfo& relay) {
  return !std::ranges::all_of(relay.addresses, &Endpoint::is_v4);
}

// If it were rarer, an attacker would gain much by having it.
bool is_ipv6_common(const Roster& roster, const Roster::Filter& fits) {
  const std::vector<std::uint64_t> weights = drawing_weights(roster.state());
  std::uint64_t with = 0;
  std::uint64_t without = 0;
  for (std::size_t i = 0; i < weights.size(); ++i) {
    const RelayInfo& relay = roster.relays()[i];
    if (usable(relay, Purpose::kGuard) && fits(relay))
      (has_ipv6(relay) ? with : without) += weights[i];
  }
  return with > 0 && with >= without;
}

bool next_needs_ipv6(std::span<const PinnedRelays::Pin> pins, const Roster& roster,
                     const PinnedRelays::Rules& rules, const auto& is_lost) {
  std::size_t kept = 0;
  for (const PinnedRelays::Pin& pin : pins) {
    if (is_lost(pin)) continue;
    if (has_ipv6(*roster.find(pin.id))) return false;
    ++kept;
  }
  return rules.wants_ipv6 && kept + 1 == rules.count && is_ipv6_common(roster, rules.fits);
}

}  // namespace

bool PinnedRelays::contains(const NodeId& id) const {
  return std::ranges::find(pins, id, &Pin::id) != pins.end();
}

bool PinnedRelays::update(const Roster& roster, Random& random, const Rules& rules) {
  const WallTime now = roster.time();
  const auto listed = [&](const Pin& pin) {
    const RelayInfo* relay = roster.find(pin.id);
    const bool fit = relay != nullptr && keeps_place(*relay) && rules.fits(*relay);
    return fit && !is_banned(roster, pin.id) ? relay : nullptr;
  };
  const auto too_few = [&] {
    Unrelated in_use;
    for (const Pin& pin : pins) {
      const RelayInfo* relay = listed(pin);
      if (relay != nullptr && usable(*relay, Purpose::kGuard) && rules.in_reach(*relay))
        in_use.offer(*relay);
    }
    return in_use.size() < rules.least_usable;
  };
  const auto is_lost = [&](const Pin& pin) {
    const RelayInfo* relay = listed(pin);
    return relay == nullptr || (!relay->up() && *relay->down_since + kGrace < now);
  };
  const auto draw = [&](bool with_ipv6) {
    const auto is_new = [&](const RelayInfo& relay) {
      if (with_ipv6 && !has_ipv6(relay)) return false;
      return rules.fits(relay) && !is_banned(roster, relay.id) && !contains(relay.id) &&
             std::ranges::none_of(pins,
                                  [&](const Pin& pin) {
                                    return listed(pin) != nullptr &&
                                           same_family(relay, *listed(pin));
                                  }) &&
             rules.in_reach(relay) && rules.may_draw(relay);
    };
    const auto pick_from = [&](std::uint32_t least_weight) {
      return roster.pick(random, Purpose::kGuard, [&](const RelayInfo& candidate) {
        return candidate.weight >= least_weight && is_new(candidate) &&
               !(rules.spare && rules.spare(candidate));
      });
    };
    const RelayInfo* relay = rules.fast ? pick_from(least_fast(roster, rules.fits)) : nullptr;
    if (relay == nullptr) relay = pick_from(0);
    if (relay == nullptr && !with_ipv6) relay = roster.pick(random, Purpose::kGuard, is_new);
    return relay;
  };
  const auto add = [&] {
    const RelayInfo* relay = next_needs_ipv6(pins, roster, rules, is_lost) ? draw(true) : nullptr;
    if (relay == nullptr) relay = draw(false);
    if (relay == nullptr) return false;
    const Duration life = random.between(rules.shortest_life, rules.longest_life);
    pins.push_back({relay->id, now + std::chrono::floor<std::chrono::seconds>(life)});
    return true;
  };

  bool changed = std::erase_if(pins, [&](const Pin& pin) { return pin.expires < now; }) > 0;
  while (pins.size() < rules.count && add()) changed = true;

  // Release 0.2.0 stored such a debt if it replaced a pin while its clock was ahead.
  if (replacements.wait(now) > kReplacementCost) {
    replacements = PinnedRelays().replacements;
    replacements.spend(now, kMostSaved);
    changed = true;
  }
  while (replacements.left(now) > 0) {
    const auto lost = std::ranges::find_if(pins, is_lost) - pins.begin();
    const bool replace = lost < std::ssize(pins);
    if (replace && pins.size() > rules.count) {
      pins.erase(pins.begin() + lost);
    } else if (((replace && replacements.left(now) > 1) || too_few()) && add()) {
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

double Pins::outsider_key(const NodeId& id, std::uint64_t weight) const {
  const auto bits = load<std::uint32_t>(derive(split.value(), "outsider", {id.bytes}).bytes);
  return -std::log((bits + 0.5) / 0x1p32) / static_cast<double>(std::max<std::uint64_t>(weight, 1));
}

std::vector<const RelayInfo*> Pins::outsiders(const Roster& roster) const {
  const std::vector<std::uint64_t> weights = drawing_weights(roster.state());
  std::vector<std::tuple<bool, double, const RelayInfo*>> keyed;
  for (std::size_t i = 0; i < weights.size(); ++i) {
    const RelayInfo& relay = roster.relays()[i];
    const bool pinned =
        is_guard(*this, relay) || vanguards.contains(relay.id) || third_hops.contains(relay.id);
    if (usable(relay, Purpose::kGuard) && !pinned && !is_banned(roster, relay.id)) {
      keyed.emplace_back(in_shown_half(*this, relay), outsider_key(relay.id, weights[i]), &relay);
    }
  }
  std::ranges::sort(keyed);
  std::vector<const RelayInfo*> order;
  order.reserve(keyed.size());
  for (const auto& [shown, key, relay] : keyed) order.push_back(relay);
  return order;
}

bool Pins::update(const Roster& roster, Random& random, const Needs& needs) {
  if (roster.height() < height || !shunned.empty()) return false;
  bool changed = false;
  if (!split) split = random.draw<Secret>();
  const auto spare = [this](const RelayInfo& relay) { return in_shown_half(*this, relay); };
  for (const Colour colour : {Colour::kAmber, Colour::kBlue}) {
    const auto fits = [colour](const RelayInfo& relay) { return relay.colour == colour; };
    const auto index = static_cast<std::size_t>(colour);
    const Roster::Filter& in_reach = needs.given_up.at(index) ? needs.can_dial : needs.may_dial;
    changed |= guards.at(index).update(
        roster, random,
        {kGuards, 1, days(90), days(120), fits, spare, in_reach, needs.can_dial, needs.fast, true});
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
  const auto refill = [&](PinnedRelays& list, std::size_t count, std::size_t least, hours shortest,
                          hours longest) {
    changed |= list.update(
        roster, random,
        {count, least, shortest, longest, any, is_pinned, any, std::cref(may_show), needs.fast});
  };
  // Each earlier hop may rule one out. Which one it does must not count, or a draw would point at
  // the guard. Behind a third hop, the way to a vanguard is mostly to be drawn as one, so draws are
  // rarer.
  refill(vanguards, kVanguards, 2, days(needs.third_hop ? 30 : 7), days(needs.third_hop ? 60 : 21));
  if (needs.third_hop) refill(third_hops, 8, 3, 1h, 48h);
  if (changed) height = roster.height();
  return changed;
}

}  // namespace lh
