#pragma once

#include <string_view>

namespace lh {

// Writes a line to standard output at once. Throws Error if it cannot.
void print_line(std::string_view line);

}  // namespace lh
