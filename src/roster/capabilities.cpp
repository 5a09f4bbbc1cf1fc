#include "roster/capabilities.h"

#include "roster/weights.h"

namespace lh {

Capabilities own_capability_set() {
  Capabilities all;
  for (const NamedCapability& own : own_capabilities()) all.add(own.number);
  return all;
}

std::string name_of(Capability capability) {
  for (const auto& [number, name] : own_capabilities()) {
    if (number == capability) return std::string(name);
  }
  return std::to_string(static_cast<unsigned>(capability));
}

double share_with(const RosterState& state, Capability capability) {
  const std::vector<std::uint64_t> weights = drawing_weights(state);
  std::uint64_t all = 0;
  std::uint64_t able = 0;
  for (std::size_t index = 0; index < weights.size(); ++index) {
    all += weights[index];
    if (state.relays[index].capabilities.has(capability)) able += weights[index];
  }
  return all == 0 ? 0 : static_cast<double>(able) / static_cast<double>(all);
}

}  // namespace lh
