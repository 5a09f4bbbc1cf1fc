#include "earlier_founders.h"

#include "roster/classes.h"
#include "wire/agreement.h"

namespace lh::sim {

using Motion = std::optional<wire::SetParameter>;
Motion real_motion(const RosterState& state, ParameterKey start,
                   WallTime now) asm("__real_" LH_DEFAULT_MOTION);
Motion late_motion(const RosterState& state, ParameterKey start,
                   WallTime now) asm("__wrap_" LH_DEFAULT_MOTION);

Motion late_motion(const RosterState& state, ParameterKey start, WallTime now) {
  const bool unknown = EarlierFounders::first_lacked && start >= *EarlierFounders::first_lacked;
  return unknown && !has_opened(state) ? std::nullopt : real_motion(state, start, now);
}

}  // namespace lh::sim
