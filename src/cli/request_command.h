#pragma once

#include "base/json.h"
#include "cli/command.h"

namespace lh {

// One that must be given.
Option operand(std::string name, std::string placeholder, std::string help);

// Completes a command that only asks a daemon of that role. Its options so far are operands, and
// become the fields of the request. `describe` is as for print_answer.
Command asking(Command command, std::string_view role, const std::string& request,
               const std::function<std::string(const Json&)>& describe, Duration patience = 60s);

}  // namespace lh
