#pragma once

#include "system/system_loop.h"

namespace lh {

// The program's own end of a connection that was redirected to us. We see another port if it has
// used one port for two destinations. `tracker` is a NETLINK_NETFILTER socket of the same
// namespace. If the kernel does not say, this is the end that we see.
Endpoint original_caller(int tracker, const Socket& redirected);

}  // namespace lh
