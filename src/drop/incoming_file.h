#pragma once

#include <memory>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/files.h"

namespace lh::drop {

// A name that a stranger gave, made fit to store and to print. It is one plain, visible file's: it
// has no folder, no control or direction mark, and no leading dot or dash.
std::string safe_name(std::string_view given);

struct DiskFull : Error {
  using Error::Error;
};

// Throws as IncomingFile would, unless a message could be stored there now. It writes nothing.
void check_folder(const Path& folder);

// A file that is being uploaded. Until `keep` it is hidden, under a name that says so, and
// destroying it deletes it. Everything throws DiskFull, or Error if the disk fails.
class IncomingFile {
 public:
  // If it is `beside` another, the two share their open folder.
  explicit IncomingFile(const Path& folder, const IncomingFile* beside = nullptr);
  IncomingFile(const IncomingFile&) = delete;
  IncomingFile& operator=(const IncomingFile&) = delete;
  ~IncomingFile();

  void write(ByteSpan bytes);
  std::uint64_t size() const { return size_; }
  // It is whole, and needs its descriptor no longer.
  void finish();
  // Then puts it on the disk as `name`, with a number added if that is taken, and returns where it
  // is.
  Path keep(const std::string& name);

 private:
  Path path_;
  // The folder may be renamed while the file is in it.
  std::shared_ptr<const FileDescriptor> folder_;
  std::string temporary_;
  FileDescriptor file_;
  std::uint64_t size_ = 0;
};

}  // namespace lh::drop
