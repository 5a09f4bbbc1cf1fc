#pragma once

#include "base/files.h"
#include "cli/owned_fd.h"

namespace lh {

// Sole use of a daemon's state folder, until this is destroyed or the process ends.
class StateFolder {
 public:
  // Makes it if need be. Throws Error if it is in use, or was laid out by a later version.
  explicit StateFolder(Path path);

  const Path& path() const { return path_; }
  const OwnedFd& descriptor() const { return folder_; }

 private:
  Path path_;
  OwnedFd folder_;
};

// The control socket in an open folder. The name is short enough for a socket however deep the
// folder lies, and is good while the folder stays open.
Path control_socket(const OwnedFd& folder);

}  // namespace lh
