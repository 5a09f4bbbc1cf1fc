#pragma once

#include "session/pipe.h"

namespace lh {

// A host's connection to a published port.
//
// A host gives a receipt whenever its backend's socket is empty. So this passes the program's
// receipts on by leaving a byte unread until it has one. A host cannot see that once both
// directions have ended, so the program's end waits too.
std::unique_ptr<Pipe> host_pipe(Scheduler& scheduler, std::unique_ptr<Socket> socket);

}  // namespace lh
