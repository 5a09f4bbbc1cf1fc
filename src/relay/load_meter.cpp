#include "relay/load_meter.h"

#include <cmath>
#include <utility>

namespace lh {
namespace {

constexpr Duration kWindow = 1min;
// The beats to all authorities leave together, and make one reading.
constexpr Duration kShortestGap = 1s;
// In kB/s. Several times what beats, pings and the roster take.
constexpr double kIdleRate = 12;

std::uint32_t to_one_digit(double rate) {
  double unit = 1;
  while (rate >= 10 * unit) unit *= 10;
  return static_cast<std::uint32_t>(std::round(rate / unit) * unit);
}

}  // namespace

double LoadMeter::Reading::rate_since(const Reading& before) const {
  return static_cast<double>(sent - before.sent) / 1000 / in_seconds(time - before.time);
}

std::optional<wire::LoadReport> LoadMeter::report(RelayClass relay_class, Time now,
                                                  std::uint64_t sent) {
  if (now >= last_.time + kShortestGap) note({now, sent});
  return relay_class == RelayClass::kVisible ? last_minute_ : std::nullopt;
}

void LoadMeter::note(const Reading& reading) {
  steady_ &= reading.rate_since(std::exchange(last_, reading)) > kIdleRate;
  if (reading.time < first_.time + kWindow) return;
  last_minute_ = wire::LoadReport{to_one_digit(reading.rate_since(std::exchange(first_, reading))),
                                  std::exchange(steady_, true)};
}

}  // namespace lh
