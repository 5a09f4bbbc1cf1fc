#pragma once

#include "cli/command.h"

namespace lh {

// Reads the words after a command's name. Nothing if they asked for help, which has been printed.
// Throws UsageError.
std::optional<Setting> parse_flags(const Command& command, std::vector<std::string> words);

}  // namespace lh
