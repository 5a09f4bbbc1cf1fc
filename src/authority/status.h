#pragma once

#include "authority/census.h"
#include "authority/council.h"
#include "base/json.h"

// The parts of what an operator is told of the network.
namespace lh {

// Whether visits can be made. While the roster is `stalled`, or too few directories are up for a
// ring, they go by a derived one. A node that has no census goes by the roster alone.
bool is_usable(const RosterView& view, const Census* census, bool stalled);
// Those of the present period on which a fetch would find too few seats.
std::size_t arcs_without_quorum(const RosterView& view, const Census* census);
// How many of the relays that are up have each release.
Json versions_status(const Roster& roster);
// Sums over the whole network, in which no relay is named.
Json totals_status(const RosterView& view, const Census& census);
Json colleagues_status(const Roster& roster, const Council& council);
Json rings_status(const Roster& roster);

}  // namespace lh
