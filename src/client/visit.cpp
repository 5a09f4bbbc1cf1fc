#include "client/visit.h"

#include <algorithm>

#include "base/backoff.h"
#include "directory/instances.h"

namespace lh {
namespace {

using Outcome = LookupResult::Outcome;

// When a point or its host is called late, which is often the fault of several at once.
constexpr int kAttemptsAfterSignal = 2;
// Failures that come quickly must not spend the attempts before a host has had time to recover.
constexpr int kQuickAttempts = 24;
constexpr Duration kSlowAttemptGap = 750ms;
constexpr Duration kAttemptGapInStrain = 1500ms;
// Queueing and puzzles take a time that says nothing about the path.
constexpr Duration kPatienceWhenBusy = 2s;
// A host that has just frozen looks crowded too.
constexpr Duration kPatienceBesideSibling = 1s;
// Each retry is a new circuit, which a point could otherwise force as fast as it can answer.
constexpr int kMostPayments = 16;
// Only a resume, or a visit whose host is no longer busy, lasts so long.
constexpr Duration kRestAfterPayments = 8s;
// If three instances are busy then so are the rest, and asking them would only add to their work.
constexpr int kMostSpills = 2;
// Hosts come and go, and a new one would otherwise get no visitor who has been there before.
constexpr std::uint64_t kReturnsForEachPoll = 4;
constexpr Duration kLeastWaitForPoint = 2s;
constexpr Duration kLongestWayBack = 2s;
constexpr Duration kLeastBusyPause = 250ms;
constexpr Duration kLookupGap = 125ms;
// Only a lookup finds a host that has restarted.
constexpr Duration kPollGap = 2s;
// A host that still has a circuit to a listed point has seldom published others.
constexpr Duration kPollGapIfRegistered = 6s;

}  // namespace

Visit::Visit(Scheduler& scheduler, Random& random, std::unique_ptr<VisitPort> port, Aim aim)
    : scheduler_(scheduler),
      random_(random),
      port_(std::move(port)),
      aim_(aim),
      evidence_{.started = scheduler.now(), .resumes = aim.resumes},
      lookup_timer_(scheduler),
      step_(port_->hedger(), {.can_hedge = [this] { return can_launch(); },
                              .hedge = [this] { ++progress_.hedges, launch(); },
                              .suspect = [this] { return suspect(); },
                              .widens = [this] { return !busy_; },
                              .on_round = [this](bool hedged) { end_round(hedged); }}),
      review_timer_(scheduler) {
  review_timer_.start(kLongestWaitForTurn, [this] { review(); });
  scheduler_.defer(lifetime_.guard([this] { queue(); }));
}

void Visit::queue() {
  if (!port_) return;
  if (port_->too_old()) {
    evidence_.too_old = true;
    return review();
  }
  if (!port_->ready()) return lookup_timer_.start(kReadyPoll, [this] { queue(); });
  port_->on_turned_back = [this, queued = scheduler_.now()] {
    drop_work();
    descriptor_.reset();
    looking_ = Looking::kNo;
    evidence_.queued = queued;
    port_->await_turn([this] { begin(); });
  };
  evidence_.queued = scheduler_.now();
  port_->await_turn([this] { begin(); });
}

void Visit::drop_work() {
  lookup_timer_.stop();
  step_.stop();
  awaits_ride_ = false;
  ride_.reset();
  tries_.clear();
  points_ = {};
}

void Visit::begin() {
  evidence_.queued.reset();
  const auto cached = port_->cached();
  if (!cached) ride();
  if (!cached || instances_in(*cached).empty()) return look_up(cached.has_value());
  on_begun(*cached);
  adopt(*cached);
  if (is_shared(*cached->contents()) && random_.below(kReturnsForEachPoll) == 0) poll();
}

// A seat can forge all but a greeting, so nothing else that a ride brings counts towards an error.
void Visit::ride() {
  ride_ = port_->ride();
  if (!ride_) return;
  const auto drop = [this](const auto& /*why*/) {
    ride_.reset();
    if (awaits_ride_) go_on_without_ride();
  };
  ride_->on_busy = drop;
  ride_->on_refused = drop;
  ride_->on_failed = drop;
  ride_->on_late = [this](Attempt::Late /*late*/) {
    if (awaits_ride_ && port_->hedger().allow()) go_on_without_ride();
  };
  ride_->on_met = [this, drop](Meeting& meeting) {
    // Only the instance that serves alone has points at seats.
    const auto best = instances_in(*descriptor_);
    best.empty() ? drop(meeting) : meet(meeting, best.front().front().id);
  };
}

void Visit::go_on_without_ride() {
  awaits_ride_ = false;
  ++setbacks_;
  launch();
  plan();
}

void Visit::meet(Meeting& meeting, const InstanceId& instance) {
  met_ = instance;
  progress_.met = elapsed();
  if (!progress_.introduced) progress_.introduced = progress_.met;
  if (looking_ == Looking::kForSecondSeat) unfinished_ = std::move(port_);
  stop();
  const auto alive = lifetime_.watch();
  on_met(meeting);
  if (!alive.expired()) unfinished_.reset();
}

void Visit::look_up(bool quorum) {
  looking_ = quorum ? Looking::kAgain : Looking::kForSecondSeat;
  port_->look_up(quorum, std::bind_front(&Visit::take_hint, this),
                 [this, began = scheduler_.now(), first = !descriptor_](Outcome outcome) {
                   evidence_.last_lookup = {outcome, began};
                   if (first && descriptor_ && !instances_in(*descriptor_).empty())
                     on_begun(*descriptor_);
                   looked_up(outcome);
                 });
}

// Asks one seat for anything newer. That decides no error, and leads to no lower revision.
void Visit::poll() {
  looking_ = Looking::kAgain;
  port_->look_up(false, std::bind_front(&Visit::take_hint, this),
                 [this, began = scheduler_.now()](Outcome outcome) {
                   evidence_.last_poll = began;
                   passed_over_.reset();
                   looked_up(outcome);
                 });
}

bool Visit::may_have_way() {
  return evidence().points && !evidence_.all_at_least(Setback::kUnreachable);
}

void Visit::look_again() {
  if (looking_ == Looking::kAgain) return;
  // That lookup would not see newer points meanwhile.
  if (looking_ == Looking::kForSecondSeat && (!evidence().points || may_have_way())) return;
  // A cached descriptor is doubted at the first setback, and a fresh one at the second. Under
  // strain setbacks say little about it.
  if (evidence_.lookups > 0 && (setbacks_ < 2 || port_->strained()) && may_have_way()) return;
  const auto wanted = verdict(evidence(), scheduler_.now()).quorum_wanted;
  const Time due = last_looked_ ? *last_looked_ + lookup_gap() : Time{};
  lookup_timer_.start_at(std::min(due, wanted.value_or(Time::max())),
                         [this] { needs_quorum() ? look_up(true) : poll(); });
}

Duration Visit::lookup_gap() const {
  if (evidence_.registered()) return kPollGapIfRegistered;
  return confirmed_ ? kPollGap : doubled(kLookupGap, evidence_.lookups, kPollGap);
}

// A quorum costs as much as a good visit. One is enough against seats that lag or lie.
bool Visit::needs_quorum() {
  return !evidence().points || evidence_.has_left_all(scheduler_.now()) ||
         (!confirmed_ && !evidence_.registered());
}

void Visit::take_hint(const Fetched& hint) {
  passed_over_.reset();
  const bool newer = !descriptor_ || hint.newer_than(*descriptor_);
  if (newer) on_newer(hint);
  if (aim_.only && hint.contents() != nullptr) {
    const auto is_other = [this](const Instance& it) {
      return it.id != aim_.only && it.priority.fitness != wire::Fitness::kLeaving;
    };
    evidence_.has_others = std::ranges::any_of(hint.contents()->instances, is_other);
  }
  // An instance that is no longer listed may still be at its old points.
  if (aim_.only && instances_in(hint).empty()) {
    if (newer && hint.contents() != nullptr && has_restarted(*hint.contents(), *aim_.only)) {
      if (aim_.run == Run::kServing) evidence_.refusal = Fault::kRefused;
      evidence_.replaced = aim_.run == Run::kDraining;
    }
    // Its own host may have revoked the key, or a standby that never had it may have published.
    if (newer && hint.contents() == nullptr) evidence_.has_others = true;
    return;
  }
  if (newer) return adopt(hint);
  if (hint.digest != descriptor_->digest) {
    passed_over_ = hint;
  } else if (hint.seconded) {
    descriptor_->seconded = hint.seconded;
  }
}

Points::Tiers Visit::instances_in(const Fetched& descriptor) const {
  const DescriptorContents* contents = descriptor.contents();
  if (contents == nullptr) return {};
  if (!aim_.only) return tiers(*contents);
  const Instance* own = find_instance(*contents, *aim_.only);
  return own != nullptr ? Points::Tiers{{*own}} : Points::Tiers{};
}

void Visit::adopt(const Fetched& descriptor) {
  // A ride that has boarded would still accept a greeting under the earlier key.
  if (descriptor_ && descriptor_->signer != descriptor.signer) ride_.reset();
  const bool first = !std::exchange(descriptor_, descriptor);
  if (descriptor.contents() != nullptr && !progress_.found) progress_.found = elapsed();
  const bool any_new =
      points_.replace(instances_in(descriptor), aim_.last, random_,
                      [this](const NodeId& relay) { return port_->is_late(relay); });
  std::erase_if(tries_, [&](const Try& entry) { return !points_.lists(entry.point); });
  awaits_ride_ = false;
  if (ride_ && ride_->board(descriptor) && first) {
    ++progress_.attempts;
    progress_.introduced = elapsed();
    awaits_ride_ = true;
    return step_.go_on_at(scheduler_.now() + port_->patience(kToGreeting - kToPoint), [this] {
      ride_->suspect();
      go_on_without_ride();
    });
  }
  if (tries_.empty() || (any_new && setbacks_ > 0)) launch();
  plan();
}

void Visit::looked_up(Outcome outcome) {
  looking_ = Looking::kNo;
  ++evidence_.lookups;
  confirmed_ = confirmed_ || outcome != Outcome::kNoQuorum;
  last_looked_ = scheduler_.now();
  // A higher revision may never have been acknowledged, and its host may have counted again since.
  const auto lower = std::exchange(passed_over_, std::nullopt);
  if (lower && (outcome == Outcome::kFound || !may_have_way())) adopt(*lower);
  look_again();
  review();
}

Time Visit::next_attempt() const {
  const Time paced =
      evidence_.started + kSlowAttemptGap * (progress_.attempts + 1 - kQuickAttempts);
  return strained_ ? std::max(paced, evidence_.last_attempt + kAttemptGapInStrain) : paced;
}

// A busy service gets one attempt at a time at each point.
bool Visit::can_launch() const {
  return progress_.attempts < kMostAttempts && scheduler_.now() >= next_attempt() &&
         points_.best(scheduler_.now(), busy_.has_value());
}

void Visit::launch() {
  if (!can_launch()) return;
  ++progress_.attempts;
  evidence_.last_attempt = scheduler_.now();
  Try& entry = tries_.emplace_back(scheduler_, *points_.best(scheduler_.now(), busy_.has_value()));
  points_.take(entry.point);
  entry.attempt = held_up_ != nullptr && held_up_->instance == entry.instance
                      ? port_->introduce_beside(*held_up_->attempt, entry.point, *descriptor_)
                      : port_->introduce(entry.point, *descriptor_);
  watch(entry);
  await_point(entry);
}

void Visit::watch(Try& entry) {
  Attempt& attempt = *entry.attempt;
  attempt.on_waiting = [this, &entry](bool crowded) { await_greeting(entry, crowded); };
  attempt.on_accepted = [this, &entry] {
    entry.accepted = true;
    evidence_.host_heard = scheduler_.now();
    points_.set_holding(entry.point, false);
    points_.mark_registered(entry.point);
  };
  attempt.on_held_up = [this] { evidence_.held_up = true; };
  attempt.on_rendezvous_overdue = [this, &entry] {
    entry.due = scheduler_.now();
    plan();
  };
  attempt.on_late = [this, &entry](Attempt::Late late) { heed_signal(entry, late); };
  attempt.on_busy = [this, &entry](const wire::IntroBusy& busy) { pay(entry, busy); };
  attempt.on_resent = [this, &entry] { await_point(entry); };
  attempt.on_refused = [this, &entry](const wire::Refusal& refusal) { refused(entry, refusal); };
  attempt.on_released = [this] { start_over(); };
  attempt.on_failed = [this, &entry](Setback setback) { lose(entry, setback); };
  attempt.on_met = [this, instance = entry.instance](Meeting& meeting) { meet(meeting, instance); };
}

// The expiry keeps a visit moving when no hedge is allowed.
void Visit::await_point(Try& entry) {
  const Duration patience = port_->patience(kToPoint);
  entry.sent = scheduler_.now() + entry.attempt->handicap();
  if (entry.payments == 0) entry.due = entry.sent + patience;
  entry.reached_point = false;
  entry.expiry.start_at(entry.sent + std::max(4 * patience, kLeastWaitForPoint),
                        [this, &entry] { give_up_on_point(entry); });
}

// In an overload the attempt is in a queue, and another would only join the back of it.
void Visit::give_up_on_point(Try& entry) {
  if (!port_->overloaded()) return lose(entry, Setback::kUnreachable);
  entry.expiry.start(kLeastWaitForPoint, [this, &entry] { give_up_on_point(entry); });
}

void Visit::await_greeting(Try& entry, bool crowded) {
  if (!progress_.introduced) progress_.introduced = elapsed();
  const Duration patience = port_->patience(kToGreeting);
  entry.sent = std::min(entry.sent, scheduler_.now());
  const Duration in_queue =
      points_.has_untried_sibling(entry.instance) ? kPatienceBesideSibling : kPatienceWhenBusy;
  if (entry.payments == 0 && !entry.late)
    entry.due = entry.sent + (busy_ || crowded ? patience + in_queue : patience);
  entry.reached_point = true;
  points_.mark_registered(entry.point);
  points_.set_holding(entry.point, true);
  entry.suspected = false;
  // The service's refusal, if it comes to that, needs time for the way back.
  entry.expiry.start(wire::kLongestJoin + std::min(patience, kLongestWayBack), [this, &entry] {
    lose(entry, entry.accepted ? Setback::kRendezvous : Setback::kUnreachable);
  });
  plan();
}

void Visit::pay(Try& entry, const wire::IntroBusy& busy) {
  if (spills_ < kMostSpills && points_.has_untried_sibling(entry.instance)) {
    ++spills_;
    return refused(entry,
                   {.reason = wire::Refusal::Reason::kBusy, .retry_after = busy.retry_after});
  }
  if (entry.payments == kMostPayments) {
    const ListedPoint point = entry.point;
    points_.release(point);
    points_.rest(point, scheduler_.now() + kRestAfterPayments);
    note_busy(point, busy.retry_after);
    replace(entry);
    return review();
  }
  // One point may be lying, so the others get their turn however often it asks for more work.
  if (entry.payments++ == 0) entry.due = scheduler_.now() + kPatienceWhenBusy;
  entry.expiry.stop();
  points_.set_holding(entry.point, false);
  entry.attempt->retry(busy);
  note_busy(entry.point, busy.retry_after);
  plan();
  review();
}

void Visit::refused(Try& entry, const wire::Refusal& refusal) {
  using Reason = wire::Refusal::Reason;
  const Time now = scheduler_.now();
  const Time paused = now + std::max<Duration>(refusal.retry_after, kLeastBusyPause);
  points_.give_back(entry.point, Setback::kRendezvous, now);
  switch (refusal.reason) {
    case Reason::kKeyRejected:
    case Reason::kUnknownSession:
      evidence_.refusal =
          refusal.reason == Reason::kKeyRejected ? Fault::kKeyRejected : Fault::kRefused;
      points_.mark_declined(entry.instance, now);
      points_.rest(entry.instance, now + kLongestVisit);
      break;
    case Reason::kStandingBy:
      points_.mark_declined(entry.instance, now);
      points_.rest(entry.instance, paused);
      break;
    case Reason::kBusy:
      note_busy(entry.point, refusal.retry_after);
      points_.rest(entry.instance, paused);
      break;
    case Reason::kRendezvousFailed:
      evidence_.rendezvous_failed = true;
      break;
  }
  // Otherwise the service has just answered, and a newer descriptor would not help.
  const bool outdated = refusal.reason == Reason::kStandingBy;
  replace(entry);
  if (outdated) look_again();
  review();
}

// Every other instance has refused, or will refuse, the hellos that followed the early data.
void Visit::start_over() {
  ride_.reset();
  tries_.clear();
  points_ = {};
  evidence_.refusal.reset();
  adopt(Fetched(*descriptor_));
}

void Visit::lose(Try& entry, Setback setback) {
  const ListedPoint point = entry.point;
  if (setback == Setback::kRendezvous && entry.reached_point) evidence_.rendezvous_failed = true;
  if (setback != Setback::kRendezvous && port_->strained()) strained_ = true;
  const bool left = setback == Setback::kUnreachable && port_->has_left(point.relay);
  points_.give_back(point, left ? Setback::kLapsed : setback, scheduler_.now());
  if (left) points_.watch(point, nullptr);
  if (setback >= Setback::kSilent) {
    if (!evidence().busy()) busy_.reset();
    entry.attempt->on_notice = [this, point](Attempt::Notice notice) {
      if (notice == Attempt::Notice::kBack && evidence().may_have_paused())
        evidence_.host_woke = evidence_.host_woke.value_or(scheduler_.now());
      points_.notice(point, notice, scheduler_.now());
      if (notice == Attempt::Notice::kBack) evidence_.host_heard = scheduler_.now();
      if (notice == Attempt::Notice::kLapsed) look_again();
      plan();
      review();
    };
    points_.watch(point, std::move(entry.attempt));
  }
  replace(entry);
  look_again();
  review();
}

void Visit::replace(Try& entry) {
  std::erase_if(tries_, [&](const Try& other) { return &other == &entry; });
  ++setbacks_;
  launch();
  plan();
}

// Sets the timer for the next attempt: when a point wakes, or when all under way are overdue.
void Visit::plan() {
  step_.stop();
  if (progress_.attempts >= kMostAttempts) return;
  if (!tries_.empty()) return step_.expect_at(std::ranges::max_element(tries_, {}, &Try::due)->due);
  if (const auto wake = points_.next_wake()) {
    step_.go_on_at(std::max(*wake, next_attempt()), [this] {
      launch();
      plan();
    });
  }
}

bool Visit::suspect() {
  for (Try& entry : tries_) {
    if (!std::exchange(entry.suspected, true) && !busy_) entry.attempt->suspect();
  }
  return true;
}

void Visit::end_round(bool hedged) {
  if (!hedged) {
    if (busy_) step_.expect(kPatienceWhenBusy);
    return;
  }
  if (!busy_) {
    ++setbacks_;
    look_again();
  }
  plan();
}

void Visit::heed_signal(Try& entry, Attempt::Late late) {
  if (busy_ || entry.accepted) return;
  const Time now = scheduler_.now();
  if (late == Attempt::Late::kOwnPath) {
    // Even if it went on, the session would cross a slow relay.
    points_.release(entry.point);
    if (step_.hedge_now() == 0) return points_.take(entry.point);
    std::erase_if(tries_, [&](const Try& other) { return &other == &entry; });
    return plan();
  }
  entry.late = entry.suspected = true;
  entry.due = now;
  auto live = std::ranges::count_if(tries_, [now](const Try& other) { return other.due > now; });
  held_up_ = &entry;
  for (; live < kAttemptsAfterSignal; ++live) {
    const auto next = points_.best(now, true);
    // A point that is marked as late is only a last resort.
    if (!next || (live > 0 && port_->is_late(next->point.relay)) || step_.hedge_now() == 0) break;
  }
  held_up_ = nullptr;
  plan();
}

void Visit::note_busy(const ListedPoint& point, Duration retry_after) {
  points_.mark_busy(point, scheduler_.now());
  evidence_.host_heard = scheduler_.now();
  busy_ = std::min<Duration>(retry_after, 1min);
}

}  // namespace lh
