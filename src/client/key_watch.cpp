#include "client/key_watch.h"

#include "base/backoff.h"
#include "directory/instances.h"

namespace lh {
namespace {

// With a whole lookup after them, these end within KeyWatch::kLife. The spread keeps a seat from
// matching a lookup to a session's start.
constexpr Duration kAskAfter = 60s;
constexpr Duration kSpread = 30s;
// Between questions that get no answer.
constexpr Duration kFirstPause = 500ms;
constexpr Duration kLongestPause = 30s;
// For a host that is first challenged when its key is about to expire, or already has.
constexpr Duration kTimeToProve = 20s;
// A third seat has been asked by the time of a meeting, and its answer is on the way.
constexpr double kRoundTripsOfGrace = 2;
static_assert(kAskAfter + kSpread + kTimeToProve < KeyWatch::kLife);

}  // namespace

// Other keys of the same generation come of an old copy of the ledger, and may be the owner's.
bool HostKey::supersedes(const HostKey& other) const {
  if (period != other.period) return other.generation && generation > other.generation;
  return signer != other.signer && generation_of(signer) >= generation_of(other.signer);
}

void KeyWatch::follow(const Fetched& descriptor, std::optional<InstanceId> instance,
                      std::unique_ptr<VisitPort> unfinished) {
  if (!key_ || key_->signer != descriptor.signer) {
    port_.reset();
    next_.stop();
    confirmed_at_.reset();
    failures_ = 0;
  }
  key_ = HostKey::of(descriptor);
  instance_ = instance;
  confirmed_at_ = std::max(confirmed_at_, descriptor.seconded);
  if (!unfinished || port_ || confirmed() || !finish_lookup(std::move(unfinished))) wake();
}

// A lookup of its own follows only if that one does not soon bring a second seat's word.
bool KeyWatch::finish_lookup(std::unique_ptr<VisitPort> unfinished) {
  const auto go_on = [this] {
    unfinished_.reset();
    if (!port_ && failures_ == 0) next_.stop();
    wake();
  };
  const auto take_hint = [this, go_on](const Fetched& hint) {
    consider(hint);
    if (superseded_ || !hint.seconded || hint.signer != key_->signer) return;
    confirmed_at_ = std::max(confirmed_at_, hint.seconded);
    failures_ = 0;
    port_.reset();
    go_on();
    on_change();
  };
  if (!unfinished->hand_over(take_hint, [go_on](LookupResult::Outcome /*outcome*/) { go_on(); }))
    return false;
  unfinished_ = std::move(unfinished);
  next_.start(unfinished_->measured_patience(kRoundTripsOfGrace), [this] { begin(); });
  return true;
}

void KeyWatch::consider(const Fetched& found) {
  if (key_ && HostKey::of(found).supersedes(*key_)) end();
}

bool KeyWatch::awaits_proof(Period period) const {
  return challenged_at_ && !superseded_ && period != key_->period && period <= network_.present() &&
         !network_.has_expired(period);
}

void KeyWatch::take_proof(const std::optional<HostKey>& proven) {
  if (!proven) return end();
  key_ = proven;
  challenged_at_.reset();
  if (!port_) begin();
}

bool KeyWatch::confirmed() const {
  return !superseded_ && scheduler_.now() - kLife < confirmed_at_;
}

void KeyWatch::wake() {
  if (!key_ || superseded_ || port_ || (unfinished_ && next_.running())) return;
  if (!confirmed()) return begin();
  if (next_.running()) return;
  next_.start_at(*confirmed_at_ + kAskAfter, [this] {
    if (!in_use()) return;
    next_.start_at(*confirmed_at_ + kAskAfter + random_.between(0s, kSpread), [this] { begin(); });
  });
}

void KeyWatch::begin() {
  next_.stop();
  asked_at_ = scheduler_.now();
  challenge();
  ask(network_.has_expired(key_->period) ? std::nullopt : std::optional(key_->period));
}

void KeyWatch::challenge() {
  const Period present = network_.present();
  const bool due = key_->period < present || network_.has_expired(key_->period);
  if (due && network_.challenge(present) && !challenged_at_) challenged_at_ = scheduler_.now();
}

// With no period, it asks about the present one.
void KeyWatch::ask(std::optional<Period> period) {
  shown_.reset();
  port_ = network_.port(period);
  // A proof may replace the key meanwhile, and must not escape what is shown of the old one.
  const auto take_hint = [this, period, old = *key_](const Fetched& hint) {
    const HostKey key = HostKey::of(hint);
    if (key.supersedes(old) || key.supersedes(*key_)) return end();
    if (!hint.seconded) return shown_.reset();
    shown_ = hint.period;
    const bool listed =
        lists_instance(hint) && (hint.period > key_->period || network_.has_expired(key_->period));
    if (listed && !period) key_ = key;
    if (key_->period >= network_.present() && listed) challenged_at_.reset();
    if (listed || hint.period == key_->period) renew();
  };
  port_->await_turn([this, period, take_hint] {
    // A first lookup only stands in for the visit's own, which the meeting has cut short.
    const bool quorum = confirmed_at_ || failures_ > 0;
    port_->look_up(quorum, take_hint, std::bind_front(&KeyWatch::answered, this, period));
  });
}

void KeyWatch::answered(std::optional<Period> period, LookupResult::Outcome outcome) {
  // A quorum that has nothing for the period has no later keys for it.
  const bool absent = outcome == LookupResult::Outcome::kNotFound ||
                      (outcome == LookupResult::Outcome::kFound && shown_ && shown_ < period);
  if (absent && period == key_->period) renew();
  if (period && instance_ && key_->period < network_.present()) return ask(std::nullopt);
  const bool has_word = absent || (shown_ && shown_ != key_->period);
  if (period || !has_word || !network_.has_expired(key_->period)) return rest();
  port_.reset();
  challenge();
  challenged_at_ ? next_.start_at(*challenged_at_ + kTimeToProve, [this] { end(); }) : end();
}

bool KeyWatch::lists_instance(const Fetched& descriptor) const {
  const DescriptorContents* contents = descriptor.contents();
  return instance_ && contents != nullptr && find_instance(*contents, *instance_) != nullptr &&
         network_.has_old_hosts();
}

void KeyWatch::rest() {
  port_.reset();
  if (confirmed_at_ >= asked_at_) return wake();
  const Duration pause = doubled(kFirstPause, failures_++, kLongestPause);
  next_.start(random_.between(pause / 2, pause), [this] {
    if (in_use()) return begin();
    failures_ = 0;
  });
}

void KeyWatch::renew() {
  unfinished_.reset();
  failures_ = 0;
  confirmed_at_ = std::max(confirmed_at_, std::optional(asked_at_));
  on_change();
}

void KeyWatch::end() {
  superseded_ = true;
  unfinished_.reset();
  port_.reset();
  next_.stop();
  on_change();
}

}  // namespace lh
