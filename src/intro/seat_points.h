#pragma once

#include <map>

#include "circuit/origin.h"
#include "directory/publisher.h"
#include "intro/point.h"
#include "keys/identity.h"

namespace lh {

// Keeps a public service's introduction points at two seats of each period's descriptor, so that a
// hello can ride in the lookup. A visit does without them, so they are seldom urgent.
//
// Each has a circuit of its own and only its period's key, and comes and goes at a random moment.
// Nothing in them links two periods, or shows when the host learned of a new seat.
class SeatPoints {
 public:
  // A blind hello that one point has accepted is good at the next with that key and seat for this
  // long, and the next has no memory of it.
  static constexpr Duration kHelloLife = 2 * Point::kMostLeeway + 1min;

  // All must outlive it. It opens no point before `not_before`.
  SeatPoints(const PointContext& context, Origin& origin, const RosterRings& rings,
             const Identity& identity, const Publisher& publisher, Time not_before);

  // If so, a point that was lost is mended soon after the next review.
  std::function<bool()> is_popular = [] { return false; };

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
    // When each seat that has had a point may have another.
    std::map<NodeId, Time> free_at;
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
