#include "base/files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstring>
#include <system_error>

#include "base/error.h"
#include "base/naming.h"

namespace lh {
namespace {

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

bool write_all(int fd, ByteSpan content) {
  while (!content.empty()) {
    const ssize_t size = write(fd, content.data(), content.size());
    if (size < 0) return false;
    content = content.subspan(size);
  }
  return fsync(fd) == 0;
}

FileDescriptor open_parent(const Path& path) {
  return FileDescriptor(open(absolute(path).parent_path().c_str(), O_DIRECTORY | O_CLOEXEC));
}

// False, with errno, and then it has left nothing.
bool write_new(const Path& path, ByteSpan content) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file) return false;
  if (write_all(file.get(), content)) return true;
  const int code = errno;
  unlink(path.c_str());
  errno = code;
  return false;
}

// A file with no name leaves nothing if its writer is killed. EOPNOTSUPP if there can be none here.
bool create_unnamed(int folder, const Path& name, ByteSpan content) {
  const FileDescriptor file(openat(folder, ".", O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  return file && write_all(file.get(), content) && link_unnamed(file.get(), folder, name.c_str());
}

std::string draft_of_new(const Path& path) { return path.string() + ".unfinished"; }

// Where no rename or link will do, it writes the file itself, while its locked draft stands by.
bool create_from_draft(int folder, const Path& path, ByteSpan content) {
  remove_linked_draft(path);
  const std::string draft = draft_of_new(path.filename());
  const LockedFile file(folder, draft);
  if (!file || !write_all(file.get(), content)) return false;
  if (rename_new(folder, draft.c_str(), folder, path.filename().c_str()))
    return sync_renamed(file.get(), folder);
  return errno == EOPNOTSUPP && sync_folder(folder) && write_new(path, content);
}

bool finish_creating(const Path& path, bool created) {
  if (!created && errno != EEXIST) fail("write", path);
  if (created) sync_parent(path);
  return created;
}

void store_rename(const Path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || !sync_renamed(file.get(), open_parent(path).get())) fail("sync", path);
}

// Undoing this writes no content, so it works on a disk that has begun to refuse that. False if
// the names cannot be exchanged, and then nothing has changed.
bool replace_or_undo(const Path& draft, const Path& path) {
  std::error_code unknown;
  const auto type = symlink_status(path, unknown).type();
  if (type == std::filesystem::file_type::directory) return false;
  const bool is_new = type == std::filesystem::file_type::not_found;
  if (renameat2(AT_FDCWD, draft.c_str(), AT_FDCWD, path.c_str(), is_new ? 0 : RENAME_EXCHANGE) != 0)
    return false;
  try {
    store_rename(path);
  } catch (const Error&) {
    std::ignore = is_new ? unlink(path.c_str()) : rename(draft.c_str(), path.c_str());
    throw;
  }
  unlink(draft.c_str());
  return true;
}

}  // namespace

void sync_parent(const Path& path) {
  const FileDescriptor folder = open_parent(path);
  if (!folder || !sync_folder(folder.get())) fail("sync the folder of", path);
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
  const Path draft = draft_of_new(path);
  const FileDescriptor held(open(draft.c_str(), O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (!held || TEMP_FAILURE_RETRY(flock(held.get(), LOCK_EX)) != 0) return;
  auto whole = read_file(draft);
  auto part = whole ? read_file(path) : std::nullopt;
  if (std::error_code absent; equivalent(draft, path, absent)) {
    unlink(draft.c_str());
  } else if (whole && part && text_of(*whole).starts_with(text_of(*part))) {
    std::ignore = rename(draft.c_str(), path.c_str());
  }
  for (auto* secret : {&whole, &part}) {
    if (*secret && !(*secret)->empty()) explicit_bzero((*secret)->data(), (*secret)->size());
  }
}

// One name for every draft, so that what a crash left of an old key or roster goes with the next.
void replace_file(const Path& path, ByteSpan content, IfUnsynced left) {
  const std::string draft = path.string() + ".draft";
  unlink(draft.c_str());
  if (write_new(draft, content)) {
    if (left == IfUnsynced::kOld && replace_or_undo(draft, path)) return;
    if (rename(draft.c_str(), path.c_str()) == 0) return store_rename(path);
  }
  const int code = errno;
  unlink(draft.c_str());
  fail("write", path, code);
}

void write_label(const Path& path, const std::string& text) {
  const auto named = [&](const std::string& label) { return path.string() + "-" + label; };
  const auto old = read_label(path);
  if (old ? rename(named(*old).c_str(), named(text).c_str()) != 0 : !write_new(named(text), {}))
    fail("write", path);
  sync_parent(path);
}

bool create_file(const Path& path, ByteSpan content) {
  const FileDescriptor folder = open_parent(path);
  const Path name = path.filename();
  return finish_creating(
      path, folder && (create_unnamed(folder.get(), name, content) ||
                       (errno == EOPNOTSUPP && create_from_draft(folder.get(), path, content))));
}

bool export_file(const Path& path, ByteSpan content) {
  const FileDescriptor folder = open_parent(path);
  return finish_creating(path, folder && (create_unnamed(folder.get(), path.filename(), content) ||
                                          (errno == EOPNOTSUPP && write_new(path, content))));
}

}  // namespace lh
