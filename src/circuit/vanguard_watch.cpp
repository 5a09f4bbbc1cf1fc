#include "circuit/vanguard_watch.h"

#include "feed/follower.h"
#include "guard/path.h"
#include "wire/codec.h"

namespace lh {
namespace {

// Beyond the usual patience, since the guard may have to dial the vanguard.
constexpr Duration kSlack = 200ms;
// Leaves time to find a standby and mend the points within 5 s of a cut.
constexpr Duration kHeartbeat = wire::kLongestPulseGap + 250ms;
constexpr Duration kQuietAfter = 15min;
// Where relays are nearly full every client has an overdue step, and a probe is the dearest of
// handshakes. So in a large network they spare a vanguard that the step before came through.
constexpr Duration kTrustInCrowd = 2s;
constexpr Duration kIdleLife = 10s;
constexpr Duration kFirstPause = 1s;

}  // namespace

VanguardWatch::VanguardWatch(CircuitContext& context, SharedTrunks& trunks, Colour colour,
                             GuardWatch& guards, const RosterView& roster, const Pins& pins)
    : context_(context),
      trunks_(trunks),
      colour_(colour),
      guards_(guards),
      roster_(roster),
      pins_(pins),
      heartbeat_(context.loop) {}

std::vector<PinPair> VanguardWatch::pairs_behind(const NodeId& guard) const {
  std::vector<PinPair> pairs;
  const RelayInfo* relay = guards_.find(guard);
  if (relay == nullptr || !guards_.pinned(colour_).contains(guard)) return pairs;
  for (const RelayInfo* vanguard : vanguards_behind(*relay, *roster_.current(), pins_)) {
    pairs.emplace_back(guard, vanguard->id);
  }
  return pairs;
}

bool VanguardWatch::is_pinned(const PinPair& pair) const {
  return std::ranges::count(pairs_behind(pair.first), pair) > 0;
}

bool VanguardWatch::is_silent(const PinPair& pair) const {
  const auto found = probes_.find(pair);
  return found != probes_.end() && found->second.silent;
}

bool VanguardWatch::all_silent(const NodeId& guard) const {
  const std::vector<PinPair> pairs = pairs_behind(guard);
  return !pairs.empty() &&
         std::ranges::all_of(pairs, std::bind_front(&VanguardWatch::is_silent, this));
}

void VanguardWatch::check(const PinPair& pair) {
  const Time lately = context_.loop.now() - context_.pace.usual(2) -
                      (context_.pace.in_crowd() ? kTrustInCrowd : 0s);
  // The caller may be the pair's own probe, which `ask` would destroy if the pair is unpinned.
  if (context_.vanguards[pair].heard < lately && !is_silent(pair) && is_pinned(pair)) ask(pair);
}

void VanguardWatch::keep_heartbeat() {
  needed_until_ = context_.loop.now() + kQuietAfter;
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
  std::set<PinPair> kept;
  for (const NodeId& guard : carriers) {
    const std::vector<PinPair> pairs = pairs_behind(guard);
    const auto first = std::ranges::find_if(pairs, [this](auto& pair) { return !is_silent(pair); });
    if (first != pairs.end()) kept.insert(*first);
  }
  for (auto& [pair, probe] : probes_) {
    probe.kept = kept.contains(pair);
    if (probe.pulsing && !probe.kept && !probe.asked && !probe.silent) {
      probe.circuit.reset();
      probe.pulsing = false;
    }
  }
  for (const PinPair& pair : kept) {
    Probe& probe = probes_.try_emplace(pair, context_.loop).first->second;
    probe.kept = true;
    if (!probe.pulsing) ask(pair);
  }
}

void VanguardWatch::review() {
  if (probes_.empty()) return;
  const auto is_deaf = [this](const auto& pin) {
    return all_silent(pin.id) && !guards_.is_cut_off(pin.id);
  };
  if (std::ranges::none_of(guards_.pinned(colour_).pins, is_deaf)) return;
  const auto may_hear = [this](const NodeId& guard) { return !all_silent(guard); };
  if (const RelayInfo* standby = guards_.standby(colour_, may_hear)) ask_all(standby->id);
}

void VanguardWatch::ask_all(const NodeId& guard) {
  for (const PinPair& pair : pairs_behind(guard)) {
    if (!is_silent(pair)) ask(pair);
  }
}

void VanguardWatch::ask(const PinPair& pair) {
  if (!is_pinned(pair)) return forget(pair);
  Probe& probe = probes_.try_emplace(pair, context_.loop).first->second;
  if (probe.asked) return;
  const auto rest = guards_.draw_rest(colour_);
  if (!rest) return send(pair);
  if (!std::exchange(probe.put_off, true)) probe.timer.start(*rest, [this, pair] { send(pair); });
}

void VanguardWatch::send(const PinPair& pair) {
  if (!is_pinned(pair)) return forget(pair);
  Probe& probe = probes_.at(pair);
  probe.put_off = false;
  probe.asked = context_.loop.now();
  const bool echo = probe.circuit && !probe.silent;
  echo ? probe.circuit->send({}) : build(pair, probe);
  const Duration patience = echo ? context_.pace.patience(2) : probe.circuit->patience();
  probe.timer.start(patience + kSlack, [this, pair] { overdue(pair); });
}

void VanguardWatch::build(const PinPair& pair, Probe& probe) {
  probe.pulsing = false;
  probe.trunk = trunks_.through({guards_.find(pair.first)}).front();
  probe.circuit = std::make_unique<Circuit>(context_, TrunkPath{probe.trunk});
  probe.circuit->extend(pair.second, roster_->find(pair.second)->handshake_key, wire::KeepTrunk{});
  probe.circuit->on_reply = [this, pair](ByteSpan /*reply*/) { answered(pair); };
  probe.circuit->on_message = [this, pair, &probe](ByteSpan echo) {
    if (!wire::decode<wire::Echo>(echo) || !(probe.asked || probe.silent || probe.pulsing))
      return forget(pair);
    answered(pair);
  };
  probe.circuit->on_closed = [this, pair] { closed(pair); };
  // A vanguard that says it has no time has been reached.
  probe.circuit->on_refused = [this, pair, &probe] {
    if (probe.circuit->hops() == 0) return;
    probe.circuit.reset();
    answered(pair);
  };
}

void VanguardWatch::overdue(PinPair pair) {
  Probe& probe = probes_.at(pair);
  const NodeId& guard = pair.first;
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
  const RelayInfo* relay = guards_.find(guard);
  if (relay == nullptr) return forget(pair);
  context_.links.probe(peer_of(*relay), probe.ping.guard([wait_on](bool /*alive*/) { wait_on(); }));
}

void VanguardWatch::closed(PinPair pair) {
  Probe& probe = probes_.at(pair);
  const std::size_t hops = std::exchange(probe.circuit, nullptr)->hops();
  probe.pulsing = false;
  if (!probe.asked) return;
  if (probe.trunk && probe.trunk->rejected()) return fell_silent(pair);
  if (hops == 0 || !context_.links.round_trip(pair.first)) return rest(pair);
  if (hops == 1) return fell_silent(pair);
  // A circuit that has worked may end for many reasons.
  probe.asked.reset();
  probe.ping.renew();
  ask(pair);
}

void VanguardWatch::answered(PinPair pair) {
  const bool was_silent = std::exchange(probes_.at(pair).silent, false);
  rest(pair);
  for (const auto& pin : guards_.pinned(colour_).pins) {
    if (pin.id == pair.first || all_silent(pin.id))
      guards_.set_cut_off(pin.id, pin.id != pair.first);
  }
  if (was_silent) on_changed();
}

// The circuit stays, since a late answer is as good as any.
void VanguardWatch::fell_silent(PinPair pair) {
  const bool is_news = !std::exchange(probes_.at(pair).silent, true);
  rest(pair);
  ask_all(pair.first);
  review();
  if (is_news) on_changed();
}

void VanguardWatch::rest(const PinPair& pair) {
  Probe& probe = probes_.at(pair);
  probe.asked.reset();
  probe.put_off = false;
  probe.trunk.reset();
  probe.ping.renew();
  if (!probe.silent) {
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
    const bool matters = guards_.is_cut_off(pair.first) || guards_.is_in_use(colour_, pair.first);
    matters ? ask(pair) : forget(pair);
  });
}

void VanguardWatch::forget(PinPair pair) {
  probes_.erase(pair);
  const auto shares_guard = [&](const auto& entry) { return entry.first.first == pair.first; };
  // With no probe left, nothing would ever take the mark back.
  if (std::ranges::none_of(probes_, shares_guard)) guards_.set_cut_off(pair.first, false);
}

}  // namespace lh
