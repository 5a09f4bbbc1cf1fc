#pragma once

#include "base/files.h"

namespace lh {

// For a command that writes keys. If root runs it on another user's state folder, the files that
// this thread makes from now on are that user's, so that their daemon can read them.
void write_as_owner_of(const Path& state);

// For a daemon. Throws Error if `file` is another user's, who could not read its replacement.
void require_own(const Path& file);

}  // namespace lh
