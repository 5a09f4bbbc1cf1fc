#include "service/capacity.h"

#include <algorithm>

namespace lh {
namespace {

// Link round trips in a join: the last hop alone, or all four hops one after another.
constexpr int kTripsWithStem = 4;
constexpr int kTripsWithoutStem = 10;

constexpr Duration kShortestRound = 100ms;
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
  // A round lasts as long as a join, so that it shows the effect of the last change.
  if (now - round_began_ < std::max(kShortestRound, round_.quickest.value_or(1s))) return;
  adjust(now);
  round_ = {};
  round_began_ = now;
}

void Capacity::adjust(Time now) {
  if (!usual_) usual_ = round_.trip_with_stem;
  const Duration usual = usual_.value_or(kGuessedTrip);
  const bool slow = !round_.trip || *round_.trip > scaled(usual, 1.25) + 12ms;
  const bool loaded = round_.held_back || 2 * round_.most_running >= limit();

  // A delay that remains with little under way is the network's, and not the host's own.
  const bool innocent = !loaded || limit() <= kLeast;
  if (round_.trip_with_stem && (innocent || *round_.trip_with_stem < usual)) {
    usual_ = usual + (*round_.trip_with_stem - usual) / 8;
  }

  if (slow && loaded) {
    limit_ *= 0.8;
    slowed_ = now;
  } else if (!slow && round_.held_back) {
    const bool clear = *round_.trip < scaled(usual, 1.1) + 4ms;
    if (saturated(now)) {
      limit_ *= clear ? 1.2 : 1.05;
    } else {
      limit_ *= clear ? 2 : 1.2;
    }
  }
  limit_ = std::clamp<double>(limit_, kLeast, kMost);
}

}  // namespace lh
