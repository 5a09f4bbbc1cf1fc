#pragma once

#include "base/callback.h"
#include "base/files.h"
#include "base/time.h"

namespace lh {

// Sole use of a folder, until this is destroyed or the process ends.
class FolderLock {
 public:
  // Makes the folder if need be. Throws Error if another process holds it for all of `patience`.
  FolderLock(const Path& folder, Duration patience);
  FolderLock(const FolderLock&) = delete;
  FolderLock& operator=(const FolderLock&) = delete;
  ~FolderLock();

 private:
  int descriptor_ = -1;
};

// A daemon's state folder, locked.
class StateFolder {
 public:
  // Throws Error if it is in use, or was laid out by a later version.
  explicit StateFolder(Path path);

  const Path& path() const { return path_; }
  // A write that changes nothing, which any thread may do. It throws Error.
  Task rewrite_version() const;

 private:
  Path path_;
  FolderLock lock_;
};

inline Path control_socket(const Path& state) { return state / "control.sock"; }

}  // namespace lh
