#include "circuit/slow_guard_watch.h"

#include "base/backoff.h"
#include "base/log.h"
#include "feed/follower.h"

namespace lh {
namespace {

constexpr Duration kLate = StallCheck::kLate;
constexpr Duration kSlowFor = 1s;
// Samples that are further apart are no run.
constexpr Duration kLongestGap = 10s;
// A standby that is any later may be behind the same queue: this host's, or the whole network's.
constexpr Duration kPrompt = 150ms;
// At the floor these take less than that, and TCP sends them at once.
constexpr int kFirstEchoes = 10;
// For TCP's slow start.
constexpr int kRoundTripsInBurst = 4;
constexpr Duration kTrialGap = 10s;
// One that carries introduction circuits passes on a vanguard's pulse more often than this.
constexpr Duration kStandbyHeard = 3s;
constexpr Duration kFirstHold = 30s;
constexpr Duration kLongestHold = 10min;

}  // namespace

void SlowGuardWatch::timed(const NodeId& guard, Duration taken) {
  const bool late = guards_.stalls().is_late(guard, taken);
  if (late) guards_.stalls().note_late(guard);
  sample(guard, late);
}

void SlowGuardWatch::overdue(const NodeId& guard, Duration owed) {
  if (!guards_.stalls().is_late(guard, owed)) return;
  // If other cells still come, the answer is in a queue.
  const bool speaks = context_.links.quiet_for(guard) < kLate / 2;
  speaks ? timed(guard, owed) : sample(guard, true);
}

// An average of what it carries would lag behind a sudden load, and miss the cells that earn no
// credit.
void SlowGuardWatch::sample(const NodeId& guard, bool late) {
  const Time now = context_.loop.now();
  Record& record = records_[guard];
  const Duration gap = now - std::exchange(record.sampled, now);
  if (!late || context_.links.load(guard).backlog >= kLate) {
    record.slow_since.reset();
  } else if (!record.slow_since || gap > kLongestGap) {
    record.slow_since = now;
  } else if (record.outdone > *record.slow_since) {
    // Until then, a late answer may have waited in this host.
    if (now < record.outdone + kLate) return;
    record.outdone = {};
    if (standby_for(guard) == nullptr) return;
    guards_.stalls().blame_unless_stalled(peer_of(*guards_.find(guard)),
                                          lifetime_.guard([this, guard] { leave(guard); }));
  } else if (now >= *record.slow_since + kSlowFor && !trial_gap_.running()) {
    try_standby(guard);
  }
}

void SlowGuardWatch::leave(const NodeId& guard) {
  if (!records_.at(guard).slow_since || standby_for(guard) == nullptr) return;
  log::info("a guard carries too little, so a standby takes its place for a while");
  hold_down(guard);
}

const RelayInfo* SlowGuardWatch::standby_for(const NodeId& guard) const {
  if (!guards_.is_in_use(colour_, guard) || guards_.is_passed_over(guard)) return nullptr;
  return guards_.standby(
      colour_, [&](const NodeId& id) { return id != guard && !guards_.is_passed_over(id); });
}

// A ping first, so that a congested network is spared the burst. The time of a dial says little, so
// a standby that had no link is pinged twice.
void SlowGuardWatch::try_standby(const NodeId& guard) {
  const RelayInfo* standby = standby_for(guard);
  if (standby == nullptr) return;
  trial_gap_.start(kTrialGap, [this] { trial_.reset(); });
  const auto round_trip = context_.links.quickest(standby->id);
  const auto answered = [=, this, relay = *standby, asked = context_.loop.now()](bool alive) {
    if (!alive || !records_.at(guard).slow_since) return;
    if (!round_trip) return try_standby(guard);
    const Duration taken = context_.loop.now() - asked;
    if (taken > std::min(*round_trip + kPrompt, kLate)) return;
    measure_standby(guard, relay, std::min(*round_trip, taken));
  };
  context_.links.probe(peer_of(*standby), lifetime_.guard(answered));
}

// A standby that was dialled behind this host's own queue seems prompt. The burst would then fill a
// thin line for many seconds, and stall the guard's link, so a few cells must show room for it.
void SlowGuardWatch::measure_standby(const NodeId& guard, const RelayInfo& standby,
                                     Duration round_trip) {
  const Task burst = [this, guard, limit = kRoundTripsInBurst * round_trip + kPrompt] {
    send_echoes(static_cast<int>(Links::kLeastGuardRate * in_seconds(limit)), limit,
                [this, guard] { records_.at(guard).outdone = context_.loop.now(); });
  };
  trial_ = std::make_unique<Circuit>(context_, peer_of(standby));
  trial_->on_reply = [this, burst, round_trip](ByteSpan /*reply*/) {
    send_echoes(kFirstEchoes, round_trip + kPrompt, burst);
  };
  trial_->extend(standby.id, standby.handshake_key, wire::KeepTrunk{});
}

void SlowGuardWatch::send_echoes(int count, Duration limit, Task in_time) {
  echoes_owed_ = count;
  for (int sent = 0; sent < count; ++sent) trial_->send({});
  trial_->on_message = [this, due = context_.loop.now() + limit,
                        in_time = std::move(in_time)](ByteSpan /*echo*/) {
    if (--echoes_owed_ == 0 && context_.loop.now() <= due) in_time();
  };
}

// A slow guard answers as soon as it has been left, and each move costs all introduction circuits.
void SlowGuardWatch::returned(const NodeId& guard) {
  const RelayInfo* standby = standby_for(guard);
  if (standby != nullptr &&
      context_.links.quiet_for(standby->id).value_or(Duration::max()) < kStandbyHeard) {
    hold_down(guard);
  }
}

void SlowGuardWatch::hold_down(const NodeId& guard) {
  const Time now = context_.loop.now();
  Record& record = records_[guard];
  if (now > record.held_until + kLongestHold) record.holds = 0;
  const Duration most = doubled(kFirstHold, record.holds++, kLongestHold);
  const Duration length = context_.random.between(most / 2, most);
  record.held_until = now + length;
  guards_.pass_over(guard, length);
}

}  // namespace lh
