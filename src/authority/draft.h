#pragma once

#include "authority/branches.h"
#include "authority/council.h"

namespace lh {

// How operators get to a branch that lacks their authorities' last handover.
inline constexpr std::string_view kForgetHandover =
    "stop every authority, move the file 'roster' out of each one's state folder, start them, and "
    "draft a recovery entry";

struct Drafter {
  const RosterView& view;
  Council& council;
  const Branches& branches;
  const CheckInDesk& reception;
};

// Chooses the head that a recovery entry goes on from, on the branch of `parent` unless that is
// empty. Without `force` it throws Error if entries that relays have followed could be lost.
Recovery draft_without_loss(const Drafter& drafter, const Bytes& parent, bool force);

}  // namespace lh
