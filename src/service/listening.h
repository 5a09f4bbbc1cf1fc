#pragma once

#include "runtime/socket.h"

namespace lh {

// Whether the kernel knows of a listener at that address, which is never told of the question.
// False says nothing of a backend on another machine, or behind address translation.
bool seen_listening(const SocketAddress& address);

}  // namespace lh
