#include "authority/network_load.h"

namespace lh {

NetworkLoad sum_loads(
    const Roster& roster,
    const std::function<std::optional<wire::LoadReport>(const NodeId&)>& load_of) {
  std::uint64_t rate = 0;
  std::uint64_t weight = 0;
  std::uint64_t steady_weight = 0;
  for (const RelayInfo& relay : roster.relays()) {
    if (!relay.up() || relay.relay_class != RelayClass::kVisible) continue;
    const wire::LoadReport load = load_of(relay.id).value_or(wire::LoadReport());
    rate += std::min(load.rate, relay.weight);
    weight += relay.weight;
    if (load.steady) steady_weight += relay.weight;
  }
  return {rate, 2 * steady_weight > weight};
}

}  // namespace lh
