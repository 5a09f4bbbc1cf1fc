#pragma once

#include "session/pipe.h"

namespace lh {

// A host's connection to a published port, for a Splice that joins it to `program`.
//
// A host gives a receipt once its backend has read every byte, and the visitor takes that for
// success when it also has the backend's end. So this passes on the program's end only when the
// program has read all that was read here, and after that leaves bytes unread until it has read
// those too. A receipt can still be for bytes that wait here, so a host's reset is passed on only
// behind them.
std::unique_ptr<Pipe> host_pipe(Scheduler& scheduler, std::unique_ptr<Socket> socket,
                                Pipe& program);

}  // namespace lh
