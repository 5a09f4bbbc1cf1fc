#pragma once

#include "daemon/daemon.h"
#include "node/node.h"

namespace lh {

// The requests "sleep", "wake" and "network-changed".
void answer_sleep(Daemon& daemon, node::Node& node);

}  // namespace lh
