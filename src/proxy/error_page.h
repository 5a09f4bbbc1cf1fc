#pragma once

#include "proxy/failure.h"

namespace lh {

// The HTTP proxy's whole response for a failed request. `host` is the name that was asked for, and
// is shown as text. The page loads nothing, and runs no script. It has the site's origin, so
// the site's own scripts can read it, and it says nothing of this machine.
std::string error_response(const Failure& failure, std::string_view method, std::string_view host);

// For a request by a name that is to be made by address, at `url`. Only a GET or HEAD is
// redirected, since any other may carry what was meant for another service.
std::string redirect_response(std::string_view method, std::string_view url);
// For something that is not a request to a proxy.
std::string bad_request_response();
// And for a TRACE or OPTIONS whose Max-Forwards is 0.
std::string not_forwarded_response();
// And for HTTP that was sent to the SOCKS port.
std::string wrong_port_response();
// And for a request that was passed on and then lost.
std::string in_doubt_response(std::string_view method);
// And for one whose response is not HTTP, or has no sure length.
std::string bad_gateway_response(std::string_view method);
// For one whose body had not all left by then.
std::string incomplete_response(std::string_view method);
// For one that has waited in vain for a client.
std::string not_running_response(std::string_view method);

}  // namespace lh
