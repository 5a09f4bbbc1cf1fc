#pragma once

#include "base/callback.h"
#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/files.h"
#include "base/time.h"

namespace lh {

class FolderInUse : public Error {
 public:
  using Error::Error;
};

// Sole use of a folder, until this is destroyed or the process ends.
class FolderLock {
 public:
  // Makes the folder if need be. Throws FolderInUse if another process holds it for all of
  // `patience`.
  FolderLock(const Path& folder, Duration patience);
  // The same, but it gives nothing at once if another process holds it.
  static std::optional<FolderLock> try_to_take(const Path& folder);
  // From a copy of another's `descriptor`. The lock lasts while either has it.
  explicit FolderLock(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  int descriptor() const { return descriptor_.get(); }
  // Even if a child that was forked meanwhile shares it.
  void release_for_all() const;

 private:
  FileDescriptor descriptor_;
};

// A daemon's state folder, locked.
class StateFolder {
 public:
  // Takes the lock unless it is given. Throws Error if it is in use, or was laid out by a later
  // version.
  explicit StateFolder(Path path, std::optional<FolderLock> lock = std::nullopt);

  // Waits a moment for a process that is dying.
  static FolderLock claim(const Path& path);

  const FolderLock& lock() const { return lock_; }
  void unlock() { lock_ = FolderLock(FileDescriptor()); }
  const Path& path() const { return path_; }
  // A write that changes nothing, which any thread may do. It throws Error.
  Task rewrite_version() const;

 private:
  Path path_;
  FolderLock lock_;
};

inline Path control_socket(const Path& state) { return state / "control.sock"; }

}  // namespace lh
