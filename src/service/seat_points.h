#pragma once

#include <map>

#include "circuit/origin.h"
#include "directory/publisher.h"
#include "service/identity.h"
#include "service/point.h"

namespace lh {

// Keeps a public service's introduction points at two seats of each period's descriptor, so that a
// hello can ride in the lookup. A visit does without them, so they are never urgent.
//
// Each has a circuit of its own and only its period's key, and comes and goes at a random moment.
// Nothing in them links two periods, or shows when the host learned of a new seat.
class SeatPoints {
 public:
  // All must outlive it.
  SeatPoints(const PointContext& context, Origin& origin, const RosterRings& rings,
             const Identity& identity, const Publisher& publisher);

  // The publisher's status has changed.
  void follow_publisher();
  // The host's network is back.
  void wake();
  void offer_early_keys();
  // The seats that would pass on a hello now.
  std::vector<NodeId> working() const;

 private:
  struct PeriodPoints {
    Delegation delegation;
    WallTime opens;
    WallTime closes;
    std::map<NodeId, Point> points;
  };

  void review();
  void seat(Period period, PeriodPoints& held);

  const PointContext context_;
  Origin& origin_;
  const RosterRings& rings_;
  const Identity& identity_;
  const Publisher& publisher_;
  std::map<Period, PeriodPoints> periods_;
  Timer review_;
};

}  // namespace lh
