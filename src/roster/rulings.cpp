#include "roster/rulings.h"

namespace lh {

std::optional<wire::Standing> ruled_out(const RosterState& state, const NodeId& id) {
  const Ruling* ruling = find_by_id(state.rulings, id);
  if (ruling != nullptr && ruling->barred) return wire::Standing::kBarred;
  if (state.admission == RelayAdmission::kApprovedOnly &&
      (ruling == nullptr || !ruling->approved)) {
    return wire::Standing::kNotApproved;
  }
  return std::nullopt;
}

bool is_banned(const Roster& roster, const NodeId& id) {
  const auto why = ruled_out(roster.state(), id);
  return why && (why == wire::Standing::kBarred || roster.find(id) != nullptr);
}

std::vector<NodeId> banned_relays(const Roster& roster) {
  std::vector<NodeId> ids;
  for (const Ruling& ruling : roster.state().rulings) {
    if (ruling.barred) ids.push_back(ruling.id);
  }
  if (roster.state().admission != RelayAdmission::kApprovedOnly) return ids;
  for (const RelayInfo& relay : roster.relays()) {
    if (ruled_out(roster.state(), relay.id) == wire::Standing::kNotApproved)
      ids.push_back(relay.id);
  }
  std::ranges::sort(ids);
  return ids;
}

}  // namespace lh
