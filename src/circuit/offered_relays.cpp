#include "circuit/offered_relays.h"

#include "roster/late_marks.h"

namespace lh {

const RelayInfo* OfferedRelays::again(const Roster& roster, const NodeId& unwanted) {
  std::erase_if(relays_, [&](const NodeId& id) {
    const RelayInfo* relay = roster.find(id);
    return relay == nullptr || !usable(*relay, purpose_) || is_late(*relay);
  });
  if (relays_.size() < most_) return nullptr;
  return roster.find(relays_.at(relays_.front() == unwanted ? 1 : 0));
}

void OfferedRelays::add(const NodeId& relay) {
  std::erase(relays_, relay);
  relays_.push_back(relay);
}

void OfferedRelays::strike_if_unreached(const Circuit& circuit) {
  // Either stands straight after the vanguard.
  if (circuit.hops() == 2 && circuit.path().size() > 2) std::erase(relays_, circuit.path()[2]);
}

}  // namespace lh
