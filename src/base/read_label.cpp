#include <fmt/core.h>

#include "base/error.h"
#include "base/files.h"

namespace lh {

std::optional<std::string> read_label(const Path& path) {
  const std::string start = path.filename().string() + "-";
  std::optional<std::string> last;
  std::error_code error;
  for (const Path& file :
       std::filesystem::directory_iterator(absolute(path).parent_path(), error)) {
    const std::string name = file.filename().string();
    // A backup that is copied over the folder can leave several.
    if (name.starts_with(start)) last = std::max(last, std::optional(name.substr(start.size())));
  }
  if (error)
    throw Error(fmt::format("cannot list the folder of {}: {}", path.string(), error.message()));
  return last;
}

}  // namespace lh
