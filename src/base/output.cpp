#include "base/output.h"

#include <fmt/core.h>

#include <cstdio>
#include <system_error>

#include "base/error.h"

namespace lh {

void print_line(std::string_view line) {
  const std::string whole = fmt::format("{}\n", line);
  if (std::fwrite(whole.data(), 1, whole.size(), stdout) < whole.size() ||
      std::fflush(stdout) != 0) {
    throw Error("cannot write the output: " + std::generic_category().message(errno));
  }
}

}  // namespace lh
