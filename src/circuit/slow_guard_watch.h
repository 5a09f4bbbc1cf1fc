#pragma once

#include "circuit/circuit.h"
#include "guard/guard_watch.h"

namespace lh {

// Tells a host's guard that is slow from one that visitors have loaded. A late guard is left only
// if it carries less than any guard must, while a standby shows that this host's line has room for
// more. Visitors cannot bring that about: whatever their load fills is carrying it.
class SlowGuardWatch {
 public:
  SlowGuardWatch(CircuitContext& context, Colour colour, GuardWatch& guards)
      : context_(context), colour_(colour), guards_(guards) {}

  // The guard has answered in that time.
  void timed(const NodeId& guard, Duration taken);
  // It has owed an answer for that long.
  void overdue(const NodeId& guard, Duration owed);
  // See GuardWatch::on_returned.
  void returned(const NodeId& guard);

 private:
  struct Record {
    Time sampled;
    // The present run of late answers under the floor.
    std::optional<Time> slow_since;
    // When a standby last carried more than the floor.
    Time outdone;
    // How often in a row it has been passed over, and until when.
    int holds = 0;
    Time held_until;
  };

  void sample(const NodeId& guard, bool late);
  void leave(const NodeId& guard);
  const RelayInfo* standby_for(const NodeId& guard) const;
  void try_standby(const NodeId& guard);
  void measure_standby(const NodeId& guard, const RelayInfo& standby, Duration round_trip);
  void send_echoes(int count, Duration limit, Task in_time);
  void hold_down(const NodeId& guard);

  CircuitContext& context_;
  const Colour colour_;
  GuardWatch& guards_;
  std::map<NodeId, Record> records_;
  // It ends at the standby that is being tried.
  std::unique_ptr<Circuit> trial_;
  int echoes_owed_ = 0;
  Timer trial_gap_{context_.loop};
  Lifetime lifetime_;
};

}  // namespace lh
