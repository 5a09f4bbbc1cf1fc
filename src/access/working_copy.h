#pragma once

#include <map>
#include <mutex>

#include "base/files.h"

namespace lh {

// A copy of a folder, for a program that cannot be trusted to write its only one safely. What the
// program stores there is saved back, each file all or nothing. An original may be a key, so none
// is emptied, and one whose copy the program removes goes to ORIGINALS-removed. Any thread may use
// it, and everything throws Error.
class WorkingCopy {
 public:
  WorkingCopy(Path originals, Path copy)
      : originals_(std::move(originals)), copy_(std::move(copy)) {}

  // Drops what was not saved.
  void renew();
  // For when the program is known not to be in the middle of a write.
  void save();
  // Saves the files that are as they were at the last call. Nothing between `renew` and `save`.
  void save_settled();

 private:
  // The size and date of each file, by its path in the folder.
  using Stamps = std::map<Path, std::pair<std::uintmax_t, std::filesystem::file_time_type>>;

  static Stamps stamps_in(const Path& folder);
  void save_changed(const Stamps& files);
  void set_aside_all_but(const Stamps& present);

  const Path originals_;
  const Path copy_;
  std::mutex mutex_;
  Stamps saved_;
  // The originals as they were when last copied, either way.
  Stamps copied_;
  std::optional<Stamps> seen_;
};

}  // namespace lh
