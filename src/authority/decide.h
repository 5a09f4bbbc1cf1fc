#pragma once

#include "roster/roster.h"
#include "wire/agreement.h"
#include "wire/late_marks.h"

namespace lh {

struct Decision {
  WallTime time{};
  std::vector<wire::Change> changes;
};

// The entry that follows from a quorum of reports, whose signatures have been checked. It depends
// on nothing else, so authorities that see the network differently still agree on what is valid.
//
// The time is the median of the clocks, and a wish is granted only if a quorum holds it. So one
// authority can neither move the time nor change a line, and an even split changes nothing.
Decision decide(const Roster& roster, std::span<const wire::SignedReport> reports);
// None if they are missing or malformed, since 0.4.1 takes such a report as valid.
wire::LateMarkChanges late_marks_in(const wire::Report& report);
WallTime time_of_entry(const Roster& roster, std::vector<WallTime> clocks);

// Whether a motion would change anything.
bool applicable(const RosterState& state, const wire::Motion& motion);
// Whether it was carried above that height, or so many others were that nobody can tell.
bool may_have_been_carried(const RosterState& state, const wire::Motion& motion, Height since);
// The earliest time that a motion can set or change. Every origin must have the entry first, or its
// moment of switching would show when that came.
WallTime earliest_switch(const RosterState& state);
// What an authority votes for unasked, for one of kDefaultStarts. Nothing once a time has been set,
// even kNever.
std::optional<wire::SetParameter> default_motion(const RosterState& state, ParameterKey start,
                                                 WallTime now);
// Whether a draw may begin: none is open, or the open one has failed to find its seed.
bool may_draw(const RosterState& state);
bool has_enough_for_ring(const Roster& roster);
Digest commitment_to(const NodeId& authority, const Digest& share);

}  // namespace lh
