#pragma once

#include "wire/extensions.h"
#include "wire/versions.h"

// Between a command such as `run` or `connect` and the client on its machine.
namespace lh::wire {

// The first bytes of a connection to a door for streams.
struct DoorRequest {
  // An address, or one of the client's names.
  std::string host;
  std::uint16_t port = 0;
  // Whose visit it is, if not the sender's.
  std::optional<std::uint32_t> user;
  // Of all that follows: one of those that the client named when it opened the door.
  Version version = 0;
  UncheckedExtensions extensions = greased<UncheckedExtensions>();
  LH_FIELDS(host, port, user, version, extensions)
};
LH_MESSAGE(DoorRequest);

}  // namespace lh::wire
