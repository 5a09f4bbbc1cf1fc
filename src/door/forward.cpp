#include "door/forward.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "door/addresses.h"
#include "runtime/system_socket.h"

namespace lh {

Destination read_destination(const Setting& typed) {
  const Json request = address_request("", typed);
  const auto port = requested_port(request);
  if (!port) typed.fail("add a port, such as :22");
  const auto checked = destination_of({}, request.value("address", ""), *port);
  if (const auto* failure = std::get_if<Failure>(&checked)) {
    // Here nothing but an address was meant, so any other name is a mistyped one.
    throw UsageError(Failure{.fault = Fault::kBadAddress, .detail = failure->detail}.message());
  }
  return std::get<Destination>(checked);
}

Forward::Forward(SystemLoop& loop, const Path& state, const Endpoint& local,
                 const Destination& target)
    : destination_(target),
      door_(loop, state, Door::Kind::kStreams),
      listener_(listen_for_users(loop, local, [this](std::unique_ptr<Socket> socket, UserId user) {
        Destination destination = destination_;
        destination.user = user;
        door_.admit(pipe_of(std::move(socket)), destination);
      })) {
  door_.on_ended = warn_unless_clean;
}

}  // namespace lh
