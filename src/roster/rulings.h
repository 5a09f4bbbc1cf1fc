#pragma once

#include "roster/roster.h"
#include "wire/feed.h"

namespace lh {

// Why a vote of the authorities keeps it out, if one does.
std::optional<wire::Standing> ruled_out(const RosterState& state, const NodeId& id);
// Whether no circuit may pass it. A bridge is not listed, and so needs no approval.
bool is_banned(const Roster& roster, const NodeId& id);
// All such, in order of id.
std::vector<NodeId> banned_relays(const Roster& roster);

}  // namespace lh
