#pragma once

#include "runtime/socket.h"

// What Windows says of this machine's TCP sockets.
namespace lh {

// The user who holds the socket at `local` that is connected to `remote`. Nothing if there is none,
// or Windows will not say, as it will not of another user's programs.
std::optional<UserId> user_at(const Endpoint& local, const Endpoint& remote);
bool is_listening(const Endpoint& address);

}  // namespace lh
