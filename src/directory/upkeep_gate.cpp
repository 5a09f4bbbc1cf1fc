#include "directory/upkeep_gate.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace lh {
namespace {

// No one slow or hostile relay moves the median of so many.
constexpr std::size_t kSamples = 7;
// A median with no newer sample than this shows nothing.
constexpr Duration kSampleLasts = 20s;
// Over three links. Guards begin to turn visits away at more than this on one.
constexpr Duration kQueue = 60ms;
// A baseline is of a mean of so many. It follows a fall at once, and a rise in about this time.
constexpr int kValuesInMean = 32;
constexpr Duration kRise = 10min;

// Circuits a second.
constexpr double kLeastRate = 0.2;
constexpr double kFirstRate = 25;
constexpr double kMostRate = 500;
// What each second multiplies the rate by.
constexpr double kCut = 0.25;
constexpr double kGrowth = 1.15;
// Above the first rate no queue has lately been seen, and a large host is waiting to start.
constexpr double kQuickGrowth = 1.6;
// So many seconds of the rate are saved up, but no more than a host with twenty services needs.
constexpr double kBurstSeconds = 2.5;
constexpr double kMostTokens = 64;
// Between looks at the network, while jobs wait.
constexpr Duration kLongestStep = 1s;

// A thin line always has a queue. For that, a service must not be left with one point, and a
// restarted one must not wait long to be called reachable.
Time end_of_yield(UpkeepGate::Job job, Time now) {
  if (job == UpkeepGate::Job::kCheck) return now + 30s;
  return job == UpkeepGate::Job::kPoint ? now + 2min : Time::max();
}

}  // namespace

UpkeepGate::Ticket::Ticket(UpkeepGate& gate, Job job, std::size_t circuits, Task begin)
    : gate_(gate),
      circuits_(circuits),
      due_(end_of_yield(job, gate.scheduler_.now())),
      begin_(std::move(begin)) {
  gate.refill();
  place_ = gate.waiting_.emplace(job, this);
  if (!gate.admit_.running()) gate.admit_.start(0s, [&gate] { gate.admit(); });
}

UpkeepGate::Ticket::~Ticket() {
  if (place_) gate_.waiting_.erase(*place_);
}

UpkeepGate::UpkeepGate(Scheduler& scheduler, std::function<bool()> is_strained)
    : scheduler_(scheduler),
      is_strained_(std::move(is_strained)),
      rate_(kFirstRate),
      tokens_(kMostTokens),
      refilled_(scheduler.now()),
      admit_(scheduler) {}

void UpkeepGate::Baseline::add(Duration value, Duration since_last) {
  const bool is_learning = count_ < kValuesInMean;
  if (is_learning) ++count_;
  mean_ += (value - mean_) / count_;
  const double rise = is_learning ? 1 : std::min(in_seconds(since_last) / in_seconds(kRise), 1.0);
  least_ = std::min(mean_, least_ + scaled(mean_ - least_, rise));
}

void UpkeepGate::note_stem(Duration taken) {
  refill();
  const Time now = scheduler_.now();
  samples_.push_front({now, taken});
  if (samples_.size() < kSamples) return;
  samples_.resize(kSamples);
  const Duration since_last = now - samples_[1].at;
  const Duration middle = median();
  usual_.add(middle, since_last);
  deviation_.add(std::chrono::abs(taken - middle), since_last);
}

Duration UpkeepGate::median() const {
  std::array<Duration, kSamples> times{};
  std::ranges::transform(samples_, times.begin(), &Sample::taken);
  std::ranges::sort(times);
  return times[kSamples / 2];
}

bool UpkeepGate::has_queue() const {
  if (!is_calm()) return true;
  // Paths differ in length, so a few long ones in a row must not pass for a queue.
  return samples_.size() == kSamples && scheduler_.now() < samples_.front().at + kSampleLasts &&
         median() > usual_.value() + std::max(kQueue, deviation_.value() * 5 / 2);
}

void UpkeepGate::refill() {
  const Time now = scheduler_.now();
  const double seconds = in_seconds(now - std::exchange(refilled_, now));
  // A queue is known only of the present, and after a long rest the network is presumed calm.
  const double queued = has_queue() ? std::min(seconds, in_seconds(kLongestStep)) : 0;
  const double growth = rate_ < kFirstRate ? kGrowth : kQuickGrowth;
  // Only a rate that is in use has been shown to fit.
  rate_ = std::min(rate_ * std::pow(growth, seconds - queued),
                   waiting_.empty() ? kFirstRate : kMostRate);
  rate_ = std::max(rate_ * std::pow(kCut, queued), kLeastRate);
  tokens_ =
      std::min(tokens_ + rate_ * seconds, std::clamp(rate_ * kBurstSeconds, 1.0, kMostTokens));
}

void UpkeepGate::admit() {
  if (waiting_.empty()) return;
  refill();
  Ticket& ticket = *waiting_.begin()->second;
  const bool has_tokens = tokens_ >= 1;
  const Time now = scheduler_.now();
  // A visitor hurries its service's check, so the rest can wait out a full network.
  const bool is_check = waiting_.begin()->first == Job::kCheck;
  if (is_check && is_rationed()) checks_due_ = end_of_yield(Job::kCheck, now);
  if (!has_tokens && (now < ticket.due_ || (is_check && now < checks_due_))) {
    const Duration wait =
        std::clamp<Duration>(scaled(1s, (1 - tokens_) / rate_), 1ms, kLongestStep);
    return admit_.start(wait, [this] { admit(); });
  }
  waiting_.erase(waiting_.begin());
  ticket.place_.reset();
  const auto circuits = static_cast<double>(ticket.circuits_);
  if (has_tokens) tokens_ -= circuits;
  admit_.start(has_tokens ? 0s : scaled(1s, circuits / kFirstRate), [this] { admit(); });
  std::exchange(ticket.begin_, nullptr)();
}

}  // namespace lh
