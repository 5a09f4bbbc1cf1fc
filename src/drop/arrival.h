#pragma once

#include <functional>

#include "base/file_descriptor.h"
#include "base/files.h"

namespace lh::drop {

// The trace that an upload has in its inbox while it lasts: a hidden folder, which is locked. What
// is in it is deleted with this object. It throws as IncomingFile does.
//
// A tip with a tag has a second hidden folder, which all its tries share. That holds an empty one
// for each try whose end is not yet recorded.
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
  // The tip is whole, so no try of it leaves `sweep` that tag.
  void clear_tag(const std::string& tag);
  // Its tag's note could not be written, so the next start is to.
  void leave_to_sweep() { left_ = true; }
  const Path& inbox() const { return path_; }
  int folder() const { return folder_.get(); }

 private:
  bool join_tip();

  const Path path_;
  // The inbox may be renamed meanwhile.
  const FileDescriptor inbox_;
  const std::string name_;
  FileDescriptor folder_;
  // The name of the tip's folder, if it has a tag.
  std::string tip_;
  FileDescriptor tip_lock_;
  bool left_ = false;
};

}  // namespace lh::drop
