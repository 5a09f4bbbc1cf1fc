#pragma once

#include "session/pipe.h"

namespace lh {

// A host's connection to a published port, for a Splice that joins it to `program`.
//
// A host gives a receipt once its backend has read every byte. So this leaves a byte unread until
// the program has read all that was passed on. A host cannot see that once both directions have
// ended, so the program's end waits too. A host's reset is passed on only behind its bytes.
std::unique_ptr<Pipe> host_pipe(Scheduler& scheduler, std::unique_ptr<Socket> socket,
                                Pipe& program);

}  // namespace lh
