#pragma once

#include "daemon/daemon.h"
#include "node/node.h"

namespace lh {

// The requests "sleep", "wake" and "network-changed". `on_done` gets the name of each.
void answer_sleep(
    Daemon& daemon, node::Node& node,
    const std::function<void(const std::string&)>& on_done = [](const std::string&) {});

}  // namespace lh
