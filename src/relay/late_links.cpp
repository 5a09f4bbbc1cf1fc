#include "relay/late_links.h"

namespace lh {
namespace {

// For a handshake's work, and a timer's or a processor's jitter.
constexpr Duration kSlack = 20ms;
constexpr Duration kLimitedFor = 10s;
constexpr int kSamplesRemembered = 32;
// So that one slow neighbour says little of the rest.
constexpr Duration kLongestSample = 100ms;
constexpr int kQueuesInMargin = 8;
// A link that was opened while its line was full has no quick sample.
constexpr int kFarthestLink = 4;
constexpr int kRoundTripsForReply = 2;
// TCP's handshake and the link's.
constexpr int kRoundTripsInDial = 2;

}  // namespace

bool LateLinks::lags() const { return links_.lags() || scheduler_.now() < limited_until_; }

void LateLinks::note_backlog(const Channel& channel) {
  if (channel.link_delay() > kSlack) limited_until_ = scheduler_.now() + kLimitedFor;
}

bool LateLinks::heard_since(const NodeId& peer, Time since) const {
  const auto quiet = links_.quiet_for(peer);
  return quiet && scheduler_.now() - *quiet > since;
}

// A link is seldom timed after its dial, when either process may have been behind. TCP's round trip
// has none of that, but may end at a proxy, so it counts only down to what is usual.
Duration LateLinks::round_trip(const NodeId& peer) const {
  const Duration quickest = links_.quickest(peer).value_or(usual_);
  if (quickest <= usual_) return quickest;
  const Duration by_tcp = quickest + links_.load(peer).queue;
  return std::min({quickest, std::max(by_tcp, usual_), kFarthestLink * usual_ + kSlack});
}

Duration LateLinks::margin() const { return kQueuesInMargin * queue_; }

bool LateLinks::errs_often() const {
  return alarms_.too_many([this](const auto& alarm) { return heard_since(alarm.peer, alarm.at); });
}

void LateLinks::note_answer(const NodeId& peer, Duration taken) {
  samples_ = std::min(samples_ + 1, kSamplesRemembered);
  const Duration least = std::min(round_trip(peer), taken);
  usual_ += (least - usual_) / samples_;
  queue_ += (std::min(taken - least, kLongestSample) - queue_) / kSamplesRemembered;
}

void LateLinks::Watch::await_reply(Task late) {
  if (all_.links_.quickest(next_)) asked_ = all_.scheduler_.now();
  const int round_trips = kRoundTripsForReply + (asked_ ? 0 : kRoundTripsInDial);
  start(round_trips * all_.round_trip(next_), Time::max(), std::move(late));
}

void LateLinks::Watch::note_reply() {
  if (timer_.running()) all_.alarms_.note(std::nullopt);
  timer_.stop();
  if (asked_) all_.note_answer(next_, all_.scheduler_.now() - *asked_);
}

// The answer crosses one more link, so it is usually here before a ping is worth its packets.
void LateLinks::Watch::await_sign_of_life(Task late) {
  const Time asked = all_.scheduler_.now();
  const Duration round_trip = all_.round_trip(next_);
  const Duration wait = round_trip + all_.usual_ + all_.margin() + kSlack;
  timer_.start(wait, [=, this, late = std::move(late)] {
    if (all_.heard_since(next_, asked) || all_.lags() || all_.errs_often()) return;
    all_.links_.ping(next_);
    start(round_trip, asked, late);
  });
}

// Anything that the link brings after `excused_from` will do for an answer.
void LateLinks::Watch::start(Duration wait, Time excused_from, Task late) {
  const Time due = all_.scheduler_.now() + wait + all_.margin() + kSlack;
  timer_.start_at(due, [=, this, late = std::move(late)] {
    const Time now = all_.scheduler_.now();
    // If this process was held up, the answer may be waiting in its socket.
    if (all_.heard_since(next_, excused_from) || all_.lags() || now > due + kSlack) return;
    const bool doubted = all_.errs_often();
    all_.alarms_.note({{next_, now}});
    if (!doubted) late();
  });
}

}  // namespace lh
