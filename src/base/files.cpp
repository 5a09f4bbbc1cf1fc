#include "base/files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <system_error>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace lh {
namespace {

constexpr std::string_view kDraftMark = ".unfinished-";
constexpr std::string_view kDraftEnd = "XXXXXX";

[[noreturn]] void fail(std::string_view action, const Path& path, int code = errno) {
  throw Error(fmt::format("cannot {} {}: {}", action, path.string(),
                          std::generic_category().message(code)));
}

// A key is only as safe from a power cut as every folder above it, so each new one is synced.
void make_folder(const Path& path, mode_t mode) {
  std::error_code unknown;
  if (is_directory(path, unknown)) return;
  if (!path.has_filename()) return make_folder(path.parent_path(), mode);
  if (!exists(path.parent_path(), unknown)) make_folder(path.parent_path(), 0777);
  if (mkdir(path.c_str(), mode) == 0) return sync_parent(path);
  if (const int code = errno; !is_directory(path, unknown)) fail("create", path, code);
}

bool is_read_only(const FileDescriptor& folder) {
  struct statvfs disk {};
  const int code = errno;
  const bool so =
      code == EINVAL && fstatvfs(folder.get(), &disk) == 0 && (disk.f_flag & ST_RDONLY) != 0;
  errno = code;
  return so;
}

bool write_all(int fd, ByteSpan content) {
  while (!content.empty()) {
    const ssize_t size = write(fd, content.data(), content.size());
    if (size < 0) return false;
    content = content.subspan(size);
  }
  return fsync(fd) == 0;
}

// Only once the file exists, when no draft of it can succeed any more.
void remove_drafts(const Path& path) {
  const std::string start = path.filename().string().append(kDraftMark);
  std::error_code error;
  for (std::filesystem::directory_iterator it(absolute(path).parent_path(), error), end;
       !error && it != end; it.increment(error)) {
    const std::string name = it->path().filename();
    if (name.starts_with(start) && name.size() == start.size() + kDraftEnd.size())
      unlink(it->path().c_str());
  }
}

bool put_in_place(const FileDescriptor& file, const std::string& draft, const Path& path,
                  ByteSpan content, bool replacing) {
  if (!file) fail("write", path);
  if (!write_all(file.get(), content) ||
      !(replacing ? rename(draft.c_str(), path.c_str()) == 0
                  : rename_new(AT_FDCWD, draft.c_str(), AT_FDCWD, path.c_str()))) {
    const int code = errno;
    unlink(draft.c_str());
    // The winner of a race may have removed this draft.
    std::error_code unknown;
    if (replacing || (code != EEXIST && !exists(path, unknown))) fail("write", path, code);
    remove_drafts(path);
    return false;
  }
  if (!replacing) remove_drafts(path);
  sync_parent(path);
  return true;
}

}  // namespace

void sync_parent(const Path& path) {
  const FileDescriptor folder(open(absolute(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  // A medium that cannot be written, such as a disc, has nothing to sync.
  if (!folder || (fsync(folder.get()) != 0 && !is_read_only(folder))) {
    fail("sync the folder of", path);
  }
}

std::optional<Bytes> read_file(const Path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT) return std::nullopt;
  if (!file) fail("read", path);
  Bytes content;
  for (ByteArray<16384> block{};;) {
    const ssize_t size = read(file.get(), block.data(), block.size());
    if (size < 0) fail("read", path);
    if (size == 0) return content;
    append(content, ByteSpan(block).first(size));
  }
}

void make_private_folder(const Path& path) { make_folder(absolute(path), 0700); }

void remove_file(const Path& path) {
  if (unlink(path.c_str()) != 0 && errno != ENOENT) fail("remove", path);
}

void remove_linked_draft(const Path& path) {
  struct stat file {};
  if (stat(path.c_str(), &file) == 0 && file.st_nlink > 1) remove_drafts(path);
}

// One name for every draft, so that what a crash left of an old key or roster goes with the next.
void replace_file(const Path& path, ByteSpan content) {
  const std::string draft = path.string() + ".draft";
  unlink(draft.c_str());
  const FileDescriptor file(open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  put_in_place(file, draft, path, content, true);
}

bool create_file(const Path& path, ByteSpan content) {
  std::string draft = path.string().append(kDraftMark).append(kDraftEnd);
  const FileDescriptor file(mkostemp(draft.data(), O_CLOEXEC));
  return put_in_place(file, draft, path, content, false);
}

}  // namespace lh
