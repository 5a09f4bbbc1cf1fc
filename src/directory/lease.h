#pragma once

#include "wire/roster.h"

namespace lh {

// For so long after its start, a directory neither copies other seats nor lets them copy it.
inline constexpr Duration kStartPause = 3s;

// The moments for which a seat's answers are good. Answers add up to a quorum only if they share a
// moment: otherwise one seat could lose its disk and catch up before the next had been reached.
//
// One process forgets nothing between two answers, and the next process does nothing for
// kStartPause. So answers that come within that time of the first question need no second round.
class Lease {
 public:
  void renew(Incarnation process, Time asked, Time answered) {
    if (process != process_) from_ = answered;
    process_ = process;
    until_ = asked + kStartPause - kDrift;
  }

  bool granted() const { return process_.has_value(); }
  Time from() const { return from_; }
  bool covers(Time moment) const { return from_ <= moment && moment <= until_; }

 private:
  // The two machines' clocks need not run at quite the same rate.
  static constexpr Duration kDrift = kStartPause / 10;

  std::optional<Incarnation> process_;
  Time from_ = Time::max();
  Time until_ = Time::min();
};

}  // namespace lh
