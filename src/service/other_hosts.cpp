#include "service/other_hosts.h"

namespace lh {
namespace {

bool is_elsewhere(const InstanceId& instance, const ServiceKey& service,
                  const HostCommons& commons) {
  return std::ranges::none_of(commons.sessions.servers.commons->loops(), [&](const Secret& id) {
    return instance_host(id, service) == instance.host;
  });
}

}  // namespace

std::uint32_t instance_host(const Secret& host_id, const ServiceKey& service) {
  return load<std::uint32_t>(derive(host_id, "instance host", {service.bytes}).bytes);
}

Secret next_loop(const Secret& host_id) { return derive(host_id, "next loop", {}); }

Hosts further_loops(const Secret& host_id, const ServiceKey& service) {
  Hosts hosts;
  for (Secret id = next_loop(host_id); hosts.size() + 1 < kMostLoops; id = next_loop(id))
    hosts.push_back(instance_host(id, service));
  return hosts;
}

bool is_well_elsewhere(const ServiceKey& service, const Membership& membership,
                       const HostCommons& commons) {
  return std::ranges::any_of(membership.siblings(), [&](const auto& known) {
    return known.second.liveness != Membership::Liveness::kSilent &&
           known.second.priority.fitness == wire::Fitness::kWell &&
           is_elsewhere(known.first, service, commons);
  });
}

bool is_alive_elsewhere(const ServiceKey& service, const Membership& membership,
                        const HostCommons& commons) {
  return std::ranges::any_of(membership.siblings(), [&](const auto& known) {
    return known.second.liveness == Membership::Liveness::kAlive &&
           is_elsewhere(known.first, service, commons);
  });
}

}  // namespace lh
