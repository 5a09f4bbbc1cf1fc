#pragma once

#include <string>

#include "base/file_descriptor.h"

// Giving files their names, on any file system. A failure sets errno.
namespace lh {

// A new, empty file for its owner alone, whose name one holder has at a time. It waits for a live
// holder, and removes what a killed one left. It is removed with this object, unless it was
// renamed.
class LockedFile {
 public:
  // `folder` must stay open.
  LockedFile(int folder, std::string name);
  LockedFile(const LockedFile&) = delete;
  LockedFile& operator=(const LockedFile&) = delete;
  ~LockedFile();

  explicit operator bool() const { return static_cast<bool>(file_); }
  int get() const { return file_.get(); }

 private:
  bool names(const FileDescriptor& file) const;

  int folder_;
  std::string name_;
  FileDescriptor file_;
};

// As renameat, but it fails with EEXIST rather than replace a file, and with EOPNOTSUPP if the file
// system cannot do that in one step.
[[nodiscard]] bool rename_new(int from_folder, const char* from, int to_folder, const char* to);
// For such a file system. It looks and then renames, under a lock on `to_folder`. Other programs do
// not take that lock, so `to` must be a name that they would not choose.
[[nodiscard]] bool rename_if_free(int from_folder, const char* from, int to_folder, const char* to);

// Names a file that was opened with O_TMPFILE. It fails with EEXIST rather than replace a file, and
// with EOPNOTSUPP if there is no /proc, or there are no links.
[[nodiscard]] bool link_unnamed(int file, int folder, const char* name);

// Returns once the folder's names are on disk, as far as its file system can be asked.
[[nodiscard]] bool sync_folder(int folder);
// The same for a file that has just been renamed into that folder.
[[nodiscard]] bool sync_renamed(int file, int folder);

}  // namespace lh
