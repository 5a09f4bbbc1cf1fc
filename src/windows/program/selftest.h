#pragma once

#include "cli/command.h"

namespace lh {

Command selftest_command();

}  // namespace lh
