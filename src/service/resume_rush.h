#pragma once

#include "base/scheduler.h"

namespace lh {

// Whether a service should keep its joins for sessions that resume. They all need one when the host
// loses its guard, and a point cannot tell their hellos from new visitors'.
//
// A visitor can break its own circuits at will, so that alone must turn nobody away: it would
// outrank those who have paid. Only the loss of a guard begins a rush, and nothing lengthens one.
class ResumeRush {
 public:
  // As long as a session with streams can outlive its circuit.
  static constexpr Duration kLongest = 45s;
  // On a thin line, hellos come in bursts that are nearly this far apart.
  static constexpr Duration kLull = 5s;

  // A hello has proved its right to a session that has streams.
  void note_resume(Time now) { resume_ = now; }
  // A point has turned hellos away unread, and any of them may have been such a one.
  void note_turned_away(Time now) { turned_away_ = now; }

  bool is_on(Time now, Time guard_lost) const {
    return now < guard_lost + kLongest && now < resume_ + kLull && now < turned_away_ + kLull;
  }

 private:
  Time resume_ = Time::min();
  Time turned_away_ = Time::min();
};

}  // namespace lh
