#include "base/file_descriptor.h"

#include <fcntl.h>

#include <cerrno>
#include <cstdio>

namespace lh {

bool rename_new(int from_folder, const char* from, int to_folder, const char* to) {
  if (renameat2(from_folder, from, to_folder, to, RENAME_NOREPLACE) == 0) return true;
  // NFS and most FUSE file systems refuse the flag, and FAT has no links.
  if (errno != EINVAL || linkat(from_folder, from, to_folder, to, 0) != 0) return false;
  unlinkat(from_folder, from, 0);
  return true;
}

}  // namespace lh
