#pragma once

#include "drop/arrival.h"

namespace lh::drop {

// A name that a stranger gave, made fit to store and to print. It is one plain, visible file's: it
// has no folder, no control or direction mark, and no leading dot or dash.
std::string safe_name(std::string_view given);
// The first copy has the name itself, and the second is as "report (2).pdf".
std::string name_of_copy(const std::string& name, int copy);
// The reverse. Nothing unless that is the name of a later copy.
std::optional<std::string> name_of_first_copy(const std::string& name);

struct FileNames {
  std::string usual;
  // For a file system that cannot take a name in one step. No other program would choose it.
  std::string tagged;
};

// A file that is being uploaded. Until `keep` it has no name, so nobody can collect it and no crash
// can leave it. If it needs one, that is in its Arrival. Destroying it deletes it. Everything
// throws DiskFull, or Error if the disk fails.
class IncomingFile {
 public:
  explicit IncomingFile(const Arrival& arrival);
  IncomingFile(const IncomingFile&) = delete;
  IncomingFile& operator=(const IncomingFile&) = delete;
  ~IncomingFile();

  void write(ByteSpan bytes);
  std::uint64_t size() const { return size_; }
  // Until `finish`.
  int descriptor() const { return file_.get(); }
  // It is whole.
  void finish();
  // Then it may give up its descriptor, to wait among many.
  void set_aside();
  // Then puts it on the disk, as the first copy whose name is free, and returns where it is.
  Path keep(const FileNames& names);

 private:
  void create_hidden();
  bool take_name(int folder, const char* name);

  const Arrival& arrival_;
  std::string hidden_;
  FileDescriptor file_;
  std::uint64_t size_ = 0;
};

}  // namespace lh::drop
