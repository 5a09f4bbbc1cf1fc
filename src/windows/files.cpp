// base/files.h, and the locks on folders.
#include "base/files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <io.h>

#include "base/error.h"
#include "base/random.h"
#include "system/state_folder.h"
#include "system/this_process.h"
#include "system/wait_until.h"
#include "windows/users.h"

namespace lh {
namespace {

// A virus scanner or an indexer holds each new file for a moment, and no file that is open can be
// replaced.
constexpr Duration kLongestHeld = 2s;

[[noreturn]] void fail(std::string_view action, const Path& path, DWORD code = GetLastError()) {
  throw Error(fmt::format("cannot {} {}: {}", action, path.string(), error_of(code).message()));
}

bool is_missing(DWORD code) { return error_of(code) == std::errc::no_such_file_or_directory; }

Handle open_file(const Path& path, DWORD access, DWORD how, DWORD flags = 0) {
  return owned(CreateFileW(path.c_str(), access,
                           FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE, owner_only(),
                           how, flags, nullptr));
}

// Each returns ERROR_SUCCESS, or why not.
template <class Call>
DWORD patiently(const Call& call) {
  DWORD code = ERROR_SUCCESS;
  wait_until(kLongestHeld, [&] {
    code = call() != 0 ? ERROR_SUCCESS : GetLastError();
    return code != ERROR_SHARING_VIOLATION && code != ERROR_ACCESS_DENIED;
  });
  return code;
}

DWORD move_file(const Path& from, const Path& to, DWORD flags) {
  return patiently(
      [&] { return MoveFileExW(from.c_str(), to.c_str(), flags | MOVEFILE_WRITE_THROUGH); });
}

// A failure leaves nothing.
DWORD write_new(const Path& path, ByteSpan content) {
  const Handle file = open_file(path, GENERIC_WRITE, CREATE_NEW);
  if (!file) return GetLastError();
  DWORD size = 0;
  if ((content.empty() || WriteFile(file.get(), content.data(), content.size(), &size, nullptr)) &&
      FlushFileBuffers(file.get()) != 0)
    return ERROR_SUCCESS;
  const DWORD code = GetLastError();
  DeleteFileW(path.c_str());
  return code;
}

DWORD write_by_draft(const Path& draft, const Path& path, ByteSpan content, DWORD flags) {
  DWORD code = write_new(draft, content);
  if (code == ERROR_SUCCESS) code = move_file(draft, path, flags);
  code == ERROR_SUCCESS ? sync_parent(path) : void(DeleteFileW(draft.c_str()));
  return code;
}

Path with(Path path, const std::string& ending) { return path += Path(ending); }

}  // namespace

// FAT has no such call, and a user may make folders in some that they may not write to.
void sync_parent(const Path& path) {
  const Handle folder = open_file(absolute(path).parent_path(), FILE_APPEND_DATA, OPEN_EXISTING,
                                  FILE_FLAG_BACKUP_SEMANTICS);
  if (folder && FlushFileBuffers(folder.get()) != 0) return;
  const DWORD code = GetLastError();
  if (code != ERROR_ACCESS_DENIED && code != ERROR_INVALID_FUNCTION && code != ERROR_NOT_SUPPORTED)
    fail("sync the folder of", path, code);
}

std::optional<Bytes> read_file(const Path& path) {
  const Handle file = open_file(path, GENERIC_READ, OPEN_EXISTING);
  if (const DWORD code = GetLastError(); !file) {
    if (is_missing(code)) return std::nullopt;
    fail("read", path, code);
  }
  Bytes content;
  for (ByteArray<16384> block{};;) {
    DWORD size = 0;
    if (ReadFile(file.get(), block.data(), block.size(), &size, nullptr) == 0) fail("read", path);
    if (size == 0) return content;
    append(content, ByteSpan(block).first(size));
  }
}

void make_private_folder(const Path& path) {
  const Path folder = absolute(path);
  std::error_code unknown;
  if (is_directory(folder, unknown)) return;
  if (folder.has_relative_path()) make_private_folder(folder.parent_path());
  if (CreateDirectoryW(folder.c_str(), owner_only()) != 0) return sync_parent(folder);
  if (const DWORD code = GetLastError(); !is_directory(folder, unknown)) fail("create", path, code);
}

void remove_file(const Path& path) {
  const DWORD code = patiently([&] { return DeleteFileW(path.c_str()); });
  if (code != ERROR_SUCCESS && !is_missing(code)) fail("remove", path, code);
}

void replace_file(const Path& path, ByteSpan content, IfUnsynced /*left*/) {
  const Path draft = with(path, ".draft");
  remove_file(draft);
  if (const DWORD code = write_by_draft(draft, path, content, MOVEFILE_REPLACE_EXISTING))
    fail("write", path, code);
}

// Each writer has a draft of its own, so of two at once, one wins whole.
bool create_file(const Path& path, ByteSpan content) {
  const Path draft = with(path, fmt::format(".{:016x}.unfinished", Random()()));
  const DWORD code = write_by_draft(draft, path, content, 0);
  if (code != ERROR_SUCCESS && code != ERROR_ALREADY_EXISTS) fail("write", path, code);
  return code == ERROR_SUCCESS;
}

bool export_file(const Path& path, ByteSpan content) {
  const DWORD code = write_new(path, content);
  if (code == ERROR_FILE_EXISTS) return false;
  if (code != ERROR_SUCCESS) fail("write", path, code);
  sync_parent(path);
  return true;
}

// Here a file takes its name in one step, so no draft is ever linked to it.
void remove_linked_draft(const Path& /*path*/) {}

void write_label(const Path& path, const std::string& text) {
  const Path named = with(path, "-" + text);
  const auto old = read_label(path);
  if (const DWORD code = old ? move_file(with(path, "-" + *old), named, MOVEFILE_REPLACE_EXISTING)
                             : write_new(named, {}))
    fail("write", path, code);
  sync_parent(path);
}

bool is_open_to_others(const Path& file) {
  const Handle opened = open_file(file, READ_CONTROL, OPEN_EXISTING, FILE_FLAG_BACKUP_SEMANTICS);
  return opened && admits_others(opened.get());
}

std::optional<FolderLock> FolderLock::try_to_take(const Path& folder) {
  make_private_folder(folder);
  Handle file = open_file(folder / "lock", GENERIC_READ | GENERIC_WRITE, OPEN_ALWAYS);
  OVERLAPPED start{};
  if (file && LockFileEx(file.get(), LOCKFILE_EXCLUSIVE_LOCK | LOCKFILE_FAIL_IMMEDIATELY, 0, 1, 0,
                         &start) != 0) {
    const auto handle = reinterpret_cast<std::intptr_t>(file.release());
    return FolderLock(FileDescriptor(_open_osfhandle(handle, O_NOINHERIT)));
  }
  if (GetLastError() == ERROR_LOCK_VIOLATION) return std::nullopt;
  fail("use", folder);
}

// No child shares it.
void FolderLock::release_for_all() const {}

}  // namespace lh
