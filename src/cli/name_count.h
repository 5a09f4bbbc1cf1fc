#pragma once

#include <fmt/core.h>

namespace lh {

inline std::string count_of_names(std::size_t count) {
  return fmt::format("{} name{}", count, count == 1 ? "" : "s");
}

}  // namespace lh
