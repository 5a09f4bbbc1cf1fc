#include "system/state_folder.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.h"
#include "system/folder_owner.h"
#include "system/wait_until.h"

namespace lh {
namespace {

constexpr std::string_view kVersion = "lanternhouse state 1\n";
// A process that was just killed holds its lock for a moment longer.
constexpr Duration kDyingTime = 1s;

}  // namespace

FolderLock::FolderLock(const Path& folder, Duration patience) {
  const auto take = [&] {
    auto lock = try_to_take(folder);
    if (lock) descriptor_ = std::move(lock->descriptor_);
    return lock.has_value();
  };
  if (wait_until(patience, take)) return;
  throw FolderInUse(fmt::format("cannot use {}: it is in use by another process", folder.string()));
}

StateFolder::StateFolder(Path path, std::optional<FolderLock> lock)
    : path_(std::move(path)), lock_(lock ? std::move(*lock) : claim(path_)) {
  const Path file = path_ / "version";
  require_own(file);
  const std::optional<Bytes> version = read_file(file);
  // A crash can leave a file empty, or full of zeros. Each other file names its own format.
  if (!version || std::ranges::all_of(*version, [](std::uint8_t byte) { return byte <= ' '; })) {
    rewrite_version()();
  } else if (text_of(*version) != kVersion) {
    throw Error(
        fmt::format("{} is damaged, or from a later version of Lanternhouse; delete it only if no "
                    "later version has used this folder",
                    file.string()));
  }
}

FolderLock StateFolder::claim(const Path& path) { return {path, kDyingTime}; }

Task StateFolder::rewrite_version() const {
  return [file = path_ / "version"] { replace_file(file, bytes_of(kVersion)); };
}

}  // namespace lh
