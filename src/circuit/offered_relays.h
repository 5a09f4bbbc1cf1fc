#pragma once

#include "circuit/circuit.h"
#include "roster/roster.h"

namespace lh {

// The relays that one visit has put after its vanguards, in one role. Each sees a vanguard, so a
// service that refuses or stalls must not get to try relay after relay until one is its own.
class OfferedRelays {
 public:
  OfferedRelays(Purpose purpose, std::size_t most) : purpose_(purpose), most_(most) {}

  // The relay for the next attempt, or null while there is room for a new one.
  const RelayInfo* again(const Roster& roster, const NodeId& unwanted = {});
  void add(const NodeId& relay);
  // A circuit to one has closed. If the vanguard could not reach it, another may take its place:
  // the service has no say in that, unless the relay is its own already.
  void strike_if_unreached(const Circuit& circuit);
  // The same if the vanguard says that it is late.
  void strike(const NodeId& relay) { std::erase(relays_, relay); }

 private:
  Purpose purpose_;
  std::size_t most_;
  // The one that was used longest ago comes first.
  std::vector<NodeId> relays_;
};

// Shared by a visit and those that resume its session.
struct Offered {
  OfferedRelays points{Purpose::kMeeting, 3};
  // Enough for a ride, a lookup and each introduction point to have its own.
  OfferedRelays middles{Purpose::kMiddle, 5};
};

}  // namespace lh
