#include "runtime/folder_owner.h"

#include <sys/fsuid.h>
#include <sys/stat.h>
#include <unistd.h>

namespace lh {

void write_as_owner_of(const Path& state) {
  struct stat folder {};
  if (geteuid() != 0 || stat(state.c_str(), &folder) != 0) return;
  setfsgid(folder.st_gid);
  setfsuid(folder.st_uid);
}

}  // namespace lh
