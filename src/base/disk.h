#pragma once

#include "base/files.h"
#include "base/scheduler.h"

// Writing without holding up the loop. One sync can take seconds, and streams must go on meanwhile.
// A node's writes reach the disk in the order in which it asked for them.
namespace lh {

// Gets nothing on success.
using DiskDone = std::function<void(const std::optional<std::string>& failure)>;

// Runs `work` on the disk's thread. A std::runtime_error that it throws becomes the failure.
void run_on_disk(Scheduler& scheduler, Task work, DiskDone done);

// A disk that has not finished a write in this time has hung.
inline constexpr Duration kDiskHungAfter = 30s;
inline constexpr std::string_view kDiskHung = "the disk has stopped answering";
// Passes the outcome on to `done`, or else kDiskHung after `limit`, and then never the outcome.
DiskDone within(Scheduler& scheduler, Duration limit, DiskDone done);

// A file that is replaced whole, again and again. A failed write may have left the old content or
// the new, so it is repeated until it works. It logs the first of a run of failures.
class SavedFile {
 public:
  // For a file that people may edit: gives the content that would be saved for what it now says.
  // A file that cannot be written, but says the same already, is then no failure.
  using Reread = Bytes (*)(const Path&);

  SavedFile(Scheduler& scheduler, Path path, Reread reread = nullptr);
  // Waits for the disk, if the last content is not on it yet.
  ~SavedFile();

  const Path& path() const;
  // Before the first save. Each try at writing then makes the file's folder, if it is missing.
  void make_folder_too();
  // `done` runs once this content or a later one is on the disk, or has failed to get there.
  // `check` runs before each try, off the loop, and throws if the file must be left alone.
  void save(Bytes content, DiskDone done = {}, IfUnsynced left = IfUnsynced::kNew, Task check = {});
  // Stops repeating a write that has failed. False, and nothing changes, if one is under way.
  [[nodiscard]] bool abandon();
  // Waits for the disk. False if it refuses, and then it is for the caller to try again.
  [[nodiscard]] bool save_now(Bytes content);
  // Of the last write to end.
  const std::optional<std::string>& failure() const { return failure_; }
  // Whether the file is known to hold what it was last given.
  bool settled() const { return writes_ == 0 && !failure_; }

 private:
  class Slot;
  void write(DiskDone done);
  void note(const std::optional<std::string>& failure);

  Scheduler& scheduler_;
  const std::shared_ptr<Slot> slot_;
  std::optional<std::string> failure_;
  std::size_t writes_ = 0;
  Timer retry_{scheduler_};
  Lifetime lifetime_;
};

}  // namespace lh
