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

}  // namespace

KeyWatch::KeyWatch(Scheduler& scheduler, Random& random, Network network)
    : scheduler_(scheduler), random_(random), network_(std::move(network)), next_(scheduler) {}

void KeyWatch::follow(const Fetched& descriptor, std::optional<InstanceId> instance) {
  instance_ = instance;
  if (!has_keys_of(descriptor)) {
    port_.reset();
    next_.stop();
    confirmed_at_.reset();
    failures_ = 0;
  }
  descriptor_ = descriptor;
  confirmed_at_ = std::max(confirmed_at_, descriptor.seconded);
  wake();
}

void KeyWatch::consider(const Fetched& found) {
  if (descriptor_ && found.supersedes(*descriptor_)) end();
}

bool KeyWatch::confirmed() const {
  return !superseded_ && confirmed_at_ && scheduler_.now() < *confirmed_at_ + kLife;
}

bool KeyWatch::confirms(const std::optional<Fetched>& descriptor) const {
  return confirmed() && descriptor && has_keys_of(*descriptor);
}

void KeyWatch::wake() {
  if (!descriptor_ || superseded_ || port_) return;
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
  ask(network_.has_expired(*descriptor_) ? std::nullopt : std::optional(descriptor_->period));
}

void KeyWatch::ask(std::optional<Period> period) {
  shown_.reset();
  port_ = network_.port(period);
  const auto take_hint = [this](const Fetched& hint) {
    shown_ = hint;
    consider(hint);
    if (superseded_ || !hint.seconded) return;
    if (hint.period == descriptor_->period || lists_instance(hint)) renew();
  };
  port_->await_turn([this, period, take_hint] {
    // A first lookup only stands in for the visit's own, which the meeting has cut short.
    const bool quorum = confirmed_at_ || failures_ > 0;
    port_->look_up(quorum, take_hint, std::bind_front(&KeyWatch::answered, this, period));
  });
}

void KeyWatch::answered(std::optional<Period> period, LookupResult::Outcome outcome) {
  const bool absent = outcome == LookupResult::Outcome::kNotFound;
  // A quorum that has nothing for the period has no later keys for it.
  if (period && absent) renew();
  if (period && instance_ && *period < network_.present()) return ask(std::nullopt);
  const bool other_period = shown_ && shown_->seconded && shown_->period != descriptor_->period;
  if (!period && other_period && lists_instance(*shown_)) {
    descriptor_ = shown_;
  } else if (!period && (absent || other_period) && network_.has_expired(*descriptor_)) {
    return end();
  }
  rest();
}

void KeyWatch::rest() {
  port_.reset();
  confirmed_at_ >= asked_at_ ? wake() : retry();
}

void KeyWatch::retry() {
  const Duration pause = doubled(kFirstPause, failures_++, kLongestPause);
  next_.start(random_.between(pause / 2, pause), [this] {
    if (in_use()) return begin();
    failures_ = 0;
  });
}

bool KeyWatch::has_keys_of(const Fetched& descriptor) const {
  return descriptor_ && descriptor_->period == descriptor.period &&
         descriptor_->signer == descriptor.signer;
}

bool KeyWatch::lists_instance(const Fetched& descriptor) const {
  const DescriptorContents* contents = descriptor.contents();
  return instance_ && contents != nullptr && find_instance(*contents, *instance_) != nullptr;
}

void KeyWatch::renew() {
  failures_ = 0;
  confirmed_at_ = std::max(confirmed_at_, std::optional(asked_at_));
  on_change();
}

void KeyWatch::end() {
  superseded_ = true;
  port_.reset();
  next_.stop();
  on_change();
}

}  // namespace lh
