#include "guard/pin_choice.h"

#include "base/backoff.h"
#include "guard/path.h"
#include "roster/bridge_colour.h"
#include "roster/kin.h"
#include "roster/rulings.h"

namespace lh {
namespace {

constexpr Duration kLongestHold = 10min;
// Whoever can delay vanguards must not be able to choose the one that is left.
constexpr std::size_t kLeastVanguardsInUse = 2;
// A guard that restarts, or stalls once, brings in no third.
constexpr Duration kLeastAbsence = 2s;

}  // namespace

PinChoice::PinChoice(Scheduler& scheduler, Random& random, const RosterView& roster,
                     const Pins& pins, const PinHealth& health,
                     const std::vector<Route::Bridge>& bridges)
    : scheduler_(scheduler), random_(random), roster_(roster), pins_(pins), health_(health) {
  for (const auto& [id, address] : bridges) {
    const Colour colour = colour_of_bridge(id);
    bridges_[id] = {.id = id,
                    .addresses = {address},
                    .handshake_key = link_key(id).value(),
                    .kin = subnets_of({address}, roster->parameters()),
                    .colour = colour,
                    .relay_class = RelayClass::kPinnable,
                    .guard = true};
    bridge_pins_.at(static_cast<std::size_t>(colour)).pins.push_back({id, {}, {address}});
  }
}

const PinnedRelays& PinChoice::pinned(Colour colour) const {
  return uses_bridges() ? bridge_pins_.at(static_cast<std::size_t>(colour))
                        : pins_.guards_of(colour);
}

const RelayInfo* PinChoice::find(const NodeId& guard) const {
  if (!uses_bridges()) return roster_->find(guard);
  const auto found = bridges_.find(guard);
  return found != bridges_.end() ? &found->second : nullptr;
}

const RelayInfo* PinChoice::if_allowed(Colour colour, const NodeId& guard) const {
  const RelayInfo* relay = find(guard);
  if (relay == nullptr || relay->colour != colour || !relay->guard) return nullptr;
  return is_banned(*roster_.current(), guard) || pins_.shuns(guard) ? nullptr : relay;
}

template <class Unfit>
const RelayInfo* PinChoice::best(Colour colour, const Unfit& unfit) const {
  const RelayInfo* best = nullptr;
  // Our roster may be old, so a guard that is marked down beats one that we know to be silent.
  const auto flaws = [&](const RelayInfo& relay) {
    return (unfit(relay.id) ? 2 : 0) + (relay.up() ? 0 : 1);
  };
  for (const auto& pin : pinned(colour).pins) {
    const RelayInfo* relay = if_allowed(colour, pin.id);
    if (relay == nullptr) continue;
    if (flaws(*relay) == 0) return relay;
    if (best == nullptr || flaws(*relay) < flaws(*best)) best = relay;
  }
  return best;
}

const RelayInfo* PinChoice::current(Colour colour) const {
  const RelayInfo* first = best(colour, [this](const NodeId& id) { return is_silent(id); });
  const RelayInfo* other = first != nullptr ? yields_to(first->id) : nullptr;
  return other != nullptr ? other : first;
}

const RelayInfo* PinChoice::standby(Colour colour,
                                    const std::function<bool(const NodeId&)>& accept) const {
  const auto unfit = [&](const NodeId& id) { return is_silent(id) || !accept(id); };
  const RelayInfo* found = best(colour, unfit);
  return found != nullptr && !unfit(found->id) ? found : nullptr;
}

std::optional<NodeId> PinChoice::other_of_first_two(const NodeId& guard) const {
  const RelayInfo* relay = find(guard);
  if (relay == nullptr) return std::nullopt;
  const auto& pins = pinned(relay->colour).pins;
  if (pins.size() < 2 || (guard != pins[0].id && guard != pins[1].id)) return std::nullopt;
  return pins[guard == pins[0].id ? 1 : 0].id;
}

const RelayInfo* PinChoice::if_answering(Colour colour, const NodeId& guard) const {
  const RelayInfo* relay = if_allowed(colour, guard);
  return relay != nullptr && relay->up() && !is_silent(guard) ? relay : nullptr;
}

const RelayInfo* PinChoice::partner(const NodeId& guard) const {
  const auto other = other_of_first_two(guard);
  return other ? if_answering(find(guard)->colour, *other) : nullptr;
}

std::optional<NodeId> PinChoice::absent_partner(const NodeId& guard) const {
  const auto other = other_of_first_two(guard);
  if (!other) return std::nullopt;
  const RelayInfo* relay = if_allowed(find(guard)->colour, *other);
  const bool is_absent = relay == nullptr || !relay->up() ||
                         health_.silent_for(PinHop::of_guard(*other)) >= kLeastAbsence;
  return is_absent ? other : std::nullopt;
}

const RelayInfo* PinChoice::stand_in(const NodeId& guard) const {
  if (!absent_partner(guard)) return nullptr;
  const Colour colour = find(guard)->colour;
  const auto& pins = pinned(colour).pins;
  return pins.size() > 2 ? if_answering(colour, pins[2].id) : nullptr;
}

bool PinChoice::is_left_for_third(const NodeId& guard) const {
  const PinHop pin = PinHop::of_guard(guard);
  if (!is_held(pin) || !absent_partner(guard)) return false;
  const auto& pins = pinned(find(guard)->colour).pins;
  return pins.size() > 2 && holds_.at(pin).tried == pins[2].id;
}

bool PinChoice::is_held(const PinHop& pin) const {
  const auto found = holds_.find(pin);
  return found != holds_.end() && found->second.timer.running();
}

bool PinChoice::is_passed_over(const PinHop& pin) const {
  if (is_held(pin)) return true;
  if (!is_marked_late(pin.relay)) return false;
  const auto is_well = [this](const PinHop& other) {
    return !health_.is_silent(other) && !is_held(other) && !is_marked_late(other.relay);
  };
  return pin.is_guard() || std::cmp_greater_equal(std::ranges::count_if(behind(pin.guard), is_well),
                                                  kLeastVanguardsInUse);
}

const RelayInfo* PinChoice::yields_to(const NodeId& guard) const {
  if (!is_passed_over(PinHop::of_guard(guard))) return nullptr;
  const RelayInfo* other = is_left_for_third(guard) ? stand_in(guard) : partner(guard);
  return other != nullptr && !is_passed_over(PinHop::of_guard(other->id)) ? other : nullptr;
}

// A later weight is not heeded, or whoever could change it would move this host's traffic.
std::uint32_t PinChoice::first_weight(const RelayInfo& guard) const {
  return first_weights_.try_emplace(guard.id, std::max(guard.weight, 1U)).first->second;
}

// A guard that is passed over counts towards the capacity, or lateness would bring in the third.
PinChoice::InUse PinChoice::in_use(Colour colour) const {
  InUse used{current(colour)};
  if (capacity_ == 0 || used.front() == nullptr) return used;
  std::vector<NodeId> counted{used.front()->id};
  const auto is_new = [&](const NodeId& id) { return std::ranges::count(counted, id) == 0; };
  std::uint64_t sum = first_weight(*used.front());
  for (std::size_t place = 1; place < used.size() && sum < capacity_;) {
    const RelayInfo* next = standby(colour, is_new);
    if (next == nullptr || !next->up()) break;
    counted.push_back(next->id);
    sum += first_weight(*next);
    if (yields_to(next->id) == nullptr) used.at(place++) = next;
  }
  return used;
}

bool PinChoice::is_in_use(Colour colour, const NodeId& guard) const {
  return std::ranges::any_of(
      in_use(colour), [&](const RelayInfo* used) { return used != nullptr && used->id == guard; });
}

const RelayInfo* PinChoice::draw(Colour colour) {
  const InUse used = in_use(colour);
  const RelayInfo* drawn = used.front();
  if (used[1] == nullptr) return drawn;
  std::uint64_t sum = 0;
  for (const RelayInfo* guard : used) {
    const std::uint32_t weight = guard != nullptr ? first_weight(*guard) : 0;
    if (random_.below(sum += weight) < weight) drawn = guard;
  }
  return drawn;
}

bool PinChoice::none_answers(Colour colour) const {
  const RelayInfo* guard = current(colour);
  return guard == nullptr || is_silent(guard->id);
}

std::vector<PinHop> PinChoice::behind(const NodeId& guard) const {
  std::vector<PinHop> hops;
  const RelayInfo* relay = find(guard);
  if (relay == nullptr || !pinned(relay->colour).contains(guard)) return hops;
  for (const RelayInfo* vanguard : vanguards_behind(*relay, *roster_.current(), pins_)) {
    hops.push_back({guard, vanguard->id});
  }
  return hops;
}

int PinChoice::flaws(const PinHop& vanguard) const {
  if (health_.is_silent(vanguard)) return 2;
  return is_passed_over(vanguard) ? 1 : 0;
}

bool PinChoice::avoids(const PinHop& vanguard) const {
  const int own = flaws(vanguard);
  return own > 0 && std::ranges::any_of(behind(vanguard.guard),
                                        [&](const PinHop& other) { return flaws(other) < own; });
}

bool PinChoice::stood_in_for(const NodeId& guard) const {
  const RelayInfo* relay = find(guard);
  if (relay == nullptr || !relay->guard || !pinned(relay->colour).contains(guard)) return true;
  return is_silent(guard) ? !none_answers(relay->colour) : yields_to(guard) != nullptr;
}

bool PinChoice::evicts(const std::vector<NodeId>& path, Standing standing) const {
  // Each point that broke would cost visitors more than a mild delay, and take minutes to mend.
  const auto spares = [&](const PinHop& pin) {
    return standing.holds_point && is_only_mildly_late(pin);
  };
  if (stood_in_for(path[0]) && !spares(PinHop::of_guard(path[0]))) return true;
  // The roster's word alone may be wrong.
  const RelayInfo* awaited = standing.awaits_guard ? find(path[0]) : nullptr;
  if (awaited != nullptr && !awaited->up() && current(awaited->colour) != awaited) return true;
  const PinHop vanguard{path[0], path[1]};
  if (roster_.has_started(Capability::kSteady) && avoids(vanguard) && !spares(vanguard))
    return true;
  // A circuit to a point would keep its middle for hours, and no visitor sees which point that is.
  const NodeId& middle = path[path.size() - 2];
  return path.size() > 3 && is_marked_late(middle) && !pins_.third_hops.contains(middle);
}

const RelayInfo* PinChoice::alternative(const PinHop& pin) {
  const RelayInfo* guard = find(pin.guard);
  if (guard == nullptr || stood_in_for(pin.guard)) return nullptr;
  if (pin.is_guard()) return absent_partner(pin.guard) ? stand_in(pin.guard) : partner(pin.guard);
  std::vector<PinHop> in_use = behind(pin.guard);
  std::erase_if(in_use, [this](const PinHop& each) { return flaws(each) > 0; });
  if (std::erase(in_use, pin) == 0 || in_use.size() < kLeastVanguardsInUse) return nullptr;
  std::ranges::shuffle(in_use, random_);
  const auto lateness = [this](const PinHop& each) { return health_.lateness(each); };
  return roster_->find(std::ranges::min(in_use, {}, lateness).relay);
}

PinChoice::Move PinChoice::pass_over(const PinHop& pin, Duration hold, bool mild,
                                     const NodeId& tried) {
  Hold& held = holds_.try_emplace(pin, scheduler_).first->second;
  if (scheduler_.now() > held.ends + kLongestHold) held.in_a_row = 0;
  // A slow guard may fall silent and return several times in one spell.
  if (!held.timer.running()) ++held.in_a_row;
  const Duration most = doubled(hold, held.in_a_row - 1, kLongestHold);
  const Move move{pin, mild && held.in_a_row == 1, tried,
                  scheduler_.now() + random_.between(most / 2, most)};
  repeat(move);
  return move;
}

void PinChoice::repeat(const Move& move) {
  if (const RelayInfo* other = move.pin.is_guard() ? partner(move.pin.guard) : nullptr) {
    const auto found = holds_.find(PinHop::of_guard(other->id));
    if (found != holds_.end() && !is_left_for_third(other->id)) found->second.timer.stop();
  }
  Hold& held = holds_.try_emplace(move.pin, scheduler_).first->second;
  held.tried = move.tried;
  held.mild = move.mild;
  held.ends = move.ends;
  held.timer.start_at(held.ends, [this] { on_changed(); });
  on_changed();
}

bool PinChoice::is_only_mildly_late(const PinHop& pin) const {
  if (!is_held(pin) || !holds_.at(pin).mild) return false;
  const RelayInfo* guard = find(pin.guard);
  return guard != nullptr && guard->guard && pinned(guard->colour).contains(pin.guard) &&
         !health_.is_silent(pin) && !is_marked_late(pin.relay);
}

}  // namespace lh
