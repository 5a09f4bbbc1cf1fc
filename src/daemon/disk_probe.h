#pragma once

#include <vector>

#include "base/disk.h"

namespace lh {

// Finds out whether the disk still takes writes: once a minute, and when somebody asks.
class DiskProbe {
 public:
  // `write` runs on the disk's thread, and throws if the disk refuses.
  DiskProbe(Scheduler& scheduler, Task write);

  // Runs `done` once `trouble` is up to date, or after a second if the disk is slower than that.
  void refresh(const Task& done);
  std::optional<std::string> trouble() const;

 private:
  void probe();
  void answer();

  Scheduler& scheduler_;
  const Task write_;
  std::optional<Time> began_;
  Time fresh_until_;
  std::optional<std::string> failure_;
  std::vector<Task> waiting_;
  Timer patience_{scheduler_};
  Timer next_{scheduler_};
  Lifetime lifetime_;
};

}  // namespace lh
