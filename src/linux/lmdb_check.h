#pragma once

#include <sys/types.h>

#include "base/files.h"
#include "base/time.h"

namespace lh {

// LMDB trusts its file, and damage can make it spin or spoil its memory. So another process reads
// it first. That process ends with this object.
class LmdbCheck {
 public:
  // The last two are worth another try.
  enum class Finding : std::uint8_t { kWhole, kDamaged, kCrashed, kNone };

  LmdbCheck(const Path& file, std::size_t most_bytes);
  LmdbCheck(const LmdbCheck&) = delete;
  LmdbCheck& operator=(const LmdbCheck&) = delete;
  ~LmdbCheck();

  // Nothing while the process runs. A finding is given once.
  std::optional<Finding> poll();
  // Blocks for as long as the process makes progress. Nothing if it stands still, as on a hung
  // disk.
  std::optional<Finding> wait();

 private:
  // Of processor time. Only damage takes that long.
  const std::chrono::seconds allowance_;
  pid_t child_;
};

}  // namespace lh
