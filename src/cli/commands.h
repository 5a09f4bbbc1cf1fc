#pragma once

#include "cli/command.h"

namespace lh {

Command serve_command();
Command status_command();
Command publish_command();

}  // namespace lh
