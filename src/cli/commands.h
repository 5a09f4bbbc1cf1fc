#pragma once

#include "cli/command.h"

namespace lh {

Command status_command();
Command publish_command();

}  // namespace lh
