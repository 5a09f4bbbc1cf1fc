#include "service/other_hosts.h"

namespace lh {

std::uint32_t instance_host(const Secret& host_id, const ServiceKey& service) {
  return load<std::uint32_t>(derive(host_id, "instance host", {service.bytes}).bytes);
}

Secret next_loop(const Secret& host_id) { return derive(host_id, "next loop", {}); }

bool is_own_host(const Secret& host_id, const ServiceKey& service, std::uint32_t host) {
  Secret id = host_id;
  for (std::size_t loop = 0; loop < kMostLoops; ++loop, id = next_loop(id)) {
    if (instance_host(id, service) == host) return true;
  }
  return false;
}

bool is_well_elsewhere(const ServiceKey& service, const Membership& membership,
                       const HostCommons& commons) {
  const std::vector<Secret> loops = commons.sessions.servers.commons->loops();
  return std::ranges::any_of(membership.siblings(), [&](const auto& known) {
    const Membership::Sibling& sibling = known.second;
    const auto is_its_loop = [&](const Secret& id) {
      return instance_host(id, service) == known.first.host;
    };
    return sibling.liveness != Membership::Liveness::kSilent &&
           sibling.priority.fitness == wire::Fitness::kWell &&
           std::ranges::none_of(loops, is_its_loop);
  });
}

}  // namespace lh
