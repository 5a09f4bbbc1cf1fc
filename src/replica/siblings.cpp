#include "replica/siblings.h"

#include "base/backoff.h"
#include "crypto/address.h"
#include "directory/instances.h"

namespace lh {
namespace {

using Liveness = Membership::Liveness;
using Role = Membership::Role;

// Link round trips to a directory and back.
constexpr double kToDirectory = 4;
constexpr Duration kLeastLookup = 3s;
// For a starting instance to publish, and to knock. A standby must not get in ahead of it.
constexpr Duration kTimeToStart = 10s;
// For an instance that serves, on which visitors depend, and for one that does not.
constexpr Duration kCloseWatch = 3s;
constexpr Duration kLooseWatch = 60s;
// An instance that was found silent may be serving, and not know of it.
constexpr Duration kLongestSilentGap = 16s;
// Visitors can make a host that stands by knock this often.
constexpr Duration kFreshFor = 1s;
constexpr Duration kLease = 6s;
// After a visitor's last byte, so that the next seldom waits.
constexpr Duration kLeaseKept = 60s;
// Time to publish a revocation, and then for every lease to run out.
constexpr Duration kLongestConfirmation = 4s + kLease;
// For an instance that has a revocation to write it.
constexpr Duration kStoreGap = 100ms;
// They span a minute. A host that is cut off for longer notices that, and looks for itself.
constexpr int kKnocksAtOriginal = 6;
constexpr Duration kLongestNotesPause = 10min;
constexpr std::size_t kMostKeys = 8;

// It was too busy to answer. One that shares a public service loses nothing by that.
bool may_lack_news(const Membership& membership, const Membership::Sibling& sibling) {
  return sibling.confirmed < sibling.asked &&
         (membership.is_private() || !membership.shares_with(sibling));
}

}  // namespace

Siblings::Siblings(Origin& origin, PublisherPool& pool, SeatCouriers& couriers, WatchPace& pace,
                   const Identity& identity, Membership& membership)
    : origin_(origin),
      rings_(pool.rings()),
      couriers_(couriers),
      pace_(pace),
      identity_(identity),
      membership_(membership),
      colour_(colour_of(identity.key())),
      notes_(origin, pool, identity, membership),
      lookup_timer_(origin.loop()),
      review_(origin.loop()) {
  notes_.on_learned = [this] { review_soon(); };
}

void Siblings::stop() {
  started_.reset();
  notes_.stop_reading();
  notes_turn_.reset();
  lookup_timer_.stop();
  lookup_turn_.reset();
  lookup_.reset();
  review_soon();
}

void Siblings::set_cut_off(bool cut_off) {
  cut_off_ = cut_off;
  review_soon();
}

bool Siblings::online() const {
  return started_ && !cut_off_ && !origin_.trouble(colour_) && !origin_.roster().periods().empty();
}

void Siblings::review_soon() {
  review_.start(0s, [this] { review(); });
}

// Null without a signing key for that period.
const KnockKey* Siblings::key_for(Period period) {
  if (const auto known = keys_.find(period); known != keys_.end()) return &known->second;
  const auto delegation = identity_.delegation(period, origin_.roster()->parameters().period);
  if (!delegation) return nullptr;
  if (keys_.size() == kMostKeys) keys_.erase(keys_.begin());
  return &(keys_[period] = knock_key(*delegation));
}

// Network time lags after a restart until an entry comes, and only the other host knows which of
// this one's guesses is right. The latest is first.
std::vector<KnockKey> Siblings::present_keys() {
  std::vector<Period> periods = origin_.roster().periods();
  std::ranges::sort(periods, std::greater());
  std::vector<KnockKey> keys;
  for (const Period period : periods) {
    if (const KnockKey* key = key_for(period)) keys.push_back(*key);
  }
  return keys;
}

std::optional<DhKey> Siblings::reader_for(Period period) const {
  const auto delegation = identity_.delegation(period, origin_.roster()->parameters().period);
  return delegation ? std::optional(host_reader(*delegation)) : std::nullopt;
}

std::optional<DescriptorContents> Siblings::read(const wire::Descriptor& descriptor) const {
  const auto reader = reader_for(descriptor.certificate.period);
  if (!reader) return std::nullopt;
  Reading reading = read_descriptor(descriptor, identity_.key(), &*reader);
  auto* contents = std::get_if<DescriptorContents>(&reading);
  return contents != nullptr ? std::optional(std::move(*contents)) : std::nullopt;
}

bool Siblings::note_signer(const PublicKey<DescriptorRole>& signer, Period period) {
  if (identity_.is_superseded_by(signer, period, origin_.roster()->parameters().period)) {
    superseded_ = true;
    review_soon();
  }
  return superseded_;
}

bool Siblings::is_own(const PublicKey<DescriptorRole>& signer, Period period) const {
  const auto own = identity_.delegation(period, origin_.roster()->parameters().period);
  return own && own->certificate.signer == signer;
}

void Siblings::review() {
  membership_.drop_expired(origin_.roster().now());
  const auto& siblings = membership_.siblings();
  std::erase_if(contacts_, [&](const auto& held) { return !siblings.contains(held.first); });
  serves_alone_ =
      started_ && membership_.record().has_list() && membership_.has_only_absent_hosts();
  asks_after_gap_ &= may_have_missed_a_host();
  // Its guard's pulses then keep a long lookup from passing for another gap.
  if (asks_after_gap_) origin_.stay_alert(colour_);
  const bool is_renewing = renew_lease() || asks_after_gap_;
  review_notes();
  if (!membership_.wants_lookup() && !is_lookup_needed()) {
    lookup_timer_.stop();
    lookup_turn_.reset();
    lookup_.reset();
  } else if (!lookup_turn_ && !lookup_timer_.running() && online() && unread_notes_ != 0) {
    look_up();
  }
  for (const auto& [id, sibling] : siblings) {
    Contact& contact = contacts_[id];
    const bool has_moved = contact.check && contact.check->version() != sibling.entry.version;
    if (has_moved || !online()) {
      contact.check.reset();
      contact.turn.reset();
    }
    if (membership_.owes(sibling)) check(id, Kind::kUrgent);
  }
  seek_original();
  answer_waiters();
  seek_confirmations();

  Time wake = waiters_.empty() ? Time::max() : now() + kStoreGap;
  if (is_renewing) wake = std::min(wake, now() + kLease / 12);
  if (!online()) {
    if (started_ && (membership_.wants_lookup() || !siblings.empty()))
      wake = std::min(wake, now() + kSiblingRetry);
  } else if (const auto next = watcher_ ? std::nullopt : next_watch(); next) {
    if (next->first > now()) {
      wake = std::min(wake, next->first);
    } else {
      watcher_ = std::make_shared<WatchPace::Watcher>([this](bool hurried) { watch(hurried); });
      pace_.line_up(watcher_);
    }
  }
  if (wake < review_.deadline()) review_.start_at(wake, [this] { review(); });
  on_change();
}

// A check or lookup counts from its start, since its answer may have waited on a stalled line.
// A successor tells this process its clients itself, before it confirms any revocation.
Time Siblings::synced_with(const InstanceId& id) const {
  if (id.host == membership_.self().id.host && is_lent()) return now();
  const auto found = contacts_.find(id);
  if (found == contacts_.end()) return Time::min();
  return std::max(found->second.synced, found->second.unanswered ? looked_ : Time::min());
}

Time Siblings::lease_start() const {
  Time start = now();
  for (const auto& [id, sibling] : membership_.siblings()) start = std::min(start, synced_with(id));
  return start;
}

// A host that starts knocks at this one, unless this one is frozen or its line has stalled. No
// relay may stop a lone host, so a lookup that has failed on a working line counts too.
bool Siblings::may_have_missed_a_host() const {
  if (!serves_alone_) return false;
  const Time since = origin_.in_touch_since(colour_);
  return looked_ <= since - kLease && tried_ < since;
}

bool Siblings::is_lease_refused() const {
  const auto is_out = [this](const auto& held) {
    return held.second.unanswered && synced_with(held.first) <= now() - kLease;
  };
  return membership_.record().has_list() && tried_ > looked_ &&
         std::ranges::any_of(contacts_, is_out);
}

bool Siblings::keeps_lease() const {
  return lease_asked_ > now() - kLeaseKept || is_lease_refused();
}

bool Siblings::holds_lease() {
  // No revocation changes whom it admits.
  if (!membership_.record().has_list()) return true;
  const Time start = lease_start();
  const Time half_spent = start + kLease / 2;
  if (!keeps_lease() || (lease_asked_ <= half_spent && half_spent < now())) review_soon();
  lease_asked_ = now();
  if (!may_have_missed_a_host()) return start > now() - kLease;
  if (!std::exchange(asks_after_gap_, true)) review_soon();
  return false;
}

// A lease that is in use is always renewed. Of the others, only a few of a host's services' are.
bool Siblings::may_renew(Time synced) {
  const Time used_since = std::max(synced + kLease / 2, now() - kLease / 2);
  if (lease_asked_ >= used_since || now() < renews_until_) return true;
  if (!(is_lease_refused() ? pace_.may_retry_lease() : pace_.may_renew_ahead())) return false;
  renews_until_ = now() + kLease / 4;
  return true;
}

bool Siblings::renew_lease() {
  lease_wants_lookup_ = false;
  if (!keeps_lease() || membership_.siblings().empty()) return false;
  for (const auto& [id, sibling] : membership_.siblings()) {
    const Time synced = synced_with(id);
    if (synced > now() - kLease / 2) continue;
    const bool is_unanswered = contacts_[id].unanswered;
    const bool is_under_way = is_unanswered ? lookup_turn_.has_value() : !!contacts_[id].turn;
    if (!is_under_way && !may_renew(synced)) continue;
    lease_wants_lookup_ |= is_unanswered;
    if (!is_unanswered) check(id, synced > now() - kLease ? Kind::kRoutine : Kind::kUrgent);
  }
  return true;
}

void Siblings::review_notes() {
  notes_.review(started_ && membership_.may_publish());
  if (!unread_notes_ || notes_turn_ || !online()) return;
  if (unread_notes_ > 0 && notes_pause_.running()) return;
  // A service that stores nothing has only its settings to say that it is not alone.
  const wire::Priority& own = membership_.self().priority;
  const bool alone = !membership_.has_other_hosts() && own.preferred && !own.shared;
  if (!membership_.record().has_list() || alone) return unread_notes_.reset();
  notes_turn_.emplace(pace_.work(), unread_notes_ == 0, [this] {
    notes_.read([this](bool is_whole) {
      notes_turn_.reset();
      unread_notes_ = is_whole ? std::nullopt : std::optional(unread_notes_.value() + 1);
      if (unread_notes_) {
        notes_pause_.start(doubled(kSiblingRetry, *unread_notes_, kLongestNotesPause),
                           [this] { review(); });
      }
      review();
    });
  });
}

void Siblings::look_up() {
  hinted_ = false;
  lookup_began_ = now();
  lookup_edition_ = membership_.edition();
  // Some seats may be slow or dead, and a host that knows of no other does without them all.
  lookup_timer_.start(std::max(kLeastLookup, origin_.patience(colour_, 2 * kToDirectory)), [this] {
    const bool alone = membership_.siblings().empty() && membership_.self().priority.preferred;
    if (membership_.wants_lookup() && (hinted_ || alone)) end_lookup(hinted_);
  });
  lookup_turn_.emplace(pace_.work(), true, [this] {
    if (origin_.roster().periods().empty()) return end_lookup(false);
    lookup_began_ = now();
    lookup_ = std::make_unique<Lookup>(
        origin_.loop(), origin_.random(), rings_, couriers_.for_lookup(),
        Lookup::Request{
            .service = identity_.key(),
            .host_key = std::bind_front(&Siblings::reader_for, this),
            .patience = origin_.patience(colour_, kToDirectory),
            // Or a dead host would stop the others for as long as the authorities are down.
            .takes_unsure = membership_.is_private() && !membership_.siblings().empty()});
    lookup_->on_hint = [this](const Fetched& hint) {
      // Hosts with other keys are no siblings. Knocking at one with earlier keys would lead this
      // host's circuits to relays of a thief's choosing.
      if (!is_own(hint.signer, hint.period)) {
        note_signer(hint.signer, hint.period);
        return;
      }
      const auto* contents = std::get_if<DescriptorContents>(&hint.reading);
      if (contents == nullptr) return;
      hinted_ = true;
      membership_.merge(*contents);
      on_found(hint);
      lookup_timer_.running() || !membership_.wants_lookup() ? review_soon() : end_lookup(true);
    };
    lookup_->on_done = [this](const LookupResult& result) {
      const bool has_quorum = result.outcome == LookupResult::Outcome::kNotFound ||
                              result.outcome == LookupResult::Outcome::kFound;
      const bool learned = has_quorum || hinted_;
      if (learned) learned_ = lookup_began_;
      // One seat can give an old hint, so only a quorum for the present period renews the lease.
      if (has_quorum && !result.later_unknown) looked_ = lookup_began_;
      tried_ = lookup_began_;
      end_lookup(learned);
    };
  });
}

void Siblings::end_lookup(bool learned) {
  lookup_.reset();
  lookup_turn_.reset();
  lookup_timer_.stop();
  const bool alone = membership_.siblings().empty();
  const bool too_soon =
      alone && !membership_.self().priority.preferred && now() < *started_ + kTimeToStart;
  // One of the others may have revoked a client, and then fallen silent.
  const bool too_blind = !alone && !learned && membership_.is_private();
  if (too_soon || too_blind) return lookup_timer_.start(kSiblingRetry, [this] { review(); });
  membership_.note_looked(lookup_edition_, learned);
  if (looked_ != lookup_began_ && is_lookup_needed())
    lookup_timer_.start(kSiblingRetry, [this] { review(); });
  review_soon();
}

void Siblings::check(const InstanceId& id, Kind kind) {
  if (!online()) return;
  Contact& contact = contacts_.at(id);
  const bool is_weaker = contact.turn && contact.wanted < kind;
  if (is_weaker && contact.check && contact.wanted == Kind::kRoutine) {
    contact.wanted = kind;
    return contact.check->hurry();
  }
  if (contact.turn && !is_weaker) return;
  contact.check.reset();
  contact.wanted = kind;
  contact.turn.emplace(pace_.work(), kind == Kind::kUrgent, [this, id, &contact] {
    const std::vector<KnockKey> keys = present_keys();
    if (keys.empty() || !membership_.siblings().contains(id)) {
      contact.turn.reset();
      contact.checked = now();
      if (!review_.running()) review_.start(kSiblingRetry, [this] { review(); });
      return;
    }
    contact.check =
        std::make_unique<SiblingCheck>(origin_, colour_, keys, membership_, id, contact.wanted);
    // A line that only stalls breaks no circuit, and its backlog must find the sessions closed.
    if (contact.wanted == Kind::kRoutine) {
      contact.check->on_stalled = [this] {
        membership_.note_absence(false);
        review_soon();
      };
    }
    contact.check->on_done = [this, id](const SiblingCheck::Outcome& outcome) {
      end_check(id, outcome);
    };
  });
}

void Siblings::end_check(InstanceId id, const SiblingCheck::Outcome& outcome) {
  Contact& contact = contacts_.at(id);
  const Time began = contact.check->began();
  contact.check.reset();
  contact.turn.reset();
  contact.checked = now();
  contact.unanswered = !outcome.answer || outcome.only_announced;
  if (outcome.answer && !contact.unanswered && !outcome.answer->revoked_more)
    contact.synced = began;
  const Liveness before = membership_.siblings().at(id).liveness;
  const bool was_spare = membership_.is_spare(membership_.siblings().at(id));
  if (outcome.answer || outcome.busy) {
    contact.heard = now();
    contact.silences = 0;
    outcome.answer ? membership_.note_answer(id, outcome.edition, *outcome.answer, outcome.told)
                   : membership_.note_busy(id, outcome.edition);
    if (before == Liveness::kSilent) pace_.note_change();
  } else if (online()) {
    ++contact.silences;
    const Membership::Sibling* leader = membership_.leader();
    const bool was_leader = leader != nullptr && leader->entry.id == id;
    // One that has knocked meanwhile gets a second check.
    if (contact.heard < began || contact.silences > 1)
      membership_.note_silent(id, outcome.version, origin_.roster().now());
    if (before == Liveness::kAlive && !was_spare) pace_.note_change();
    if (was_leader) check_next_leaders(id);
  }
  if (!membership_.siblings().contains(id)) {
    contacts_.erase(id);
    dropped_lease_end_ = std::max(dropped_lease_end_, began + kLease);
  }
  review_soon();
}

// Only the leader is watched, and a host that is lost takes all its loops with it.
void Siblings::check_next_leaders(const InstanceId& lost) {
  for (const auto& [id, sibling] : membership_.siblings()) {
    if (id == lost || sibling.liveness != Liveness::kAlive || !membership_.outranked_by(sibling))
      continue;
    contacts_.try_emplace(id);
    check(id, Kind::kUrgent);
  }
}

// The instance that is due for a check first, and when.
std::optional<std::pair<Time, InstanceId>> Siblings::next_watch() const {
  const auto& siblings = membership_.siblings();
  const Membership::Sibling* leader = membership_.leader();
  const auto serving =
      std::ranges::count_if(siblings, [](const auto& held) { return held.second.serving; });
  std::optional<std::pair<Time, InstanceId>> next;
  for (const auto& [id, contact] : contacts_) {
    const auto found = siblings.find(id);
    if (found == siblings.end() || contact.turn) continue;
    const Membership::Sibling& sibling = found->second;
    if (membership_.role() == Role::kStandingBy && &sibling != leader) continue;
    Duration gap = kLooseWatch;
    if (sibling.liveness == Liveness::kSilent) {
      gap = doubled(kSiblingRetry, contact.silences / 2, kLongestSilentGap);
    } else if (&sibling == leader || may_lack_news(membership_, sibling) ||
               sibling.priority.fitness == wire::Fitness::kLeaving) {
      gap = kCloseWatch;
    } else if (sibling.serving) {
      // They all watch each other.
      gap = kCloseWatch * serving;
    }
    const std::pair due(std::max(contact.heard, contact.checked) + gap, id);
    next = std::min(next.value_or(due), due);
  }
  return next;
}

void Siblings::watch(bool hurried) {
  watcher_.reset();
  if (const auto next = next_watch()) {
    const bool silent = membership_.siblings().at(next->second).liveness == Liveness::kSilent;
    check(next->second, silent ? Kind::kOnce : hurried ? Kind::kUrgent : Kind::kRoutine);
  }
  review_soon();
}

// One that gets this knock knocks back, so the answer is not needed.
void Siblings::seek_original() {
  if (membership_.dropped_runs().empty() || membership_.role() != Role::kServing ||
      original_.knocks == kKnocksAtOriginal || original_.watcher) {
    return;
  }
  original_.watcher = std::make_shared<WatchPace::Watcher>([this](bool /*hurried*/) {
    original_.watcher.reset();
    review_soon();
    const std::vector<Instance>& runs = membership_.dropped_runs();
    const std::vector<KnockKey> keys = online() ? present_keys() : std::vector<KnockKey>();
    if (keys.empty() || runs.empty() || origin_.strained(colour_)) return;
    const Instance& run = runs[origin_.random().below(runs.size())];
    original_.knocker = std::make_unique<Knocker>(
        origin_, colour_, keys[original_.knocks % keys.size()],
        run.points[original_.knocks % run.points.size()], membership_.knock_for(run));
    original_.knocker->on_answer = [this](const wire::KnockAnswer&) { original_.knocker.reset(); };
    original_.knocker->on_miss = [this](Knocker::Miss) { original_.knocker.reset(); };
  });
  original_.pause.start(doubled(kSiblingRetry, ++original_.knocks, kLongestSilentGap),
                        [this] { pace_.line_up(original_.watcher); });
}

bool Siblings::is_leader_fresh() {
  const Membership::Sibling* leader = membership_.leader();
  if (leader == nullptr) return false;
  const InstanceId& id = leader->entry.id;
  if (contacts_.try_emplace(id).first->second.heard > now() - kFreshFor) return true;
  check(id, Kind::kUrgent);
  return false;
}

void Siblings::note_heard(const InstanceId& id) {
  if (membership_.siblings().contains(id)) {
    contacts_[id].heard = now();
    return;
  }
  stranger_.start(kTimeToStart, [this, id] {
    if (!membership_.siblings().contains(id)) membership_.note_stranger();
    review();
  });
}

std::optional<Bytes> Siblings::answer_knock(const wire::IntroToken& token, const Remember& remember,
                                            ByteSpan sealed) {
  for (const Period period : origin_.roster().publishing_periods()) {
    const KnockKey* key = key_for(period);
    const auto knock = key != nullptr ? open_knock(*key, token, sealed) : std::nullopt;
    if (!knock) continue;
    // A point that repeats a knock must not keep its sender alive.
    const auto finding = remember(hash("knock", {sealed}), period);
    if (finding == ReplayMemory::Finding::kFull) return std::nullopt;
    if (finding != ReplayMemory::Finding::kSeen) {
      membership_.take(*knock);
      note_heard(knock->from.id);
      review_soon();
    }
    return seal_answer(*key, sealed, membership_.answer(*knock));
  }
  return std::nullopt;
}

void Siblings::await_confirmations(Awaited done) {
  waiters_.push_back({now(), std::nullopt, std::move(done)});
  origin_.is_asleep() ? answer_waiters() : review_soon();
}

void Siblings::await_answers(Membership::Edition asked, Awaited done) {
  // With nobody to ask, only the lookup of its start is worth a wait.
  const bool alone = membership_.siblings().empty() && !membership_.has_other_hosts();
  if (alone && !membership_.wants_lookup()) return done(true);
  waiters_.push_back({alone ? made_ : now(), asked, std::move(done)});
  std::ranges::stable_sort(waiters_, {}, &Waiter::began);
  origin_.is_asleep() ? answer_waiters() : review_soon();
}

// Apart from the membership's own need. A host may have started while this one was out of touch.
bool Siblings::is_lookup_needed() const {
  return lease_wants_lookup_ || asks_after_gap_ ||
         (!waiters_.empty() && learned_ < waiters_.back().began);
}

Membership::Unconfirmed Siblings::awaited_by(const Waiter& waiter) const {
  return waiter.asked ? membership_.unheard(*waiter.asked) : membership_.unconfirmed();
}

void Siblings::seek_confirmations() {
  for (const Waiter& waiter : waiters_) {
    for (const InstanceId& id : awaited_by(waiter).instances) {
      const bool silent = membership_.siblings().at(id).liveness == Liveness::kSilent;
      const Contact& contact = contacts_.at(id);
      if (!contact.turn &&
          contact.checked + (contact.unanswered ? kSiblingRetry : kStoreGap) <= now())
        check(id, silent ? Kind::kOnce : Kind::kUrgent);
    }
  }
}

bool Siblings::is_satisfied(const Waiter& waiter) const {
  const Membership::Unconfirmed awaited = awaited_by(waiter);
  if (!waiter.asked)
    return awaited.empty() && now() >= dropped_lease_end_ && !membership_.owes_news();
  return std::ranges::all_of(awaited.instances, [&](const InstanceId& id) {
    return membership_.siblings().at(id).liveness == Liveness::kSilent &&
           contacts_.at(id).checked >= waiter.began;
  });
}

void Siblings::answer_waiters() {
  std::vector<Task> answers;
  std::erase_if(waiters_, [&](const Waiter& waiter) {
    const bool is_due = waiter.began + kLongestConfirmation <= now() || origin_.is_asleep();
    const bool has_looked =
        learned_ >= waiter.began || (is_due && hinted_ && lookup_began_ >= waiter.began);
    if (!is_due && !(has_looked && is_satisfied(waiter))) return false;
    answers.emplace_back(std::bind_front(waiter.done, has_looked));
    return true;
  });
  for (const Task& answer : answers) answer();
}

}  // namespace lh
