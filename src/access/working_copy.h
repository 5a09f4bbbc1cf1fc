#pragma once

#include <map>
#include <mutex>

#include "base/files.h"
#include "crypto/hash.h"

namespace lh {

// A copy of a folder, for a program that cannot be trusted to write its only one safely. What the
// program stores there is saved back, each file all or nothing. An original may be a key, so none
// is emptied, and one whose copy the program removes goes to ORIGINALS-removed. Any thread may use
// it, and everything throws Error.
class WorkingCopy {
 public:
  WorkingCopy(Path originals, Path copy)
      : originals_(std::move(originals)), copy_(std::move(copy)) {}

  // Keeps what a crash left unsaved, unless its original has changed since. That may be half
  // written, so it is on trial until `save`, and a second renewal before then drops it.
  void renew();
  bool is_on_trial();
  // Since the last renewal.
  bool has_saved();
  // For when the program is known not to be in the middle of a write.
  void save();
  // Saves the files that are as they were at the last call. Nothing between `renew` and `save`.
  void save_settled();

 private:
  // The size and date of each file, by its path in the folder.
  using Stamps = std::map<Path, std::pair<std::uintmax_t, std::filesystem::file_time_type>>;

  using Digests = std::map<Path, Digest>;

  static Stamps stamps_in(const Path& folder);
  std::map<Path, std::optional<Bytes>> left_unsaved() const;
  void record() const;
  void save_back(const Stamps& settled, const Stamps& present);

  const Path originals_;
  const Path copy_;
  std::mutex mutex_;
  Stamps saved_;
  // The originals as they were when last copied, either way.
  Digests copied_;
  bool on_trial_ = false;
  std::optional<Stamps> seen_;
};

}  // namespace lh
