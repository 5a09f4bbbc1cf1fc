#pragma once

#include <utility>

#include "base/scheduler.h"

namespace lh {

// Whether a service should keep its joins for sessions that resume. They all need one when the host
// loses its guard, and a point cannot tell their hellos from new visitors'.
//
// A visitor can break its own circuits at will, so that alone must turn nobody away: it would
// outrank those who have paid. Only the loss of a guard begins a rush. And each session from before
// that loss turns only so many away, which a flood's own hellos soon use up.
class ResumeRush {
 public:
  // As long as a session with streams can outlive its circuit.
  static constexpr Duration kLongest = 45s;
  // On a thin line, hellos come in bursts that are nearly this far apart.
  static constexpr Duration kLull = 5s;
  static constexpr std::size_t kRefusalsForSession = 16;

  // A hello has proved its right to a session that has streams. The one before came at `previous`.
  void note_resume(Time now, Time previous, Time guard_lost) {
    resume_ = now;
    if (previous >= guard_lost) return;
    if (std::exchange(loss_, guard_lost) != guard_lost) refusals_left_ = 0;
    refusals_left_ += kRefusalsForSession;
  }
  // A point has turned hellos away unread, and any of them may have been such a one.
  void note_turned_away(Time now) { turned_away_ = now; }

  // For each new visitor's hello.
  [[nodiscard]] bool refuses(Time now) {
    const bool on = now < loss_ + kLongest && now < resume_ + kLull && now < turned_away_ + kLull;
    if (!on || refusals_left_ == 0) return false;
    --refusals_left_;
    return true;
  }

 private:
  Time loss_ = Time::min();
  std::size_t refusals_left_ = 0;
  Time resume_ = Time::min();
  Time turned_away_ = Time::min();
};

}  // namespace lh
