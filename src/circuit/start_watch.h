#pragma once

#include "guard/pin_load.h"

namespace lh {

// Finds out whether its guard is why a colour's first stem is slow. Echoes cannot: a starved guard
// may grant no trunk, and its stalls pass for its distance. So this times a round of pings.
//
// No far side has been reached in that colour, and a later hop that holds the stem up has no say in
// the pings.
class StartWatch {
 public:
  struct Finding {
    NodeId guard;
    // What a ping may take, and how much longer they took on average.
    Duration distance{};
    Duration lateness{};
  };

  StartWatch(Scheduler& scheduler, Random& random, Links& links, const PinLoad& load)
      : scheduler_(scheduler), random_(random), links_(links), load_(load), timer_(scheduler) {}

  // `guard` gives the one in use, or null once no stem is wanted.
  void note_stem_begun(std::function<const RelayInfo*()> guard);
  // It never watches again.
  void note_stem_finished();
  bool is_over() const { return is_over_; }
  // A first stem is still wanted, and the guard has changed since the last was begun.
  bool has_other_guard() const;

  Callback<const Finding&> on_late;

 private:
  struct Round {
    NodeId guard;
    Time began;
    int pings = 0;
    int prompt = 0;
    // In all, of those that have been answered.
    Duration lateness{};
    // The one that is owed, and the most that other links' cells could hold it up.
    std::optional<Time> asked;
    Duration backlog{};
  };

  void look_after(Duration wait);
  void look();
  bool has_been_slow() const;
  void ping(const RelayInfo& guard);
  Duration overdue() const;
  Duration excess() const;
  void end_round();
  Duration distance() const;
  // The least round trip that TCP shows on another link.
  std::optional<Duration> nearest_other() const;

  Scheduler& scheduler_;
  Random& random_;
  Links& links_;
  const PinLoad& load_;
  std::function<const RelayInfo*()> guard_;
  NodeId stems_guard_;
  Time began_;
  int rounds_ = 0;
  bool is_over_ = false;
  Round round_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace lh
