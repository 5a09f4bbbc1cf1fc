#include "guard/guard_watch.h"

#include "base/log.h"
#include "feed/follower.h"
#include "roster/bridge_colour.h"
#include "roster/kin.h"
#include "roster/rulings.h"

namespace lh {
namespace {

constexpr Duration kLongestWantedPause = 10s;
// When a large network loses relays, the repairs make live guards late too. To leave those would
// move thousands of circuits, so a guard gets this part of the spread longer, up to a limit.
constexpr int kGracesInSpread = 20;
constexpr Duration kLongestGrace = 2s;
// From its start, or from when it last needed a guard of that colour.
constexpr Duration kIdleAfter = 10s;
// The roster is stored every few minutes, so one this young shows that the node has just been on.
constexpr Duration kYoungRoster = 10min;
// Between looks at a guard that is marked down, and how long its link must be quiet for a ping.
constexpr Duration kLeastMarkedGap = 1s;
constexpr Duration kLongestMarkedGap = 8s;
constexpr Duration kMarkedQuiet = 5s;

}  // namespace

GuardWatch::GuardWatch(Scheduler& scheduler, Random& random, Links& links, const RosterView& roster,
                       const Pins& pins, std::function<Duration()> spread,
                       const std::vector<Route::Bridge>& bridges)
    : scheduler_(scheduler),
      random_(random),
      links_(links),
      roster_(roster),
      pins_(pins),
      spread_(std::move(spread)),
      // Through a proxy or a transport, a dial is too slow to leave until a visit.
      restarted_(spread_() > 0s && links.dials_directly() &&
                 idle_spread(*roster.current()) >= kCrowdedSpread &&
                 roster.wall() < roster->time() + kYoungRoster) {
  rests_.fill({.idle_from = scheduler.now() + (restarted_ ? 0s : kIdleAfter)});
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

const PinnedRelays& GuardWatch::pinned(Colour colour) const {
  return uses_bridges() ? bridge_pins_.at(static_cast<std::size_t>(colour))
                        : pins_.guards_of(colour);
}

const RelayInfo* GuardWatch::find(const NodeId& guard) const {
  if (!uses_bridges()) return roster_->find(guard);
  const auto found = bridges_.find(guard);
  return found != bridges_.end() ? &found->second : nullptr;
}

bool GuardWatch::failed(const NodeId& guard) const {
  const auto found = health_.find(guard);
  return (found != health_.end() && found->second.failed) || is_cut_off(guard);
}

const RelayInfo* GuardWatch::current(Colour colour) const {
  return best(colour, [this](const NodeId& id) { return failed(id); });
}

template <class Silent>
const RelayInfo* GuardWatch::best(Colour colour, const Silent& silent) const {
  const RelayInfo* best = nullptr;
  // Our roster may be old, so a guard that is marked down beats one that we know to be silent.
  const auto flaws = [&](const RelayInfo& relay) {
    return (silent(relay.id) ? 2 : 0) + (relay.up() && !is_passed_over(relay.id) ? 0 : 1);
  };
  for (const auto& pin : pinned(colour).pins) {
    const RelayInfo* relay = find(pin.id);
    if (relay == nullptr || relay->colour != colour || !relay->guard) continue;
    if (is_banned(*roster_.current(), pin.id) || pins_.shuns(pin.id)) continue;
    if (flaws(*relay) == 0) return relay;
    if (best == nullptr || flaws(*relay) < flaws(*best)) best = relay;
  }
  return best;
}

// A later weight is not heeded, or whoever could change it would move this host's traffic.
std::uint32_t GuardWatch::first_weight(const RelayInfo& guard) const {
  return first_weights_.try_emplace(guard.id, std::max(guard.weight, 1U)).first->second;
}

GuardWatch::InUse GuardWatch::in_use(Colour colour) const {
  InUse used{current(colour)};
  if (capacity_ == 0 || used.front() == nullptr) return used;
  const auto is_unused = [&](const NodeId& id) { return std::ranges::count(used, find(id)) == 0; };
  std::uint64_t sum = first_weight(*used.front());
  for (std::size_t place = 1; place < used.size() && sum < capacity_; ++place) {
    const RelayInfo* next = standby(colour, is_unused);
    if (next == nullptr || !next->up() || is_passed_over(next->id)) break;
    used.at(place) = next;
    sum += first_weight(*next);
  }
  return used;
}

bool GuardWatch::is_in_use(Colour colour, const NodeId& guard) const {
  return std::ranges::any_of(
      in_use(colour), [&](const RelayInfo* used) { return used != nullptr && used->id == guard; });
}

const RelayInfo* GuardWatch::draw(Colour colour) {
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

const RelayInfo* GuardWatch::standby(Colour colour,
                                     const std::function<bool(const NodeId&)>& accept) const {
  const auto unfit = [&](const NodeId& id) { return failed(id) || !accept(id); };
  const RelayInfo* found = best(colour, unfit);
  return found != nullptr && !unfit(found->id) ? found : nullptr;
}

bool GuardWatch::none_answers(Colour colour) const {
  const RelayInfo* guard = current(colour);
  return guard == nullptr || failed(guard->id);
}

bool GuardWatch::stood_in_for(const NodeId& guard) const {
  const RelayInfo* relay = find(guard);
  if (relay == nullptr || !relay->guard || !pinned(relay->colour).contains(guard)) return true;
  if (failed(guard)) return !none_answers(relay->colour);
  if (is_passed_over(guard)) return current(relay->colour) != relay;
  // A host pings its guard all the time, and a mark may be wrong.
  return spread_() > 0s && health_.contains(guard) && !relay->up() &&
         current(relay->colour) != relay;
}

void GuardWatch::check(const NodeId& guard) {
  const auto quiet = links_.quiet_for(guard);
  if (health_.contains(guard)) return;
  if (quiet ? quiet >= links_.round_trip(guard) : !rest_before_dial(guard)) probe(guard);
}

bool GuardWatch::is_marked_and_linked(const NodeId& guard) const {
  const RelayInfo* relay = find(guard);
  return relay != nullptr && !relay->up() && links_.quiet_for(guard);
}

void GuardWatch::watch_marked() {
  for (const Colour colour : {Colour::kAmber, Colour::kBlue}) {
    for (const auto& pin : pinned(colour).pins) {
      if (is_marked_and_linked(pin.id) && !marked_.contains(pin.id)) watch_marked(pin.id);
    }
  }
}

// By a clock of its own, since a guard of the other colour can choose when an entry comes.
void GuardWatch::watch_marked(const NodeId& guard) {
  Timer& timer = marked_.try_emplace(guard, scheduler_).first->second;
  timer.start(random_.between(kLeastMarkedGap, kLongestMarkedGap), [this, guard] {
    if (!is_marked_and_linked(guard)) {
      marked_.erase(guard);
      return;
    }
    watch_marked(guard);
    if (links_.quiet_for(guard) > kMarkedQuiet) check(guard);
  });
}

bool GuardWatch::rest_at_start() {
  bool rests = false;
  for (const Colour colour : {Colour::kAmber, Colour::kBlue}) {
    const RelayInfo* guard = restarted_ ? current(colour) : nullptr;
    if (guard != nullptr && !health_.contains(guard->id)) rests |= rest_before_dial(guard->id);
  }
  return rests;
}

bool GuardWatch::is_idle(Colour colour) const {
  return spread_() > 0s &&
         scheduler_.now() >= rests_.at(static_cast<std::size_t>(colour)).idle_from;
}

std::optional<Duration> GuardWatch::draw_rest(Colour colour) {
  if (!is_idle(colour)) return std::nullopt;
  return random_.between(0s, idle_spread(*roster_.current()));
}

// The guards of a colour take turns, each after a rest of its own.
bool GuardWatch::rest_before_dial(const NodeId& guard) {
  const RelayInfo* relay = find(guard);
  const auto length = relay != nullptr ? draw_rest(relay->colour) : std::nullopt;
  if (!length) return false;
  Rest& rest = rests_.at(static_cast<std::size_t>(relay->colour));
  rest.until = std::max(rest.until, scheduler_.now()) + *length;
  Health& health = health_.try_emplace(guard, scheduler_).first->second;
  health.resting = true;
  health.timer.start_at(rest.until, [this, guard] { probe(guard); });
  return true;
}

void GuardWatch::hurry(Colour colour) {
  rests_.at(static_cast<std::size_t>(colour)) = {.idle_from = scheduler_.now() + kIdleAfter};
  for (const auto& pin : pinned(colour).pins) {
    const auto found = health_.find(pin.id);
    if (found == health_.end()) continue;
    Health& health = found->second;
    const bool too_long =
        (health.pause > kLongestWantedPause || health.put_off) && none_answers(colour);
    if (too_long) health.pause = std::min(health.pause, kLongestWantedPause / 4);
    if (health.resting || (too_long && !health.probing)) probe(pin.id);
  }
}

void GuardWatch::drop_probes() {
  lifetime_.renew();
  std::erase_if(health_, [](const auto& entry) { return !entry.second.failed; });
  for (auto& [guard, health] : health_) {
    health.probing = health.overdue = false;
    health.timer.stop();
  }
}

void GuardWatch::retry_now(Colour colour) {
  hurry(colour);
  for (const auto& pin : pinned(colour).pins) {
    const auto found = health_.find(pin.id);
    if (found == health_.end()) continue;
    found->second.pause = {};
    if (!found->second.probing) probe(pin.id);
  }
}

void GuardWatch::set_cut_off(const NodeId& guard, bool cut_off) {
  if (cut_off) note_loss(guard);
  if (cut_off ? !cut_off_.insert(guard).second : cut_off_.erase(guard) == 0) return;
  log::info("a guard {}", cut_off ? "reaches no vanguard" : "reaches a vanguard again");
  on_changed();
}

void GuardWatch::pass_over(const NodeId& guard, Duration length) {
  passed_over_.try_emplace(guard, scheduler_).first->second.start(length, [this, guard] {
    passed_over_.erase(guard);
    on_changed();
  });
  on_changed();
}

Duration GuardWatch::longest_pause() const { return std::max(spread_(), kLongestWantedPause); }

// After its own outage a node would otherwise dial all its standbys too, just when its line is
// fullest. One that is forgotten is tried again before it takes over.
bool GuardWatch::is_spared(const RelayInfo& guard) const {
  if (!health_.contains(guard.id) || none_answers(guard.colour)) return false;
  const RelayInfo& first = *current(guard.colour);
  if (capacity_ > 0 && first_weight(first) < capacity_) return false;
  const auto place = [&](const NodeId& id) {
    return std::ranges::find(pinned(guard.colour).pins, id, &PinnedRelays::Pin::id);
  };
  return first.up() && place(first.id) < place(guard.id);
}

void GuardWatch::probe(const NodeId& guard) {
  const RelayInfo* relay = find(guard);
  if (relay == nullptr || !pinned(relay->colour).contains(guard) || is_spared(*relay)) {
    health_.erase(guard);
    return;
  }
  Health& health = health_.try_emplace(guard, scheduler_).first->second;
  health.probing = true;
  health.resting = health.put_off = false;
  const Colour colour = relay->colour;
  const auto round_trip = links_.round_trip(guard);
  const Duration usual = round_trip ? StallCheck::patience(*round_trip) : 2s;
  health.timer.start(
      usual + std::min(idle_spread(*roster_.current()) / kGracesInSpread, kLongestGrace),
      [this, &health, colour, guard] {
        health.overdue = !health.failed && !stalls_.is_behind_queue(guard);
        if (health.overdue) try_standby(colour);
      });
  links_.probe(
      peer_of(*relay), lifetime_.guard([=, this, &health, asked = scheduler_.now()](bool alive) {
        // A stall can outlast the link, so the guard is judged by the next dial.
        if (!alive && stalls_.forget_queue(guard)) {
          health.overdue = false;
          return probe(guard);
        }
        const bool was_outrun = health.failed && health.overdue;
        set_failed(guard, !alive);
        if (alive) {
          health_.erase(guard);
          if (was_outrun) on_returned(guard);
          return outrun(colour, (scheduler_.now() - asked) / (round_trip ? 1 : 2));
        }
        health.probing = health.overdue = false;
        if (any_overdue(colour)) try_standby(colour);
        health.pause = health.pause == 0s
                           ? std::max<Duration>(spread_() / kFirstPauseInSpread, 250ms)
                           : std::min(2 * health.pause, longest_pause());
        health.put_off = is_idle(colour);
        // Spread out, or all who lost a guard together would come back to it together.
        health.timer.start(
            random_.between(health.pause / 2, health.pause) + draw_rest(colour).value_or(0s),
            [this, guard] { probe(guard); });
      }));
}

bool GuardWatch::is_overdue(const NodeId& guard) const {
  const auto found = health_.find(guard);
  return found != health_.end() && found->second.overdue && !found->second.failed;
}

bool GuardWatch::any_overdue(Colour colour) const {
  return std::ranges::any_of(pinned(colour).pins,
                             [this](const auto& pin) { return is_overdue(pin.id); });
}

// A standby takes over well before the link itself is given up, but only if it answers first. In a
// congested network it does not, and moving every circuit to it would only add to the queues.
void GuardWatch::try_standby(Colour colour) {
  const auto is_untried = [this](const NodeId& id) { return !health_.contains(id); };
  const RelayInfo* next = standby(colour, is_untried);
  if (next != nullptr && !rest_before_dial(next->id)) probe(next->id);
}

// Another guard has answered with that round trip. If it is late too, the queue may be this node's.
void GuardWatch::outrun(Colour colour, Duration round_trip) {
  for (const auto& pin : pinned(colour).pins) {
    const RelayInfo* relay = find(pin.id);
    if (relay == nullptr || !is_overdue(pin.id) || stalls_.is_behind_queue(pin.id)) continue;
    if (stalls_.is_late(pin.id, round_trip)) return try_standby(colour);
    // On a thin line that loses packets, one frame can take seconds.
    const Task blame = [this, guard = pin.id, before = links_.load(pin.id).unfinished] {
      if (is_overdue(guard) && links_.load(guard).unfinished == before) set_failed(guard, true);
    };
    stalls_.blame_unless_stalled(peer_of(*relay), blame, round_trip);
  }
}

// Before it is marked, when it still counts as in use.
void GuardWatch::note_loss(const NodeId& guard) {
  const RelayInfo* relay = find(guard);
  if (relay != nullptr && !failed(guard) && is_in_use(relay->colour, guard))
    lost_at_.at(static_cast<std::size_t>(relay->colour)) = scheduler_.now();
}

void GuardWatch::set_failed(const NodeId& guard, bool failed) {
  if (failed) note_loss(guard);
  if (std::exchange(health_.at(guard).failed, failed) == failed) return;
  log::info("a guard {}", failed ? "does not answer" : "answers again");
  on_changed();
}

}  // namespace lh
