#include "guard/guard_watch.h"

#include "feed/follower.h"

namespace lh {
namespace {

constexpr Duration kLongestWantedPause = 10s;
constexpr Duration kDialPatience = 2s;
// From its start, or from when it last needed a guard of that colour.
constexpr Duration kIdleAfter = 10s;
// The roster is stored every few minutes, so one this young shows that the node has just been on.
constexpr Duration kYoungRoster = 10min;
// Between looks at a guard that is marked down, and how long its link must be quiet for a ping.
constexpr Duration kLeastMarkedGap = 1s;
constexpr Duration kLongestMarkedGap = 8s;
constexpr Duration kMarkedQuiet = 5s;
// What the loss of its first packet costs a dial.
constexpr Duration kLostPacket = 1s;
// A dial that is refused fails within a round trip.
constexpr Duration kRedialGap = 250ms;
// A packet that a full queue drops twice arrives about this many times that queue late.
constexpr int kQueuesInBackOff = 8;
// Beside a full thin line, before a standby is dialled.
constexpr int kFreshDials = 2;
// One or two may only have met a gap between stalls.
constexpr int kAnswersAfterStall = 3;

// How long a guard with that round trip may take to answer.
Duration patience(Duration round_trip) { return PinLoad::kStall + 4 * round_trip; }

}  // namespace

GuardWatch::GuardWatch(Scheduler& scheduler, Random& random, Links& links, const RosterView& roster,
                       const PinChoice& choice, PinHealth& health, std::function<Duration()> spread)
    : scheduler_(scheduler),
      random_(random),
      links_(links),
      roster_(roster),
      choice_(choice),
      health_(health),
      spread_(std::move(spread)),
      // Through a proxy or a transport, a dial is too slow to leave until a visit.
      restarted_(spread_() > 0s && links.dials_directly() &&
                 idle_spread(*roster.current()) >= kCrowdedSpread &&
                 roster.wall() < roster->time() + kYoungRoster) {
  rests_.fill({.idle_from = scheduler.now() + (restarted_ ? 0s : kIdleAfter)});
}

void GuardWatch::check(const NodeId& guard) {
  const auto quiet = links_.quiet_for(guard);
  if (probes_.contains(guard)) return;
  if (quiet ? quiet >= links_.round_trip(guard) : !rest_before_dial(guard)) probe(guard);
}

bool GuardWatch::is_marked_and_linked(const NodeId& guard) const {
  const RelayInfo* relay = choice_.find(guard);
  return relay != nullptr && !relay->up() && links_.quiet_for(guard);
}

void GuardWatch::watch_marked() {
  for (const Colour colour : {Colour::kAmber, Colour::kBlue}) {
    for (const auto& pin : choice_.pinned(colour).pins) {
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
    const RelayInfo* guard = restarted_ ? choice_.current(colour) : nullptr;
    if (guard != nullptr && !probes_.contains(guard->id)) rests |= rest_before_dial(guard->id);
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
  const RelayInfo* relay = choice_.find(guard);
  const auto length = relay != nullptr ? draw_rest(relay->colour) : std::nullopt;
  if (!length) return false;
  Rest& rest = rests_.at(static_cast<std::size_t>(relay->colour));
  rest.until = std::max(rest.until, scheduler_.now()) + *length;
  Probe& entry = probes_.try_emplace(guard, scheduler_).first->second;
  entry.stage = Stage::kResting;
  entry.timer.start_at(rest.until, [this, guard] { probe(guard); });
  return true;
}

void GuardWatch::hurry(Colour colour) {
  rests_.at(static_cast<std::size_t>(colour)) = {.idle_from = scheduler_.now() + kIdleAfter};
  for (const auto& pin : choice_.pinned(colour).pins) {
    const auto found = probes_.find(pin.id);
    if (found == probes_.end()) continue;
    Probe& entry = found->second;
    const bool too_long = (entry.pause > kLongestWantedPause || entry.stage == Stage::kPutOff) &&
                          choice_.none_answers(colour);
    if (too_long) entry.pause = std::min(entry.pause, kLongestWantedPause / 4);
    if (entry.stage == Stage::kResting || (too_long && !entry.awaits_answer())) probe(pin.id);
  }
}

void GuardWatch::drop_probes() {
  lifetime_.renew();
  std::erase_if(probes_, [this](const auto& entry) { return !has_failed(entry.first); });
  for (auto& [guard, entry] : probes_) {
    entry.stage = Stage::kPausing;
    entry.timer.stop();
  }
}

void GuardWatch::retry_now(Colour colour) {
  hurry(colour);
  for (const auto& pin : choice_.pinned(colour).pins) {
    const auto found = probes_.find(pin.id);
    if (found == probes_.end()) continue;
    found->second.pause = {};
    if (!found->second.awaits_answer()) probe(pin.id);
  }
}

Duration GuardWatch::longest_pause() const { return std::max(spread_(), kLongestWantedPause); }

// After its own outage a node would otherwise dial all its standbys too, just when its line is
// fullest. One that is forgotten is tried again before it takes over. A host needs its second.
// So does a node whose guard is passed over, since it would go back to one that it forgot.
bool GuardWatch::is_spared(const RelayInfo& guard) const {
  if (!probes_.contains(guard.id) || choice_.none_answers(guard.colour)) return false;
  const RelayInfo& first = *choice_.current(guard.colour);
  if (!choice_.suffices(first) || choice_.is_left_for_third(first.id)) return false;
  const auto& pins = choice_.pinned(guard.colour).pins;
  if (spread_() == 0s && guard.id != pins.back().id) return false;
  if (pins.size() > 1 && guard.id == pins[1].id &&
      choice_.is_passed_over(PinHop::of_guard(first.id)))
    return false;
  const auto place = [&](const NodeId& id) {
    return std::ranges::find(pins, id, &PinnedRelays::Pin::id);
  };
  return first.up() && place(first.id) < place(guard.id);
}

void GuardWatch::probe(const NodeId& guard) {
  const RelayInfo* relay = choice_.find(guard);
  if (relay == nullptr || !choice_.pinned(relay->colour).contains(guard) || is_spared(*relay))
    return forget(guard);
  Probe& entry = probes_.try_emplace(guard, scheduler_).first->second;
  entry.stage = Stage::kAsking;
  const Colour colour = relay->colour;
  const auto round_trip = links_.round_trip(guard);
  const auto quickest = links_.quickest(guard);
  const Time asked = scheduler_.now();
  await_answer(
      guard, colour,
      asked + (round_trip ? patience(due_round_trip(*relay, *round_trip)) : kDialPatience));
  links_.probe(peer_of(*relay), lifetime_.guard([=, this, &entry](bool alive) {
    // A stall can outlast the link, so the guard is judged by the next dial.
    const bool was_crowded_out = round_trip && !entry.is_overdue() && load_.fills_thin_line(guard);
    if (!alive && (load_.forget_queue(guard) || was_crowded_out) && !has_failed(guard)) {
      if (round_trip) return probe(guard);
      return entry.timer.start(kRedialGap, [this, guard] { probe(guard); });
    }
    if (!alive) {
      health_.note_probe(PinHop::of_guard(guard), false);
      return pause(guard, colour);
    }
    const Duration trip = (scheduler_.now() - asked) / (round_trip ? 1 : 2);
    if (has_failed(guard) && entry.is_overdue()) {
      entry.answers_owed = kAnswersAfterStall;
      on_returned(guard);
    } else if (entry.answers_owed > 0) {
      entry.answers_owed =
          is_prompt(trip, quickest.value_or(trip)) ? entry.answers_owed - 1 : kAnswersAfterStall;
    }
    // Any guard is better than none.
    if (entry.answers_owed > 0 && !choice_.none_answers(colour)) return pause(guard, colour);
    health_.note_probe(PinHop::of_guard(guard), true);
    probes_.erase(guard);
    outrun(colour, trip);
  }));
}

// The link's mean learns a guard's stalls, until none is overdue. A host would then stay with one
// that hardly runs. So it allows for no more than TCP shows, unless its own load may be the cause,
// and then for no less.
Duration GuardWatch::due_round_trip(const RelayInfo& guard, Duration mean) {
  if (spread_() > 0s) return mean;
  const Duration by_tcp = links_.quickest(guard.id).value_or(mean) + links_.load(guard.id).queue;
  const bool is_own = load_.may_explain(PinHop::of_guard(guard.id), guard.weight, 0);
  return is_own ? std::max(mean, by_tcp) : std::min(mean, by_tcp);
}

// Not by the link's mean, which has learnt the stalls. If it is much quicker than the quickest,
// that was timed in a stall too. A full line must not keep this node away.
bool GuardWatch::is_prompt(Duration round_trip, Duration quickest) const {
  return std::chrono::abs(round_trip - quickest) <= PinLoad::kStall / 5 + 2 * load_.longest_queue();
}

void GuardWatch::pause(const NodeId& guard, Colour colour) {
  Probe& entry = probes_.at(guard);
  entry.stage = is_idle(colour) ? Stage::kPutOff : Stage::kPausing;
  if (any_overdue(colour)) try_standby(colour);
  entry.pause = entry.pause == 0s ? std::max<Duration>(spread_() / kFirstPauseInSpread, 250ms)
                                  : std::min(2 * entry.pause, longest_pause());
  // Spread out, or all who lost a guard together would come back to it together.
  entry.timer.start(random_.between(entry.pause / 2, entry.pause) + draw_rest(colour).value_or(0s),
                    [this, guard] { probe(guard); });
}

// A dial shows this node's address to one more relay, so it waits while a queue of the node's own
// making could explain the silence.
void GuardWatch::await_answer(const NodeId& guard, Colour colour, Time due) {
  const Time now = scheduler_.now();
  probes_.at(guard).timer.start_at(now < due ? due : now + PinLoad::kStall / 2, [=, this] {
    if (has_failed(guard) || load_.is_behind_queue(guard)) return;
    const RelayInfo* next = untried_standby(colour);
    const Duration queue = std::max(load_.longest_queue(), load_.longest_queue(guard));
    if (next != nullptr && !links_.round_trip(next->id) &&
        scheduler_.now() < due + kQueuesInBackOff * queue) {
      return await_answer(guard, colour, due);
    }
    if (next != nullptr && !links_.round_trip(next->id) && load_.fills_thin_line(guard) &&
        probes_.at(guard).fresh_dials++ < kFreshDials) {
      return dial_afresh(guard, colour, due);
    }
    probes_.at(guard).stage = Stage::kOverdue;
    try_standby(colour);
  });
}

// Such a line drops a quiet link's packets again and again, and TCP backs off for longer than any
// queue that it shows. A new connection has no losses behind it, and shows the address to nobody.
void GuardWatch::dial_afresh(const NodeId& guard, Colour colour, Time due) {
  const RelayInfo* relay = choice_.find(guard);
  if (relay == nullptr) return await_answer(guard, colour, due);
  probes_.at(guard).timer.start(kDialPatience, [=, this] { await_answer(guard, colour, due); });
  links_.probe_afresh(peer_of(*relay), lifetime_.guard([this, guard](bool alive) {
    if (alive) load_.note_queue(guard);
  }));
}

const RelayInfo* GuardWatch::untried_standby(Colour colour) const {
  return choice_.standby(colour, [this](const NodeId& id) { return !probes_.contains(id); });
}

bool GuardWatch::is_overdue(const NodeId& guard) const {
  const auto found = probes_.find(guard);
  return found != probes_.end() && found->second.is_overdue() && !has_failed(guard);
}

bool GuardWatch::any_overdue(Colour colour) const {
  return std::ranges::any_of(choice_.pinned(colour).pins,
                             [this](const auto& pin) { return is_overdue(pin.id); });
}

// A standby takes over well before the link itself is given up, but only if it answers first. In a
// congested network it does not, and moving every circuit to it would only add to the queues.
void GuardWatch::try_standby(Colour colour) {
  const RelayInfo* next = untried_standby(colour);
  if (next != nullptr && !rest_before_dial(next->id)) probe(next->id);
}

// Another guard has answered with that round trip. If it is late too, the queue may be this node's.
void GuardWatch::outrun(Colour colour, Duration round_trip) {
  for (const auto& pin : choice_.pinned(colour).pins) {
    const RelayInfo* relay = choice_.find(pin.id);
    if (relay == nullptr || !is_overdue(pin.id) || load_.is_behind_queue(pin.id)) continue;
    if (load_.is_stall(pin.id, round_trip)) return try_standby(colour);
    if (const auto queued = load_.queued_link(pin.id)) {
      const bool still_full = round_trip >= queued->quickest + queued->queue / 2;
      redial(*relay, still_full ? patience(round_trip) + kLostPacket : patience(queued->quickest));
    } else {
      health_.note_probe(PinHop::of_guard(pin.id), false);
    }
  }
}

// A new connection has no losses behind it, so it tells a stalled link from a silent guard.
void GuardWatch::redial(const RelayInfo& guard, Duration patience) {
  const NodeId id = guard.id;
  Probe& entry = probes_.at(id);
  if (std::exchange(entry.stage, Stage::kRedialling) == Stage::kRedialling) return;
  entry.timer.start(patience, [this, &entry, id, before = links_.load(id).unfinished] {
    entry.stage = Stage::kOverdue;
    // On a thin line that loses packets, one frame can take seconds.
    if (!load_.is_behind_queue(id) && links_.load(id).unfinished == before)
      health_.note_probe(PinHop::of_guard(id), false);
  });
  links_.probe_afresh(peer_of(guard),
                      lifetime_.guard([this, id, due = entry.timer.deadline()](bool alive) {
                        if (alive && scheduler_.now() < due) load_.note_queue(id);
                      }));
}

void GuardWatch::forget(const NodeId& guard) {
  probes_.erase(guard);
  health_.forget_probe(PinHop::of_guard(guard));
}

}  // namespace lh
