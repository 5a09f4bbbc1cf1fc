#include "roster/network_clock.h"

#include <algorithm>

namespace lh {
namespace {

using Milliseconds = std::chrono::milliseconds;

constexpr Duration kRecent = 45s;
// Longer than the gap between entries, and an entry's way to a guard, together.
constexpr Duration kBeyondRest = 25s;
// The gap between entries. One that the wall clock calls older may have been overtaken.
constexpr Duration kNewest = 10s;
// Our clock may run fast by this part, so an entry may hold it back by as much.
constexpr int kDrift = 1000;

}  // namespace

void NetworkClock::restore(const Memory& memory) {
  anchor_ = floor_ = memory.reached;
  anchored_at_ = scheduler_.now();
  offset_ = Milliseconds(memory.offset);
  offset_known_ = true;
}

bool NetworkClock::observe(WallTime signed_time) {
  const Time local = scheduler_.now();
  const WallTime later = std::max(signed_time, wall());
  const bool falls = now() - later > kRecent;
  if (falls) {
    anchor_ = floor_ = later;
    anchored_at_ = local;
    observed_ = false;
    confirmed_at_.reset();
  }
  const auto elapsed = std::chrono::floor<Milliseconds>(local - anchored_at_.value_or(local));
  floor_ = now();
  lagging_ = floor_ - signed_time > kRecent ? lagging_ + 1 : 0;
  // One entry could be of any age. A second that comes about when it should shows that both are
  // new, and so does a wall clock that agrees.
  const auto near = [&](WallTime time) { return std::chrono::abs(time - signed_time) < kRecent; };
  const bool confirms =
      (observed_ && near(floor_)) || (near(wall()) && wall() - signed_time < kNewest);
  // An entry that was long on its way must not stop the clock.
  anchor_ = std::max(signed_time, anchor_ + elapsed - elapsed / kDrift);
  anchored_at_ = local;
  observed_ = true;
  if (confirms) {
    confirmed_at_ = local;
    offset_ = now() - wall();
    offset_known_ = true;
  }
  return falls;
}

WallTime NetworkClock::now() const {
  if (!anchored_at_) return {};
  const auto elapsed = std::chrono::floor<Milliseconds>(scheduler_.now() - *anchored_at_);
  return std::max(floor_, anchor_ + elapsed);
}

Duration NetworkClock::longest_silence() const { return std::max(kRecent, rest_ + kBeyondRest); }

bool NetworkClock::confirmed() const {
  return confirmed_at_ && scheduler_.now() - *confirmed_at_ < longest_silence();
}

// Either entries keep coming and are all far behind, or the boot clock has outrun the wall clock.
// One old entry shows nothing, since it may be the last before an outage.
bool NetworkClock::in_doubt() const {
  if (!anchored_at_ || confirmed()) return false;
  return (lagging_ > 1 && scheduler_.now() - *anchored_at_ < longest_silence()) ||
         (offset_known_ && now() - std::max(wall(), wall() + offset_) > kRecent);
}

std::vector<WallTime> NetworkClock::guesses() const {
  std::vector<WallTime> times;
  if (confirmed()) return times;
  // The wall clock may be as wrong as it was before a restart, or may have been set right since.
  for (const WallTime guess : {wall() + offset_, wall()}) {
    if (guess > now()) times.push_back(guess);
  }
  return times;
}

WallTime NetworkClock::least_guess() const {
  return confirmed() ? now() : std::max(now(), std::min(wall() + offset_, wall()));
}

}  // namespace lh
