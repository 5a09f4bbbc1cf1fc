#pragma once

#include <algorithm>
#include <functional>

#include "base/rate.h"
#include "base/scheduler.h"

namespace lh {

// Between looks by a visit that waits for its guard to have room.
inline constexpr Duration kRoomPoll = 100ms;

// What this node has measured as normal. Its own link is kept apart from the others, since a slow
// phone makes one round trip of a step long and not all of them.
class Pace {
 public:
  // How long a queue that the guard has shown is taken to last.
  static constexpr Duration kLagLasts = 10s;

  explicit Pace(const Scheduler& clock) : clock_(clock) {}

  // Whether this is one of a large network's clients. Each has too few circuits to learn of a
  // queue, or to use up a budget of hedges, so it always allows for one.
  std::function<bool()> in_crowd = [] { return false; };

  // A handshake with the hop at `position` took that long.
  void record(std::size_t position, Duration taken);
  // The guard has answered or refused a first hop, that much later than its link's quickest pong.
  void note_first_hop(Duration excess);
  // A third hop has answered, that much later than three such pongs.
  void note_stem(Duration excess);

  // The usual time for a step of that many link round trips, and a time that it seldom exceeds.
  Duration usual(double round_trips) const;
  Duration patience(double round_trips) const;
  // Without a crowd's allowance for a queue.
  Duration measured_patience(double round_trips) const {
    return calm_patience(round_trips) + scaled(lag(), round_trips);
  }
  Duration calm_patience(double round_trips) const;

  // How long the newest first hop queued, if it is recent and that was more than jitter. Every link
  // of a congested network is that late, and the means take too many handshakes to learn it.
  Duration lag() const { return lag_ > 0s && clock_.now() < lag_until_ ? lag_ : 0s; }
  // Whether its guard, its newest stems or its usual links are later than distance or one lost
  // packet explains.
  bool has_long_queue() const;
  // After a refusal. In a congested network refusals cost nearly as much as handshakes.
  Duration extra_pause() const { return std::min<Duration>(16 * lag(), 8s); }

 private:
  struct Estimate {
    void add(Duration sample);
    Duration mean = 150ms;
    Duration deviation = 50ms;
    int samples = 0;
  };
  const Scheduler& clock_;
  Estimate own_;
  Estimate others_;
  Duration lag_{};
  Time lag_until_;
  Duration last_stem_excess_{};
  Time long_queue_until_;
};

// How many ready circuits recent demand calls for.
class Demand {
 public:
  // One was taken, and its replacement will take that long.
  void record(Time now, Duration to_build);
  // The highest recent rate, a second.
  double peak_rate(Time now) const { return peak_ * fading(now); }
  // The most that were lately taken while one was built. An old rate times today's time would
  // grow with any queue, which building them would lengthen.
  double peak_use(Time now) const { return peak_use_ * fading(now); }

 private:
  double fading(Time now) const;

  Rate rate_{500ms};
  double peak_ = 0;
  double peak_use_ = 0;
  Time last_;
};

}  // namespace lh
