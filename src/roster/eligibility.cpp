#include "roster/eligibility.h"

#include "roster/classes.h"
#include "roster/parameters.h"
#include "roster/roster.h"

namespace lh {

bool approved(const RosterState& state, const NodeId& id) {
  const Ruling* ruling = find_by_id(state.rulings, id);
  return ruling != nullptr && ruling->approved;
}

bool can_measure(const RosterState& state) {
  int guards = 0;
  int visible = 0;
  for (const RelayInfo& relay : state.relays) {
    if (!relay.measured || !relay.up() || !has_role(relay)) continue;
    ++(relay.guard ? guards : visible);
    if (guards >= 3 && visible >= 2) return true;
  }
  return false;
}

std::optional<Lack> first_lack(const RosterState& state, const RelayInfo& relay) {
  if (relay.weight == 0) return Lack::kCapability;
  if (relay.relay_class != RelayClass::kNone) return std::nullopt;
  if (state.admission != RelayAdmission::kAll && !approved(state, relay.id)) return Lack::kApproval;
  if (state.time - relay.listed < probation(state)) return Lack::kAge;
  if (!relay.measured && can_measure(state)) return Lack::kMeasurement;
  return std::nullopt;
}

}  // namespace lh
