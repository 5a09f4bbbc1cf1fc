#pragma once

#include "system/system_loop.h"

// What the system says of its own addresses and routes.
namespace lh {

// The address from which this machine would now send there, with port 0. It sends nothing. Nothing
// if there is no route, or `source` is given and is not the machine's.
std::optional<Endpoint> source_for(const Endpoint& to, const std::optional<Endpoint>& source);

// Runs the task on the loop whenever an address or a route may have changed, until the result is
// dropped. The task may not drop it.
[[nodiscard]] std::shared_ptr<void> watch_routes(SystemLoop& loop, Task changed);

}  // namespace lh
