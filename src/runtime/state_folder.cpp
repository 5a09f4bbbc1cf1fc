#include "runtime/state_folder.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/error.h"

namespace lh {
namespace {

constexpr std::string_view kVersion = "lanternhouse state 1\n";
// A process that was just killed holds its lock for a moment longer.
constexpr Duration kDyingTime = 1s;

}  // namespace

FolderLock::FolderLock(const Path& folder, Duration patience) {
  constexpr Duration kPause = 20ms;
  make_private_folder(folder);
  descriptor_ = open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  while (descriptor_ < 0 || flock(descriptor_, LOCK_EX | LOCK_NB) != 0) {
    const int code = errno;
    if (code != EWOULDBLOCK || (patience -= kPause) < 0s) {
      close(descriptor_);
      throw Error(fmt::format("cannot use {}: {}", folder.string(),
                              code == EWOULDBLOCK ? "it is in use by another process"
                                                  : std::generic_category().message(code)));
    }
    std::this_thread::sleep_for(kPause);
  }
}

FolderLock::~FolderLock() { close(descriptor_); }

StateFolder::StateFolder(Path path) : path_(std::move(path)), lock_(path_, kDyingTime) {
  const Path file = path_ / "version";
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

Task StateFolder::rewrite_version() const {
  return [file = path_ / "version"] { replace_file(file, bytes_of(kVersion)); };
}

}  // namespace lh
