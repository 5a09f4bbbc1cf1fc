#include "client/visit.h"

#include <algorithm>

#include "base/backoff.h"

namespace lh {
namespace {

using Outcome = LookupResult::Outcome;

// In link round trips from sending: the point's first reply, and the service's greeting.
constexpr double kToPoint = 4;
constexpr double kToGreeting = 8;

// One slow step is usually just slow, so the first hedge is single. Two in a row mean that relays
// have failed, when most whole attempts cross one of them.
constexpr std::array kHedgesInRound{1, 3, 4, 4, 4, 2, 1};
// Beyond these, hedges go by the clock. On quick links they would otherwise spend every attempt
// before a host that has lost its guard has had time to notice.
constexpr int kQuickHedges = 14;
constexpr Duration kSlowHedgeGap = 1s;
// Failures that come quickly must not spend the attempts before a host has had time to recover.
constexpr int kQuickAttempts = 24;
constexpr Duration kSlowAttemptGap = 750ms;
constexpr Duration kAttemptGapInStrain = 1500ms;
// Queueing and puzzles take a time that says nothing about the path.
constexpr Duration kPatienceWhenBusy = 2s;
// Each retry is a new circuit, which a point could otherwise force as fast as it can answer.
constexpr int kMostPayments = 16;
constexpr Duration kLeastWaitForPoint = 2s;
constexpr Duration kLongestWayBack = 2s;
constexpr Duration kLeastBusyPause = 250ms;
constexpr Duration kLookupGap = 125ms;
constexpr Duration kLongestLookupGap = 2s;
constexpr Duration kReadyPoll = 50ms;

Fault fault_of(Unreadable why) {
  if (why == Unreadable::kKeyMissing) return Fault::kKeyMissing;
  if (why == Unreadable::kTooNew) return Fault::kUpgrade;
  return why == Unreadable::kKeyRejected ? Fault::kKeyRejected : Fault::kBadDescriptor;
}

}  // namespace

Fault fault_of(Outcome outcome) {
  if (outcome == Outcome::kNoQuorum) return Fault::kNoQuorum;
  return outcome == Outcome::kNotFound ? Fault::kNotFound : Fault::kBadDescriptor;
}

Visit::Visit(Scheduler& scheduler, Random& random, std::unique_ptr<VisitPort> port)
    : scheduler_(scheduler),
      random_(random),
      port_(std::move(port)),
      started_(scheduler.now()),
      lookup_timer_(scheduler),
      attempt_timer_(scheduler),
      review_timer_(scheduler) {
  review_timer_.start(kBusyAfter, [this] { review(); });
  scheduler_.defer(lifetime_.guard([this] { queue(); }));
}

void Visit::queue() {
  if (!port_) return;
  if (port_->too_old()) return fail(Fault::kUpgrade);
  if (!port_->ready()) return lookup_timer_.start(kReadyPoll, [this] { queue(); });
  lookup_timer_.start(kLongestWaitForTurn, [this] { fail(Fault::kOverloaded); });
  port_->await_turn([this] { begin(); });
}

void Visit::begin() {
  lookup_timer_.stop();
  const auto cached = port_->cached();
  const auto* contents = cached ? std::get_if<DescriptorContents>(&cached->reading) : nullptr;
  if (!cached) ride();
  if (contents == nullptr || contents->points.empty()) return look_up();
  returning_ = true;
  adopt(*cached);
}

// A seat can forge all but a greeting, so nothing else that a ride brings counts towards an error.
void Visit::ride() {
  ride_ = port_->ride();
  if (!ride_) return;
  const auto drop = [this](const auto& /*why*/) {
    ride_.reset();
    if (ride_timer_.running()) go_on_without_ride();
  };
  ride_->on_busy = drop;
  ride_->on_refused = drop;
  ride_->on_failed = drop;
  ride_->on_met = [this](Meeting& meeting) { meet(meeting); };
}

void Visit::go_on_without_ride() {
  ride_timer_.stop();
  ++setbacks_;
  launch();
  plan();
}

void Visit::meet(Meeting& meeting) {
  progress_.met = elapsed();
  if (!progress_.introduced) progress_.introduced = progress_.met;
  stop();
  on_met(meeting);
}

void Visit::look_up() {
  looking_ = true;
  ++lookups_;
  lookup_began_ = scheduler_.now();
  port_->look_up([this](const Fetched& hint) { take_hint(hint); },
                 [this](Outcome outcome) { looked_up(outcome); });
}

void Visit::look_again() {
  if (looking_ || lookup_timer_.running()) return;
  // A cached descriptor is doubted at the first setback, and a fresh one at the second. Under
  // strain setbacks say little about it.
  if (lookups_ > 0 && (setbacks_ < 2 || port_->strained()) && !points_.all_down()) return;
  lookup_timer_.start_at(next_lookup_, [this] { look_up(); });
}

void Visit::take_hint(const Fetched& hint) {
  passed_over_.reset();
  if (!descriptor_ || hint.newer_than(*descriptor_)) return adopt(hint);
  if (hint.digest != descriptor_->digest) passed_over_ = hint;
}

void Visit::adopt(const Fetched& descriptor) {
  const bool first = !std::exchange(descriptor_, descriptor);
  const auto* contents = std::get_if<DescriptorContents>(&descriptor.reading);
  if (contents != nullptr && !progress_.found) progress_.found = elapsed();
  const bool any_new =
      points_.replace(contents != nullptr ? contents->points : std::vector<ListedPoint>{}, random_);
  std::erase_if(tries_, [&](const Try& entry) { return !points_.lists(entry.point); });
  ride_timer_.stop();
  if (ride_ && ride_->board(descriptor) && first) {
    ++progress_.attempts;
    progress_.introduced = elapsed();
    return ride_timer_.start(port_->patience(kToGreeting - kToPoint), [this] {
      ride_->suspect();
      go_on_without_ride();
    });
  }
  if (tries_.empty() || (any_new && setbacks_ > 0)) launch();
  plan();
}

void Visit::looked_up(Outcome outcome) {
  looking_ = false;
  last_lookup_ = outcome;
  evidence_since_ = lookup_began_;
  quorum_since_ = quorum_since_.value_or(scheduler_.now());
  if (outcome == Outcome::kNoQuorum) quorum_since_.reset();
  next_lookup_ = scheduler_.now() + doubled(kLookupGap, lookups_, kLongestLookupGap);
  // A higher revision may never have been acknowledged, and its host may have counted again since.
  const auto lower = std::exchange(passed_over_, std::nullopt);
  if (lower && (outcome == Outcome::kFound || points_.all_down())) adopt(*lower);
  const bool readable =
      descriptor_ && std::holds_alternative<DescriptorContents>(descriptor_->reading);
  if (!readable && outcome != Outcome::kNoQuorum) return fail(verdict());
  look_again();
  review();
}

Time Visit::next_attempt() const {
  const Time paced = started_ + kSlowAttemptGap * (progress_.attempts + 1 - kQuickAttempts);
  return strained_ ? std::max(paced, launched_ + kAttemptGapInStrain) : paced;
}

// A busy service gets one attempt at a time at each point.
bool Visit::can_launch() const {
  return progress_.attempts < kMostAttempts && scheduler_.now() >= next_attempt() &&
         points_.best(scheduler_.now(), busy_.has_value());
}

void Visit::launch() {
  if (!can_launch()) return;
  ++progress_.attempts;
  launched_ = scheduler_.now();
  Try& entry = tries_.emplace_back(scheduler_, *points_.best(scheduler_.now(), busy_.has_value()));
  points_.take(entry.point);
  entry.attempt = port_->introduce(entry.point, *descriptor_);
  watch(entry);
  await_point(entry);
}

void Visit::watch(Try& entry) {
  Attempt& attempt = *entry.attempt;
  attempt.on_waiting = [this, &entry](bool crowded) { await_greeting(entry, crowded); };
  attempt.on_accepted = [this, &entry] {
    entry.accepted = true;
    points_.mark_alive(entry.point);
  };
  attempt.on_busy = [this, &entry](const wire::IntroBusy& busy) { pay(entry, busy); };
  attempt.on_resent = [this, &entry] { await_point(entry); };
  attempt.on_refused = [this, &entry](const wire::Refusal& refusal) { refused(entry, refusal); };
  attempt.on_failed = [this, &entry](Attempt::Setback setback) { lose(entry, setback); };
  attempt.on_met = [this](Meeting& meeting) { meet(meeting); };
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
  if (!port_->overloaded()) return lose(entry, Attempt::Setback::kUnreachable);
  entry.expiry.start(kLeastWaitForPoint, [this, &entry] { give_up_on_point(entry); });
}

void Visit::await_greeting(Try& entry, bool crowded) {
  if (!progress_.introduced) progress_.introduced = elapsed();
  const Duration patience = port_->patience(kToGreeting);
  entry.sent = std::min(entry.sent, scheduler_.now());
  if (entry.payments == 0)
    entry.due = entry.sent + (busy_ || crowded ? patience + kPatienceWhenBusy : patience);
  entry.reached_point = true;
  points_.mark_registered(entry.point);
  entry.suspected = false;
  // The service's refusal, if it comes to that, needs time for the way back.
  entry.expiry.start(wire::kLongestJoin + std::min(patience, kLongestWayBack), [this, &entry] {
    lose(entry, entry.accepted ? Attempt::Setback::kRendezvous : Attempt::Setback::kUnreachable);
  });
  plan();
}

void Visit::pay(Try& entry, const wire::IntroBusy& busy) {
  points_.mark_alive(entry.point);
  // One point may be lying, so the others get their turn however often it asks for more work.
  if (entry.payments++ == 0) entry.due = scheduler_.now() + kPatienceWhenBusy;
  entry.expiry.stop();
  if (entry.payments <= kMostPayments) entry.attempt->retry(busy);
  note_busy(busy.retry_after);
  plan();
  review();
}

void Visit::refused(Try& entry, const wire::Refusal& refusal) {
  using Reason = wire::Refusal::Reason;
  if (refusal.reason == Reason::kKeyRejected) return fail(Fault::kKeyRejected);
  if (refusal.reason == Reason::kUnknownSession) return fail(Fault::kRefused);
  if (refusal.reason == Reason::kRendezvousFailed) {
    rendezvous_failed_ = true;
  } else {
    note_busy(refusal.retry_after);
    points_.rest_all(scheduler_.now() + std::max<Duration>(refusal.retry_after, kLeastBusyPause));
  }
  replace(entry, Points::News::kAlive);
}

void Visit::lose(Try& entry, Attempt::Setback setback) {
  if (setback == Attempt::Setback::kRendezvous) {
    rendezvous_failed_ = rendezvous_failed_ || entry.reached_point;
    return replace(entry, Points::News::kNone);
  }
  if (setback == Attempt::Setback::kUnreachable) return replace(entry, Points::News::kUnreachable);
  busy_.reset();
  const bool unheard = setback == Attempt::Setback::kUnheard;
  if (unheard || entry.reached_point) offline_from_ = scheduler_.now() + kOfflineAfter;
  if (unheard) return replace(entry, Points::News::kUnheard);
  replace(entry,
          setback == Attempt::Setback::kGone ? Points::News::kGone : Points::News::kLongGone);
}

void Visit::replace(Try& entry, Points::News news) {
  points_.give_back(entry.point, news, entry.sent, scheduler_.now());
  std::erase_if(tries_, [&](const Try& other) { return &other == &entry; });
  ++setbacks_;
  strained_ = strained_ || (news >= Points::News::kUnheard && port_->strained());
  launch();
  // A service that has just answered has no need of a newer descriptor.
  if (news != Points::News::kAlive) look_again();
  plan();
  review();
}

// Sets the timer for the next attempt: when a point wakes, or when all under way are overdue.
void Visit::plan() {
  attempt_timer_.stop();
  if (progress_.attempts >= kMostAttempts) return;
  if (!tries_.empty()) {
    const Time due = std::ranges::max_element(tries_, {}, &Try::due)->due;
    return attempt_timer_.start_at(due, [this] { hedge(); });
  }
  if (const auto wake = points_.next_wake()) {
    attempt_timer_.start_at(std::max(*wake, next_attempt()), [this] {
      launch();
      plan();
    });
  }
}

bool Visit::may_hedge() {
  return progress_.hedges < kQuickHedges + elapsed() / kSlowHedgeGap && can_launch() &&
         port_->may_hedge();
}

void Visit::hedge() {
  for (Try& entry : tries_) {
    if (!std::exchange(entry.suspected, true) && !busy_) entry.attempt->suspect();
  }
  const auto round = std::min<std::size_t>(rounds_, kHedgesInRound.size() - 1);
  const int wanted = busy_ ? 1 : kHedgesInRound[round];
  int started = 0;
  for (; started < wanted && may_hedge(); ++started, ++progress_.hedges) launch();
  if (started == 0) {
    return attempt_timer_.start(busy_ ? kPatienceWhenBusy : port_->patience(kToPoint),
                                [this] { hedge(); });
  }
  ++rounds_;
  if (!busy_) {
    ++setbacks_;
    look_again();
  }
  plan();
}

void Visit::note_busy(Duration retry_after) { busy_ = std::min<Duration>(retry_after, 1min); }

bool Visit::may_be_offline() const {
  return scheduler_.now() >= offline_from_ || points_.all_at_least(Points::News::kLongGone);
}

bool Visit::hopeless() const {
  const bool current = last_lookup_ && last_lookup_ != Outcome::kNoQuorum &&
                       scheduler_.now() < next_lookup_ + kLongestLookupGap;
  if (current && !points_.empty() && points_.all_at_least(Points::News::kLongGone)) return true;
  if (elapsed() < (strained_ ? 2 : 1) * kOfflineAfter) return false;
  if (!progress_.found) return lookups_ - (looking_ ? 1 : 0) >= 2;
  if (points_.all_at_least(Points::News::kGone) && !may_be_offline()) return false;
  // A point may be out of reach through this client's own paths, and a stuck lookup may be hiding a
  // newer descriptor. Either doubt earns the service as long again.
  return (current && points_.all_at_least(Points::News::kGone)) ||
         (points_.deserted() && elapsed() >= 2 * kOfflineAfter && !strained_);
}

// Gives up if the time has come. It may destroy this, so it comes last wherever it is called.
void Visit::review() {
  if (gone_is_offline_ && descriptor_ && points_.all_at_least(Points::News::kGone))
    return fail(Fault::kOffline);
  const bool spent = progress_.attempts >= kMostAttempts && tries_.empty();
  if (spent || hopeless() || elapsed() >= kLongest || (busy_ && elapsed() >= kBusyAfter)) {
    return fail(verdict());
  }
  // Visits that kept trying for their whole time would be most of the load. One that a point holds
  // has cost nearly all that it will.
  const bool held = ride_timer_.running() || std::ranges::any_of(tries_, &Try::reached_point);
  if (elapsed() >= kOverloadedAfter && port_->overloaded() && !held)
    return fail(Fault::kOverloaded);
  // Too little is known to call the service offline.
  if (elapsed() >= kLongestReturn && returned_in_vain()) return fail(Fault::kTimeout);
  if (review_timer_.running()) return;
  Duration wait = kOfflineAfter - elapsed() % kOfflineAfter;
  for (const Duration limit : {kOverloadedAfter, kLongestReturn}) {
    if (elapsed() < limit) wait = std::min(wait, limit - elapsed());
  }
  review_timer_.start(wait, [this] { review(); });
}

Fault Visit::verdict() const {
  if (busy_) return Fault::kBusy;
  const bool overloaded = port_->overloaded();
  // Without a point's word or a quorum's, the fault could as well be in this client's own links.
  if (!descriptor_ && !quorum_since_ && overloaded) return Fault::kOverloaded;
  if (!descriptor_) return last_lookup_ ? fault_of(*last_lookup_) : Fault::kTimeout;
  if (const auto* why = std::get_if<Unreadable>(&descriptor_->reading)) return fault_of(*why);
  if (overloaded && !points_.all_at_least(Points::News::kGone)) return Fault::kOverloaded;
  if (quorum_since_ && points_.all_down_since(*quorum_since_) && may_be_offline())
    return Fault::kOffline;
  // The service has left these points, and nobody could say whether it has others.
  if (last_lookup_ == Outcome::kNoQuorum && points_.all_at_least(Points::News::kGone))
    return Fault::kNoQuorum;
  return rendezvous_failed_ ? Fault::kRendezvousFailed : Fault::kTimeout;
}

void Visit::stop() {
  lookup_timer_.stop();
  attempt_timer_.stop();
  review_timer_.stop();
  ride_timer_.stop();
  ride_.reset();
  tries_.clear();
  port_.reset();
}

void Visit::fail(Fault fault) {
  Failure failure = fault == Fault::kBusy ? busy_failure(random_, *busy_) : Failure{fault};
  failure.trouble = port_->trouble();
  if (fault == Fault::kTimeout && points_.any_unheard())
    failure.detail =
        "The service is not answering its introduction points: it may be down or slow.";
  if (fault == Fault::kOffline)
    evidence_since_ = std::max(started_, std::min(evidence_since_, points_.oldest_bad_news()));
  // A service that answers is not looked up again, so the last attempt is the newest evidence.
  if (fault == Fault::kRendezvousFailed) evidence_since_ = std::max(evidence_since_, launched_);
  // These tell of a state that lasts, and asking again would only add to it.
  if (fault == Fault::kBusy || fault == Fault::kOverloaded) evidence_since_ = scheduler_.now();
  stop();
  on_failed(failure);
}

}  // namespace lh
