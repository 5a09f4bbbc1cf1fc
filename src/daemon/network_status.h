#pragma once

#include "circuit/origin.h"
#include "control/control.h"

// The request "network".
namespace lh {

class Authority;
class Follower;
class RosterView;

// From the roster that the node has. It asks nobody, so nobody can see that it was asked.
void answer_network_status(ControlServer& control, const RosterView& view,
                           const Follower& follower);
// For a client or a host, which also knows whether it gets through.
void answer_network_status(ControlServer& control, Origin& origin);
// With what only an authority knows, too.
void answer_network_status(ControlServer& control, const Authority& authority);

}  // namespace lh
