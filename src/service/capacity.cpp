#include "service/capacity.h"

#include <algorithm>

#include "base/log.h"

namespace lh {
namespace {

// Link round trips in a join: the last hop alone, or all four hops one after another.
constexpr int kTripsWithStem = 4;
constexpr int kTripsWithoutStem = 10;

constexpr Duration kShortestRound = 100ms;
constexpr Duration kLongestRound = 500ms;
constexpr Duration kSaturatedFor = 3s;
// Until a join with a stem has been timed.
constexpr Duration kGuessedTrip = 100ms;

void lower(std::optional<Duration>& least, Duration value) {
  least = std::min(least.value_or(value), value);
}

}  // namespace

bool Capacity::saturated(Time now) const {
  return limit() >= kMost || (slowed_ && now - *slowed_ < kSaturatedFor);
}

Duration Capacity::longest_hold() const {
  return std::max<Duration>(1s, 2 * kTripsWithoutStem * usual_.value_or(kGuessedTrip));
}

void Capacity::joined(Duration elapsed, bool had_stem) {
  round_.total += elapsed;
  lower(round_.quickest, elapsed);
  lower(round_.trip, elapsed / (had_stem ? kTripsWithStem : kTripsWithoutStem));
  if (had_stem) lower(round_.trip_with_stem, elapsed / kTripsWithStem);
}

void Capacity::used(std::size_t running, bool held_back) {
  round_.most_running = std::max(round_.most_running, running);
  round_.held_back = round_.held_back || held_back;
}

void Capacity::review(Time now) {
  if (!round_.quickest && !round_.overdue) return;
  if (!round_began_) round_began_ = now;
  // About as long as a join, so that it shows the effect of the last change.
  const Duration length = now - *round_began_;
  if (length < std::clamp(round_.quickest.value_or(kLongestRound), kShortestRound, kLongestRound)) {
    return;
  }
  adjust(now, length);
  round_ = {};
  round_began_.reset();
}

void Capacity::adjust(Time now, Duration length) {
  if (!usual_) usual_ = round_.trip_with_stem;
  const Duration usual = usual_.value_or(kGuessedTrip);
  const Duration tolerable = scaled(usual, 1.25) + 12ms;
  const bool slow = !round_.trip || *round_.trip > tolerable;
  const bool loaded = round_.held_back || 2 * round_.most_running >= limit();

  // A delay that remains with little under way is the network's, and not the host's own.
  const bool innocent = !loaded || limit() <= kLeast;
  if (round_.trip_with_stem && (innocent || *round_.trip_with_stem < usual)) {
    const int patience = limit() <= kLeast ? 2 : 8;
    usual_ = usual + (std::min(*round_.trip_with_stem, 2 * tolerable) - usual) / patience;
  }

  // By Little's law, how many were under way among those that got through.
  const double carried = in_seconds(round_.total) / in_seconds(length);
  if (slow && loaded) {
    const double share = round_.trip ? in_seconds(tolerable) / in_seconds(*round_.trip) : 0;
    // To no less than a third, since one stall of the whole network looks the same.
    limit_ = std::clamp(0.9 * share * carried, limit_ / 3, limit_);
    slowed_ = now;
  } else if (!slow && round_.held_back) {
    const bool clear = *round_.trip < scaled(usual, 1.1) + 4ms;
    const double growth = saturated(now) ? (clear ? 1.2 : 1.05) : (clear ? 2 : 1.2);
    // Only as far as the throughput bears out, since the delay shows a round late.
    limit_ = round_.overdue ? growth * limit_ : std::clamp(2 * carried, limit_, growth * limit_);
  }
  limit_ = std::clamp<double>(limit_, kLeast, kMost);
  if (loaded) {
    log::debug("capacity: usual {:.0f} ms, quickest {:.0f} ms, carried {:.0f}, limit {}",
               in_seconds(usual) * 1e3, in_seconds(round_.trip.value_or(0s)) * 1e3, carried,
               limit());
  }
}

}  // namespace lh
