#pragma once

#include "cli/setting.h"
#include "service/config.h"

namespace lh {

// The services that `serve` was given: "default" for --port, and each [[service]]. Throws
// UsageError.
std::vector<ServiceConfig> read_services(const Setting& arguments);

// One table with a service's name, ports and the rest.
ServiceConfig read_service(const Setting& table);

}  // namespace lh
