#pragma once

#include "authority/authority.h"
#include "control/control.h"

// What an authority's operator can ask of it, besides its status.
namespace lh {

// "vote".
void answer_votes(ControlServer& control, Authority& authority);

// The motions that it has voted for, and that are not yet carried.
Json waiting_motions(const Authority& authority);
// Those of them that it holds back for now, and why.
Json held_motions(const Authority& authority);
// As 'authority vote' takes it.
std::string describe_motion(const wire::Motion& motion);
// As 'admit' takes it.
constexpr std::array<std::string_view, 3> kAdmissions{"capped", "approved", "all"};
std::string_view name_of(RelayAdmission admission);

}  // namespace lh
