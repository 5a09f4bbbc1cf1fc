#pragma once

#include "cli/command.h"

// Made from the same table as --help, so that they cannot fall behind it.
namespace lh {

// In roff, for section 1.
std::string manual_page(const std::vector<Command>& commands);
std::string bash_completion(const std::vector<Command>& commands);

}  // namespace lh
