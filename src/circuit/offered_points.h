#pragma once

#include "circuit/circuit.h"
#include "roster/roster.h"

namespace lh {

// The rendezvous points that one visit has named to its service. Each sees the client's vanguard,
// so a service that refuses or stalls must not get to try relay after relay until one is its own.
class OfferedPoints {
 public:
  static constexpr std::size_t kMost = 3;

  // The point for the next attempt, or null while there is room for a new one.
  const RelayInfo* again(const Roster& roster);
  void add(const NodeId& point);
  // A circuit to a point has closed. If the vanguard could not reach the point, another may take
  // its place: the service has no say in that, unless the point is its own already.
  void strike_if_unreached(const Circuit& circuit);

 private:
  // The one that was used longest ago comes first.
  std::vector<NodeId> points_;
};

}  // namespace lh
