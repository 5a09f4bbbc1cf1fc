#pragma once

#include "cli/command.h"
#include "cli/control.h"
#include "cli/setting.h"
#include "client/client.h"

// A running client's side of the `fetch` and `check` commands.
namespace lh {

void answer_fetches(ControlServer& control, Client& client);
void answer_checks(ControlServer& control, Client& client);
// See cli/borrowed_numbers.h.
void answer_address_numbers(ControlServer& control, Loop& loop, Client& client);
// "key".
void answer_keys(ControlServer& control, Loop& loop, const Path& state);
// See cli/door.h. `on_count` is told how many are open, whenever that changes.
void answer_doors(ControlServer& control, Loop& loop, Client& client,
                  std::function<void(std::size_t)> on_count);

// {"error", "message", "advice"}, with "retry_after" in seconds when busy.
Json failure_json(const Failure& failure);

// The service that a request's "address" names. If there is none, the request has been answered.
std::optional<ServiceKey> requested_service(const Json& request, const Reply& reply);
// Its "port", if it has one. Throws UsageError.
std::optional<std::uint16_t> requested_port(const Json& request);

// The operand of a command that takes an address with no port.
Option address_operand();
// The host and port in what a person typed or pasted: ADDRESS, ADDRESS:PORT or a URL. Throws
// UsageError for a bad port; the address is left for the daemon to check.
Json address_request(std::string_view command, const Setting& typed);

inline Endpoint any_loopback_port() { return *Endpoint::parse("127.0.0.1:0"); }
// Where to listen for applications. It warns if other machines can get there.
Endpoint application_endpoint(const Setting& setting);

}  // namespace lh
