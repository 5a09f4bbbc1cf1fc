#include "session/striping.h"

namespace lh::session {

Stripe::Stripe(Duration round_trip, std::uint32_t count, std::uint32_t first, std::uint32_t next,
               Time now)
    : count_(count), timely_(next - first), delay_(round_trip + kLongQueue) {
  for (std::uint32_t number = first; number != next; ++number) flight_.push_back({number, now});
}

bool Stripe::outruns(const Stripe& other, Time now) const {
  // Even one that has yet to carry anything takes over from one that has stopped.
  const double rate = std::max(last_rate_, 1 / in_seconds(delay(now) + kLongQueue));
  return rate > 2 * other.rate_.per_second(now);
}

Duration Stripe::delay(Time now) const {
  return flight_.empty() ? delay_ : std::max(delay_, now - flight_.front().at);
}

void Stripe::sent(std::uint32_t number, Time now) {
  flight_.push_back({number, now});
  ++count_, ++timely_;
}

bool Stripe::arrived(std::uint32_t count, Time now) {
  const auto left = static_cast<std::int32_t>(count_ - count);
  if (left < 0) return false;
  const std::size_t before = flight_.size();
  for (; std::ssize(flight_) > left; flight_.pop_front()) {
    delay_ = now - flight_.front().at;
    if (!late_.empty() && late_.front().number == flight_.front().number) late_.pop_front();
  }
  timely_ = std::min(timely_, flight_.size());
  rate_.count(now, static_cast<double>(before - flight_.size()));
  last_rate_ = rate_.per_second(now);
  return true;
}

std::optional<std::uint32_t> Stripe::take_late(Time sent_by) {
  for (; timely_ > 0 && flight_[flight_.size() - timely_].at <= sent_by; --timely_) {
    late_.push_back(flight_[flight_.size() - timely_]);
  }
  if (late_.empty() || late_.back().at > sent_by) return std::nullopt;
  const std::uint32_t number = late_.back().number;
  late_.pop_back();
  return number;
}

ReorderBuffer::ReorderBuffer(SessionBudget& budget, Task evicted)
    : share_(budget, [this, evicted = std::move(evicted)] {
        clear();
        evicted();
      }) {}

void ReorderBuffer::clear() {
  records_.clear();
  share_.release(share_.held());
}

void ReorderBuffer::add(std::uint32_t number, ByteSpan frames) {
  if (records_.try_emplace(number, frames.begin(), frames.end()).second) share_.hold(frames.size());
}

std::optional<Bytes> ReorderBuffer::take(std::uint32_t number) {
  auto record = records_.extract(number);
  if (!record) return std::nullopt;
  share_.release(record.mapped().size());
  return std::move(record.mapped());
}

}  // namespace lh::session
