#include "running.h"

#include "relay/relay.h"

namespace lh::sim {

void launch_relay(const Cast& cast, Member& member, std::uint64_t bandwidth) {
  const Endpoint address = member.node.address(Cast::kNodePort);
  launch<Relay>(member, {.network = cast.network,
                         .state = kState,
                         .listen = {address},
                         .advertise = {address},
                         .bandwidth = bandwidth});
}

}  // namespace lh::sim
