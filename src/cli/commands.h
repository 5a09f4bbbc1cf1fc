#pragma once

#include "cli/command.h"

namespace lh {

Command serve_command();
Command client_command();
Command fetch_command();
Command check_command();
Command status_command();
Command publish_command();

}  // namespace lh
