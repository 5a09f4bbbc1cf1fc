#pragma once

#include "base/scheduler.h"

namespace lh {

// For a Scheduler whose node can lend its state folder to another process. While the disk is held,
// work for the disk's thread waits, and nothing else may write.
class DiskHold {
 public:
  virtual ~DiskHold() = default;
  virtual bool is_disk_held() const = 0;
};

inline bool is_disk_held(const Scheduler& scheduler) {
  const auto* hold = dynamic_cast<const DiskHold*>(&scheduler);
  return hold != nullptr && hold->is_disk_held();
}

}  // namespace lh
