#pragma once

#include "roster/roster.h"
#include "wire/load_report.h"

namespace lh {

// The sum of what the visible relays say. Every visit crosses them, and they are drawn with no
// regard to anyone's pins, so they stand for the network and show nothing of any guard.
struct NetworkLoad {
  // In kB/s.
  std::uint64_t rate = 0;
  // Over half of their weight has steady traffic. Measuring alone comes in bursts.
  bool in_use = false;
};

// No relay counts for more than its weight, whatever it says.
NetworkLoad sum_loads(const Roster& roster,
                      const std::function<std::optional<wire::LoadReport>(const NodeId&)>& load_of);

}  // namespace lh
