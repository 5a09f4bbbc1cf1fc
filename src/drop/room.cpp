#include "drop/room.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/statvfs.h>

#include <fstream>

#include "drop/message.h"

namespace lh::drop {
namespace {

// Strangers must not fill the disk, which the rest of the machine needs.
constexpr std::uint64_t kSpareBytes = std::uint64_t{256} << 20;
// Nor its table of files, which empty ones would.
constexpr std::uint64_t kSpareFiles = 4096;

std::uint64_t available_memory() {
  std::ifstream file("/proc/meminfo");
  for (std::string word; file >> word && word != "MemAvailable:";) {
  }
  std::uint64_t kibibytes = 0;
  file >> kibibytes;
  return kibibytes << 10U;
}

void check_room(int file, std::size_t bytes, std::uint64_t files) {
  struct statvfs disk {};
  if (fstatvfs(file, &disk) != 0) fail_to("store");
  // Some file systems have no table of files, and count none.
  const bool has_files = disk.f_files == 0 || disk.f_favail >= files;
  // One that counts no blocks may be all of memory, as ramfs is.
  const std::uint64_t room =
      disk.f_blocks == 0 ? available_memory() : std::uint64_t{disk.f_bavail} * disk.f_frsize;
  if (has_files && room >= kSpareBytes + bytes) return;
  throw DiskFull("uploads are refused, since the disk is nearly full");
}

}  // namespace

void fail_to(std::string_view what, int code) {
  const std::string message =
      fmt::format("cannot {} an upload: {}", what, std::generic_category().message(code));
  if (code == ENOSPC || code == EDQUOT || code == EFBIG) throw DiskFull(message);
  throw Error(message);
}

FileDescriptor open_inbox(const Path& path) {
  FileDescriptor folder(open(path.c_str(), O_DIRECTORY | O_CLOEXEC));
  if (!folder) fail_to("open the folder for");
  return folder;
}

void check_room_for_files(int file, std::uint64_t borrowed) {
  check_room(file, 0, kSpareFiles - borrowed);
}

void check_room_for_bytes(int file, std::size_t bytes) { check_room(file, bytes, 0); }

void check_folder(const Path& folder) {
  const FileDescriptor opened = open_inbox(folder);
  if (faccessat(opened.get(), ".", W_OK | X_OK, 0) != 0) fail_to("begin");
  check_room(opened.get(), kLongestMessage, kSpareFiles);
  // A disk that has failed, or a quota, shows only at a write. A named file could be collected.
  const FileDescriptor trial(openat(opened.get(), ".", O_WRONLY | O_TMPFILE | O_CLOEXEC, 0600));
  if (trial ? write(trial.get(), "", 1) != 1 || fsync(trial.get()) != 0 : errno != EOPNOTSUPP)
    fail_to("write");
}

}  // namespace lh::drop
