#pragma once

#include "service/service.h"

namespace lh {

// The half of an instance's id that stays the same when its host restarts.
std::uint32_t instance_host(const Secret& host_id, const ServiceKey& service);

// A restart has twice as many instances for a moment.
inline constexpr std::size_t kMostLoops = kMostInstances / 2;
// The host id of the loop after the one that has this.
Secret next_loop(const Secret& host_id);
// The `instance_host` of each further loop that this host has, or may once have had.
Hosts further_loops(const Secret& host_id, const ServiceKey& service);

// Whether another host could take over. This one's other loops have its backends, and do not count.
bool is_well_elsewhere(const ServiceKey& service, const Membership& membership,
                       const HostCommons& commons);
// Whether another host has been heard, and not since found silent.
bool is_alive_elsewhere(const ServiceKey& service, const Membership& membership,
                        const HostCommons& commons);

}  // namespace lh
