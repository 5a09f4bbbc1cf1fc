#pragma once

#include "base/json.h"
#include "cli/command.h"

// The asking side of the control socket. These block.
namespace lh {

// The answer of the daemon in `state`. It is a failure named "not_running" if there is none, and
// "timeout" if it stays silent.
Json ask(const Path& state, const Json& request, Duration patience = 60s);

// Prints an answer as --json asks, and returns the exit status. Without --json, `describe` gives
// the text; a failure prints only its message.
int print_answer(const Arguments& arguments, const Json& answer,
                 const std::function<std::string(const Json&)>& describe = {});

}  // namespace lh
