#include "cli/state_folder.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <thread>

#include "base/error.h"
#include "base/time.h"

namespace lh {
namespace {

constexpr std::string_view kVersion = "lanternhouse state 1\n";

int open_folder(const Path& path) {
  make_private_folder(path);
  const int fd = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (fd < 0) throw Error(fmt::format("cannot open {}: {}", path.string(), errno_text()));
  return fd;
}

// Waits a second, since a process that was just killed holds its lock for a moment longer.
void lock(const OwnedFd& folder, const Path& path) {
  for (int tries = 0; flock(folder.get(), LOCK_EX | LOCK_NB) != 0; ++tries) {
    if (errno != EWOULDBLOCK) {
      throw Error(fmt::format("cannot lock {}: {}", path.string(), errno_text()));
    }
    if (tries == 20) throw Error(fmt::format("{} is in use by another daemon", path.string()));
    std::this_thread::sleep_for(50ms);
  }
}

}  // namespace

StateFolder::StateFolder(Path path) : path_(std::move(path)), folder_(open_folder(path_)) {
  lock(folder_, path_);
  const Path file = path_ / "version";
  const std::optional<Bytes> version = read_file(file);
  if (!version) {
    replace_file(file, bytes_of(kVersion));
  } else if (text_of(*version) != kVersion) {
    throw Error(
        fmt::format("{} is damaged, or from a later version of Lanternhouse", file.string()));
  }
}

Path control_socket(const OwnedFd& folder) {
  return fmt::format("/proc/self/fd/{}/control.sock", folder.get());
}

}  // namespace lh
