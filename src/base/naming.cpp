#include "base/naming.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstdio>

namespace lh {

// Only whoever has locked the file may remove or rename it. So a lock counts only if the file still
// has the name afterwards.
LockedFile::LockedFile(int folder, std::string name) : folder_(folder), name_(std::move(name)) {
  constexpr int kFlags = O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;
  while (!file_) {
    FileDescriptor file(openat(folder_, name_.c_str(), kFlags | O_CREAT | O_EXCL, 0600));
    const bool is_new = static_cast<bool>(file);
    if (!is_new && errno == EEXIST) {
      file = FileDescriptor(openat(folder_, name_.c_str(), kFlags));
      if (!file && errno == ENOENT) continue;
    }
    if (!file || TEMP_FAILURE_RETRY(flock(file.get(), LOCK_EX)) != 0) return;
    if (!names(file)) {
      if (errno != ENOENT) return;
    } else if (is_new) {
      file_ = std::move(file);
    } else if (unlinkat(folder_, name_.c_str(), 0) != 0) {
      return;
    }
  }
}

LockedFile::~LockedFile() {
  const int code = errno;
  if (file_ && names(file_)) unlinkat(folder_, name_.c_str(), 0);
  errno = code;
}

// ENOENT if the name is gone, or another file's.
bool LockedFile::names(const FileDescriptor& file) const {
  struct stat held {};
  struct stat named {};
  if (fstatat(folder_, name_.c_str(), &named, AT_SYMLINK_NOFOLLOW) != 0) return false;
  if (fstat(file.get(), &held) != 0) return false;
  errno = ENOENT;
  return held.st_ino == named.st_ino;
}

// NFS and most FUSE file systems refuse the flag, FAT has no links, and exFAT through FUSE has
// neither.
bool rename_new(int from_folder, const char* from, int to_folder, const char* to) {
  if (renameat2(from_folder, from, to_folder, to, RENAME_NOREPLACE) == 0) return true;
  if (errno != EINVAL) return false;
  if (linkat(from_folder, from, to_folder, to, 0) == 0) {
    unlinkat(from_folder, from, 0);
    return true;
  }
  if (errno == EPERM || errno == ENOSYS) errno = EOPNOTSUPP;
  return false;
}

bool rename_if_free(int from_folder, const char* from, int to_folder, const char* to) {
  if (TEMP_FAILURE_RETRY(flock(to_folder, LOCK_EX)) != 0) return false;
  struct stat taken {};
  if (fstatat(to_folder, to, &taken, AT_SYMLINK_NOFOLLOW) == 0) errno = EEXIST;
  const bool is_renamed = errno == ENOENT && renameat(from_folder, from, to_folder, to) == 0;
  const int code = errno;
  flock(to_folder, LOCK_UN);
  errno = code;
  return is_renamed;
}

bool link_unnamed(int file, int folder, const char* name) {
  const std::string opened = "/proc/self/fd/" + std::to_string(file);
  if (linkat(AT_FDCWD, opened.c_str(), folder, name, AT_SYMLINK_FOLLOW) != 0) {
    if (errno == ENOENT || errno == EPERM) errno = EOPNOTSUPP;
    return false;
  }
  // Its count of links is its own, and a sync of its folder need not store that.
  if (fsync(file) == 0) return true;
  const int code = errno;
  unlinkat(folder, name, 0);
  errno = code;
  return false;
}

// EINVAL is the answer of a file system that has no such call, such as a disc's.
bool sync_folder(int folder) { return fsync(folder) == 0 || errno == EINVAL; }

// On FAT a file's size is a part of its name, and only a sync of the file stores it. Nor does a
// sync of a folder reach every FUSE file system.
bool sync_renamed(int file, int folder) { return fsync(file) == 0 && sync_folder(folder); }

}  // namespace lh
