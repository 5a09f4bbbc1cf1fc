#include "door/forward.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "crypto/address.h"
#include "door/addresses.h"
#include "system/sockets.h"

namespace lh {

wire::DoorRequest read_destination(const Setting& typed) {
  const Json request = address_request("", typed);
  const auto port = requested_port(request);
  if (!port) typed.fail("add a port, such as :22");
  const std::string host = request.value("address", "");
  if (parse_name(host)) return {host, *port};
  const auto checked = destination_of({}, host, *port);
  if (const auto* failure = std::get_if<Failure>(&checked)) {
    // Here nothing outside .lantern was meant, so any other host is a mistyped address.
    throw UsageError(Failure{.fault = Fault::kBadAddress, .detail = failure->detail}.message());
  }
  return {format_address(std::get<Destination>(checked).visitor.service), *port};
}

Forward::Forward(SystemLoop& loop, const Path& state, const Endpoint& local,
                 wire::DoorRequest target)
    : destination_(std::move(target)),
      door_(loop, state, Door::Kind::kStreams),
      listener_(listen_for_users(loop, local, [this](std::unique_ptr<Socket> socket, UserId user) {
        wire::DoorRequest destination = destination_;
        destination.user = user;
        door_.admit(pipe_of(std::move(socket)), destination);
      })) {
  listener_->limit_unread();
  door_.on_ended = warn_unless_clean;
}

}  // namespace lh
