#include "link/throughput.h"

#include <algorithm>

namespace lh {
namespace {

// In cells a second.
constexpr double kThinnestLine = 12.5;

}  // namespace

void Throughput::count(Rate& direction, Time now, std::size_t cells) {
  if (now < tested_until_) return;
  clear_at_ =
      now + std::min(backlog(now) + static_cast<int>(cells) * cell_time(), kLongestLinkStall);
  direction.count(now, static_cast<double>(cells));
  peak_ = std::max(peak(now), direction.per_second(now));
  counted_at_ = now;
}

void Throughput::count_received(Time now, std::size_t cells) {
  count(received_rate_, now, cells);
  if (now >= tested_until_) received_ += cells;
  rate_when_heard_ = std::max(sent_rate_.per_second(now), received_rate_.per_second(now));
}

void Throughput::end_test(Time now, double rate) {
  const Duration slower = cell_time();
  room_ = std::max(room_, rate / 2);
  clear_at_ = now + scaled(backlog(now), in_seconds(cell_time()) / in_seconds(slower));
  tested_until_ = now;
}

Duration Throughput::cell_time() const { return scaled(1s, 1 / std::max(room_, kThinnestLine)); }

double Throughput::peak(Time now) const {
  return peak_ * std::exp(-in_seconds(now - counted_at_) / in_seconds(kLongestLinkStall));
}

}  // namespace lh
