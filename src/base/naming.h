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

// What keeps a name free where the file system cannot rename without replacing. A lock keeps out
// only our own writers. An empty file keeps out every program, but a crash can leave it there.
enum class Claim : std::uint8_t { kLock, kEmptyFile };

// As renameat, but it fails with EEXIST rather than replace a file.
[[nodiscard]] bool rename_new(int from_folder, const char* from, int to_folder, const char* to,
                              Claim claim);

// Returns once the folder's names are on disk, as far as its file system can be asked.
[[nodiscard]] bool sync_folder(int folder);

}  // namespace lh
