#include "client/key_watch.h"

#include "directory/instances.h"

namespace lh {
namespace {

// With a whole lookup after them, these end within KeyWatch::kLife. The spread keeps a seat from
// matching a lookup to a session's start.
constexpr Duration kAskAfter = 60s;
constexpr Duration kSpread = 30s;
// Directories that cannot be reached must not stop a session that works.
constexpr Duration kLeastPatience = 3s;
constexpr double kRoundTripsOfPatience = 12;

}  // namespace

KeyWatch::KeyWatch(Scheduler& scheduler, Random& random, Network network)
    : scheduler_(scheduler),
      random_(random),
      network_(std::move(network)),
      next_(scheduler),
      patience_(scheduler) {}

void KeyWatch::follow(const Fetched& descriptor, std::optional<InstanceId> instance) {
  instance_ = instance;
  if (!descriptor_ || descriptor.digest != descriptor_->digest) {
    port_.reset();
    next_.stop();
    patience_.stop();
    descriptor_ = descriptor;
    confirmed_at_ = descriptor.asked;
  }
  wake();
}

void KeyWatch::consider(const Fetched& found) {
  if (descriptor_ && found.supersedes(*descriptor_)) end();
}

bool KeyWatch::confirmed() const {
  return !superseded_ && (!descriptor_ || scheduler_.now() < confirmed_at_ + kLife);
}

void KeyWatch::wake() {
  if (!descriptor_ || superseded_ || port_) return;
  if (!confirmed()) return begin();
  if (next_.running()) return;
  next_.start_at(confirmed_at_ + kAskAfter, [this] {
    if (!in_use()) return;
    next_.start_at(confirmed_at_ + kAskAfter + random_.between(0s, kSpread), [this] { begin(); });
  });
}

void KeyWatch::begin() {
  next_.stop();
  asked_at_ = scheduler_.now();
  ask(network_.has_expired(*descriptor_) ? std::nullopt : std::optional(descriptor_->period));
  patience_.start(std::max(kLeastPatience, port_->patience(kRoundTripsOfPatience)),
                  [this] { renew(); });
}

void KeyWatch::ask(std::optional<Period> period) {
  shown_.reset();
  port_ = network_.port(period);
  const auto take_hint = [this](const Fetched& hint) {
    shown_ = hint;
    consider(hint);
    if (!superseded_ && (hint.period == descriptor_->period || lists_instance(hint))) renew();
  };
  port_->await_turn([this, period, take_hint] {
    port_->look_up(true, take_hint, std::bind_front(&KeyWatch::answered, this, period));
  });
}

void KeyWatch::answered(std::optional<Period> period, LookupResult::Outcome outcome) {
  if (outcome == LookupResult::Outcome::kFound && shown_) {
    if (period && instance_ && *period < network_.present()) return ask(std::nullopt);
    if (!period && shown_->period != descriptor_->period) {
      if (lists_instance(*shown_)) {
        descriptor_ = shown_;
      } else if (network_.has_expired(*descriptor_)) {
        return end();
      }
    }
  }
  port_.reset();
  renew();
  wake();
}

bool KeyWatch::lists_instance(const Fetched& descriptor) const {
  const DescriptorContents* contents = descriptor.contents();
  return instance_ && contents != nullptr && find_instance(*contents, *instance_) != nullptr;
}

void KeyWatch::renew() {
  patience_.stop();
  confirmed_at_ = asked_at_;
  on_change();
}

void KeyWatch::end() {
  superseded_ = true;
  port_.reset();
  next_.stop();
  patience_.stop();
  on_change();
}

}  // namespace lh
