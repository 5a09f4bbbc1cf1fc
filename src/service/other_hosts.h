#pragma once

#include "service/service.h"

namespace lh {

// The half of an instance's id that stays the same when its host restarts.
std::uint32_t instance_host(const Secret& host_id, const ServiceKey& service);

// Whether another host could take over. This one's other loops have its backends, and do not count.
bool is_well_elsewhere(const ServiceKey& service, const Membership& membership,
                       const HostCommons& commons);

}  // namespace lh
