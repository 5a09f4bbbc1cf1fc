#include "circuit/vanguard_watch.h"

#include "feed/follower.h"
#include "wire/codec.h"

namespace lh {
namespace {

// Beyond the usual patience, since the guard may have to dial the vanguard.
constexpr Duration kSlack = 200ms;
// Leaves time to find a standby and mend the points within 5 s of a cut.
constexpr Duration kHeartbeat = wire::kLongestPulseGap + 250ms;
// Where relays are nearly full every client has an overdue step, and a probe is the dearest of
// handshakes. So in a large network they spare a vanguard that the step before came through.
constexpr Duration kTrustInCrowd = 2s;
constexpr Duration kIdleLife = 10s;
constexpr Duration kFirstPause = 1s;

}  // namespace

VanguardWatch::VanguardWatch(CircuitContext& context, SharedTrunks& trunks, Colour colour,
                             GuardWatch& guards, PinHealth& health, const RosterView& roster)
    : context_(context),
      trunks_(trunks),
      colour_(colour),
      guards_(guards),
      health_(health),
      roster_(roster),
      heartbeat_(context.loop) {}

bool VanguardWatch::is_pinned(const PinHop& pair) const {
  return std::ranges::count(choice_.behind(pair.guard), pair) > 0;
}

bool VanguardWatch::all_silent(const NodeId& guard) const {
  const std::vector<PinHop> pairs = choice_.behind(guard);
  return !pairs.empty() &&
         std::ranges::all_of(pairs, std::bind_front(&VanguardWatch::is_silent, this));
}

void VanguardWatch::check(const PinHop& pair) {
  const Time lately = context_.loop.now() - context_.pace.usual(2) -
                      (context_.pace.in_crowd() ? kTrustInCrowd : 0s);
  // The caller may be the pair's own probe, which `ask` would destroy if the pair is unpinned.
  if (context_.vanguards[pair].heard < lately && !is_silent(pair) && is_pinned(pair)) ask(pair);
}

void VanguardWatch::keep_heartbeat() {
  needed_until_ = context_.loop.now() + kUnusedAfter;
  if (!heartbeat_.running()) await_beat();
}

void VanguardWatch::await_beat() {
  heartbeat_.start(context_.random.between(kHeartbeat / 2, kHeartbeat), [this] {
    if (context_.loop.now() < needed_until_) await_beat();
    if (!context_.carriers.empty()) keep_heartbeat();
    beat();
  });
}

// Behind each guard that carries introduction circuits, one vanguard that answers is enough. It
// beats unasked, which takes half the packets.
void VanguardWatch::beat() {
  std::set<NodeId> carriers;
  for (const Circuit* circuit : context_.followers) carriers.insert(circuit->path()[0]);
  if (!has_heartbeat()) carriers.clear();
  std::set<PinHop> kept;
  for (const NodeId& guard : carriers) {
    const std::vector<PinHop> pairs = choice_.behind(guard);
    const auto first = std::ranges::find_if(pairs, [this](auto& pair) { return !is_silent(pair); });
    if (first != pairs.end()) kept.insert(*first);
  }
  for (auto& [pair, probe] : probes_) {
    probe.kept = kept.contains(pair);
    if (probe.pulsing && !probe.kept && !probe.asked && !is_silent(pair)) {
      probe.circuit.reset();
      probe.pulsing = false;
    }
  }
  for (const PinHop& pair : kept) {
    Probe& probe = probes_.try_emplace(pair, context_.loop).first->second;
    probe.kept = true;
    if (!probe.pulsing) ask(pair);
  }
}

void VanguardWatch::review() {
  if (probes_.empty()) return;
  const auto is_deaf = [this](const auto& pin) {
    return all_silent(pin.id) && !health_.is_cut_off(pin.id);
  };
  if (std::ranges::none_of(choice_.pinned(colour_).pins, is_deaf)) return;
  const auto may_hear = [this](const NodeId& guard) { return !all_silent(guard); };
  if (const RelayInfo* standby = choice_.standby(colour_, may_hear)) ask_all(standby->id);
}

void VanguardWatch::ask_all(const NodeId& guard) {
  for (const PinHop& pair : choice_.behind(guard)) {
    if (!is_silent(pair)) ask(pair);
  }
}

void VanguardWatch::ask(const PinHop& pair) {
  if (!is_pinned(pair)) return forget(pair);
  Probe& probe = probes_.try_emplace(pair, context_.loop).first->second;
  if (probe.asked) return;
  const auto rest = guards_.draw_rest(colour_);
  if (!rest) return send(pair);
  if (!std::exchange(probe.put_off, true)) probe.timer.start(*rest, [this, pair] { send(pair); });
}

void VanguardWatch::send(const PinHop& pair) {
  if (!is_pinned(pair)) return forget(pair);
  Probe& probe = probes_.at(pair);
  probe.put_off = false;
  probe.asked = context_.loop.now();
  const bool echo = probe.circuit && !is_silent(pair);
  echo ? probe.circuit->send({}) : build(pair, probe);
  const Duration patience = echo ? context_.pace.patience(2) : probe.circuit->patience();
  probe.timer.start(patience + kSlack, [this, pair] { overdue(pair); });
}

void VanguardWatch::build(const PinHop& pair, Probe& probe) {
  probe.pulsing = false;
  probe.trunk = trunks_.through({choice_.find(pair.guard)}).front();
  probe.circuit = std::make_unique<Circuit>(context_, TrunkPath{probe.trunk});
  probe.circuit->extend(pair.relay, roster_->find(pair.relay)->handshake_key, wire::KeepTrunk{});
  probe.circuit->on_reply = [this, pair](ByteSpan /*reply*/) { answered(pair); };
  probe.circuit->on_message = [this, pair, &probe](ByteSpan echo) {
    if (!wire::decode<wire::Echo>(echo) || !(probe.asked || is_silent(pair) || probe.pulsing))
      return forget(pair);
    answered(pair);
  };
  probe.circuit->on_closed = [this, pair] { closed(pair); };
  // A vanguard that says it has no time has been reached.
  probe.circuit->on_refused = [this, pair, &probe](std::size_t position) {
    if (position == 0) return;
    probe.circuit.reset();
    answered(pair);
  };
}

void VanguardWatch::overdue(PinHop pair) {
  Probe& probe = probes_.at(pair);
  const NodeId& guard = pair.guard;
  const Time asked = *probe.asked;
  const auto wait_on = [this, pair, &probe] {
    probe.timer.start(context_.pace.patience(1) + kSlack, [this, pair] { overdue(pair); });
  };
  // Other cells are coming through, so it is only slow.
  if (context_.vanguards[pair].heard > asked) {
    probe.circuit.reset();
    probe.pulsing = false;
    return answered(pair);
  }
  if (probe.circuit->strained()) return wait_on();
  ask_all(guard);
  const auto quiet = context_.links.quiet_for(guard);
  if (quiet && *quiet < context_.loop.now() - asked && probe.circuit->hops() > 0)
    return fell_silent(pair);
  // The guard itself may be what is silent. If it is not, the vanguard gets a little longer.
  guards_.check(guard);
  const RelayInfo* relay = choice_.find(guard);
  if (relay == nullptr) return forget(pair);
  context_.links.probe(peer_of(*relay), probe.ping.guard([wait_on](bool /*alive*/) { wait_on(); }));
}

void VanguardWatch::closed(PinHop pair) {
  Probe& probe = probes_.at(pair);
  const std::size_t hops = std::exchange(probe.circuit, nullptr)->hops();
  probe.pulsing = false;
  if (!probe.asked) return;
  if (probe.trunk && probe.trunk->rejected()) return fell_silent(pair);
  if (hops == 0 || !context_.links.round_trip(pair.guard)) return rest(pair);
  if (hops == 1) return fell_silent(pair);
  // A circuit that has worked may end for many reasons.
  probe.asked.reset();
  probe.ping.renew();
  ask(pair);
}

void VanguardWatch::answered(PinHop pair) {
  const bool was_left = is_silent(pair) && choice_.avoids(pair);
  health_.note_probe(pair, true);
  if (was_left) on_returned(pair);
  rest(pair);
  for (const auto& pin : choice_.pinned(colour_).pins) {
    if (pin.id == pair.guard || all_silent(pin.id))
      health_.set_cut_off(pin.id, pin.id != pair.guard);
  }
}

// The circuit stays, since a late answer is as good as any.
void VanguardWatch::fell_silent(PinHop pair) {
  health_.note_probe(pair, false);
  rest(pair);
  ask_all(pair.guard);
  review();
}

void VanguardWatch::rest(const PinHop& pair) {
  Probe& probe = probes_.at(pair);
  probe.asked.reset();
  probe.put_off = false;
  probe.trunk.reset();
  probe.ping.renew();
  if (!is_silent(pair)) {
    probe.pause = {};
    if (!probe.kept || !probe.circuit || !probe.circuit->built()) {
      return probe.timer.start(kIdleLife, [this, pair] { forget(pair); });
    }
    const bool begins = !std::exchange(probe.pulsing, true);
    if (begins) probe.circuit->send(wire::encode<wire::TrunkRequest>(wire::AskForPulse{}));
    return probe.timer.start(kHeartbeat + (begins ? context_.pace.usual(2) : 0s),
                             [this, pair] { ask(pair); });
  }
  probe.pause = std::clamp(2 * probe.pause, kFirstPause, guards_.longest_pause());
  probe.timer.start(context_.random.between(probe.pause / 2, probe.pause), [this, pair] {
    const bool matters = health_.is_cut_off(pair.guard) || choice_.is_in_use(colour_, pair.guard);
    matters ? ask(pair) : forget(pair);
  });
}

void VanguardWatch::forget(PinHop pair) {
  probes_.erase(pair);
  health_.forget_probe(pair);
  const auto shares_guard = [&](const auto& entry) { return entry.first.guard == pair.guard; };
  // With no probe left, nothing would ever take the mark back.
  if (std::ranges::none_of(probes_, shares_guard)) health_.set_cut_off(pair.guard, false);
}

}  // namespace lh
