#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include "system/state_folder.h"

namespace lh {

std::optional<FolderLock> FolderLock::try_to_take(const Path& folder) {
  make_private_folder(folder);
  FileDescriptor opened(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (opened && flock(opened.get(), LOCK_EX | LOCK_NB) == 0) return FolderLock(std::move(opened));
  if (errno == EWOULDBLOCK) return std::nullopt;
  throw Error(
      fmt::format("cannot use {}: {}", folder.string(), std::generic_category().message(errno)));
}

void FolderLock::release_for_all() const { flock(descriptor(), LOCK_UN); }

}  // namespace lh
