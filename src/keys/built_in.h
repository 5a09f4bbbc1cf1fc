#pragma once

#include "crypto/dh.h"
#include "session/pipe.h"

namespace lh {

// A server in this process. It is told the session's alias, and the key that the client proved if
// the service asks for one. It gives null if it has no room.
using BuiltIn =
    std::function<std::unique_ptr<Pipe>(const ByteArray<16>&, const std::optional<DhPublic>&)>;

}  // namespace lh
