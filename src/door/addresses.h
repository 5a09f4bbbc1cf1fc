#pragma once

#include "base/json.h"
#include "config/arguments.h"
#include "runtime/loop.h"

namespace lh {

// A request's "port", if it has one. Throws UsageError.
std::optional<std::uint16_t> requested_port(const Json& request);

// The operand of a command that takes an address with no port.
Option address_operand();
// The host and port in what a person typed or pasted: ADDRESS, ADDRESS:PORT or a URL. Throws
// UsageError for a bad port; the address is left for the daemon to check.
Json address_request(std::string_view command, const Setting& typed);

inline Endpoint any_loopback_port() { return *Endpoint::parse("127.0.0.1:0"); }
// On such a port. It hangs up on any caller but this user and root.
std::unique_ptr<Listener::Port> listen_for_owner(Loop& loop, const Listener::Accepted& accepted);
// Where to listen for applications. It warns if other machines can get there.
Endpoint application_endpoint(const Setting& setting);

}  // namespace lh
