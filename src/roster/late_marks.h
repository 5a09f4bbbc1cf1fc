#pragma once

#include "roster/roster.h"

// The authorities' word that a relay is up but keeps being late. It keeps its weight, its seats
// and its users, and origins prefer any other.
namespace lh {

bool is_late(const RelayInfo& relay);
bool is_late(const Roster& roster, const NodeId& id);
RelayInfo with_late_mark(RelayInfo relay, bool late);

// The share of the pinnable relays' weight, or of the others', that those of them hold. `weights`
// are the drawing_weights.
double share_of_kind(const RosterState& state, std::span<const std::uint64_t> weights,
                     bool pinnable, const Roster::Filter& counts);
// It bounds what someone gains by making honest relays late.
inline constexpr double kMostLateShare = 0.1;
// The roster with only the marks that origins heed: none before `steady` has started, and none of a
// kind of relay that has too many.
RosterPtr without_excess_marks(const RosterPtr& roster);

}  // namespace lh
