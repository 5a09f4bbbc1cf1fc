#pragma once

#include "roster/roster.h"
#include "wire/chain.h"

namespace lh {

// Null unless it is the roster that `head` names, in the format of that head.
RosterPtr open_snapshot(const wire::Header& head, ByteSpan bytes);
Bytes snapshot_of(const RosterState& state, const std::vector<RingPtr>& rings);

}  // namespace lh
