#pragma once

#include "cli/command.h"

namespace lh {

// The command, with the options that `read_access` needs besides --source.
Command with_access_options(Command command);

}  // namespace lh
