#include "system/folder_owner.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/error.h"
#include "base/naming.h"

namespace lh {

void write_as_owner_of(const Path& state) {
  struct stat folder {};
  if (geteuid() != 0 || stat(state.c_str(), &folder) != 0) return;
  setfsgid(folder.st_gid);
  setfsuid(folder.st_uid);
}

void require_own(const Path& file) {
  struct stat old {};
  if (geteuid() != 0 || stat(file.c_str(), &old) != 0 || old.st_uid == 0) return;
  // FAT, and NFS that squashes root, show root's own files as another user's.
  const FileDescriptor folder(open(file.parent_path().c_str(), O_DIRECTORY | O_CLOEXEC));
  const LockedFile sample(folder.get(), "owner.unfinished");
  struct stat made {};
  if (sample && fstat(sample.get(), &made) == 0 && made.st_uid == old.st_uid) return;
  throw Error(
      fmt::format("{} is used by the user with id {}, who could not read what root wrote there; "
                  "run this as that user, or give root the folder with chown -R",
                  file.parent_path().string(), old.st_uid));
}

}  // namespace lh
