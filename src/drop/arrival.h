#pragma once

#include <functional>

#include "base/file_descriptor.h"
#include "base/files.h"

namespace lh::drop {

// The trace that an upload has in its inbox while it lasts: a hidden folder, which is locked. What
// is in it is deleted with this object. It throws as IncomingFile does.
class Arrival {
 public:
  explicit Arrival(Path inbox);
  Arrival(const Arrival&) = delete;
  Arrival& operator=(const Arrival&) = delete;
  ~Arrival();

  // Deletes what the uploads of killed drops have left, and first gives `on_cut` each one's tag.
  static void sweep(const Path& inbox, const std::function<void(const std::string& tag)>& on_cut);

  // Returns once a crash would leave `sweep` that tag.
  void set_tag(const std::string& tag);
  // Its tag's note could not be written, so the next start is to.
  void leave_to_sweep() { left_ = tagged_; }
  const Path& inbox() const { return path_; }
  int folder() const { return folder_.get(); }

 private:
  const Path path_;
  // The inbox may be renamed meanwhile.
  const FileDescriptor inbox_;
  std::string name_;
  FileDescriptor folder_;
  bool tagged_ = false;
  bool left_ = false;
};

}  // namespace lh::drop
