#pragma once

#include "client/client.h"
#include "config/arguments.h"
#include "config/setting.h"
#include "control/control.h"
#include "door/addresses.h"
#include "names/list_follower.h"

// A running client's side of the `fetch` and `check` commands.
namespace lh {

void answer_fetches(ControlServer& control, Client& client);
void answer_checks(ControlServer& control, Client& client);
// See door/borrowed_numbers.h.
void answer_address_numbers(ControlServer& control, Client& client);
// "key".
void answer_keys(ControlServer& control, Keyring& keyring);
// Gives the client those names, and answers "name-add" and the like, and "resolve".
void answer_names(ControlServer& control, Client& client, NameStore& store, ListFollower& lists);
// See door/door.h. `on_count` is told how many are open, whenever that changes.
void answer_doors(ControlServer& control, Loop& loop, Client& client, bool ends_unused,
                  std::function<void(std::size_t)> on_count);

// {"error", "message", "advice"}, with "retry_after" in seconds when busy.
Json failure_json(const Failure& failure);

// The service that a request's "address" names. If there is none, the request has been answered.
std::optional<ServiceKey> requested_service(const Json& request, const Reply& reply,
                                            const Resolver& names = {});
// Runs `work`, perhaps at once, when `host` can be resolved. Otherwise it fails the request.
void once_known(const KnownNames& names, const std::string& host, const Reply& reply,
                const Task& work);
// Answers a command whose "address" may be a name.
using ServiceHandler = std::function<void(const ServiceKey&, const Json& request, const Reply&)>;
ControlServer::Handler by_name(Client& client, const ServiceHandler& handler);

}  // namespace lh
