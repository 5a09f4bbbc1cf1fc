#include "circuit/offered_points.h"

namespace lh {

const RelayInfo* OfferedPoints::again(const Roster& roster) {
  std::erase_if(points_, [&](const NodeId& point) {
    const RelayInfo* relay = roster.find(point);
    return relay == nullptr || !usable(*relay, Purpose::kMeeting);
  });
  return points_.size() < kMost ? nullptr : roster.find(points_.front());
}

void OfferedPoints::add(const NodeId& point) {
  std::erase(points_, point);
  points_.push_back(point);
}

void OfferedPoints::strike_if_unreached(const Circuit& circuit) {
  if (circuit.hops() + 1 == circuit.path().size()) std::erase(points_, circuit.last_hop());
}

}  // namespace lh
