#pragma once

#include <map>

#include "authority/late_relays.h"
#include "authority/network_load.h"
#include "authority/restart_pacer.h"
#include "authority/seat_repair.h"
#include "base/scheduler.h"
#include "roster/view.h"
#include "wire/agreement.h"

namespace lh {

// What one authority has seen of the relays, and the changes to the roster that it therefore wants.
// About 300 bytes for each relay that is listed or checking in.
class Census {
 public:
  // Dials a relay at one address. `done` comes later, exactly once.
  using Probe = std::function<void(const NodeId&, const Endpoint&, std::function<void(bool)> done)>;

  Census(Scheduler& scheduler, RosterView& view, Probe probe);

  // The description has been verified.
  void enrol(const wire::Description& description);
  // The relay has called from a new address, so those that it gave may no longer work.
  void probe_again(const NodeId& id);
  void beat(const NodeId& id, const wire::Beat& beat);
  // Its conversation has ended.
  void hang_up(const NodeId& id);
  wire::Standing standing(const NodeId& id) const;

  // With `motions`: in ascending order, and at most wire::kMostWishes. It also starts the probes
  // that are due, so it must be called every second or so.
  std::vector<wire::Wish> wishes(std::span<const wire::Motion> motions);
  wire::LateMarkChanges late_marks();
  // As in a wire::Fixes2Report.
  std::vector<wire::Place> failed_stores() const;
  // Whether it misses over a third of the relays, and so marks none down.
  bool doubts_itself() const;
  // Whether it misses that relay, though it marks none down for now.
  bool in_doubt(const NodeId& id) const;
  NetworkLoad load() const;
  const SeatRepair& seats() const { return seats_; }
  // The wishes may have changed.
  Callback<> on_change;

 private:
  struct Address {
    // Nothing until a probe has ended.
    std::optional<bool> reachable;
    unsigned failures = 0;
    // Nothing while one is under way.
    std::optional<Time> probe_at = Time();
  };
  struct Watched {
    wire::Description description;
    std::vector<Address> addresses;
    Time heard{};
    // When it was last heard after missing a beat.
    Time late_at = Time::min();
    std::optional<Time> hung_up;
    // Since when this authority has wished to renew a listing that has both its addresses.
    std::optional<WallTime> renewing_since;
    std::optional<wire::LoadReport> load;
  };

  void hear(Watched& relay);
  void start_probes(Watched& relay);
  void probed(const wire::Description& description, std::size_t index, bool reachable);
  const Watched* find(const NodeId& id) const;
  bool silent(const NodeId& id, Duration after_beat, Duration after_hang_up) const;
  bool dead(const NodeId& id) const;
  void count_missing();
  void count_late();
  bool is_damped(const Watched& relay);
  void wish_listing(Watched& relay, std::vector<wire::Wish>& wishes);
  bool has_failed(const RelayInfo& relay) const;
  void wish_removals(std::vector<wire::Wish>& wishes) const;
  bool awaits_founders(Period period) const;
  void wish_rings(std::vector<wire::Wish>& wishes) const;

  Scheduler& scheduler_;
  RosterView& view_;
  Probe probe_;
  Random random_;
  const Time started_;
  std::map<NodeId, Watched> relays_;
  // Relays that are still marked down, and when each could first have been listed again.
  std::map<NodeId, Time> back_since_;
  LateRelays late_;
  SeatRepair seats_;
  RestartPacer restarts_;
  std::size_t probes_ = 0;
  // The share of the relays with a role that it misses, and since when that is over a third.
  double missing_ = 0;
  std::optional<Time> missing_since_;
  bool slow_ = false;
  Lifetime lifetime_;
};

}  // namespace lh
