#pragma once

#include "config/arguments.h"
#include "config/setting.h"
#include "daemon/setting_values.h"
#include "keys/config.h"

namespace lh {

// The services that `serve` was given: "default" for --port, and each [[service]]. Throws
// UsageError.
std::vector<ServiceConfig> read_services(const Setting& arguments);

// One table with a service's name, ports and the rest. Other members are the caller's to check.
// It is `shared` unless it says otherwise.
ServiceConfig read_service(const Setting& table, bool shared = false);
// Each --port PORT=BACKEND, with its --health.
Ports read_port_flags(const Setting& arguments);
Option health_option();
Option max_dials_option();
Option shared_option();
Option standby_option();
Option take_over_option();
Option pin_third_hop_option();
Option host_bandwidth_option();
Option early_data_option();
// A service's own `standby` overrides the host's.
Precedence read_precedence(const Setting& arguments, const Setting& service);
// Of a service or a client.
std::string read_name(const Setting& setting);
ServiceKey read_address(const Setting& setting);
DhPublic read_client_key(const Setting& setting);

// One line that names every port whose backend may take visitors for local users, if there is one.
std::optional<std::string> loopback_warning(std::span<const ServiceConfig> configs);

}  // namespace lh
