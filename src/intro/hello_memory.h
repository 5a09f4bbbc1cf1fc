#pragma once

#include <map>

#include "crypto/blinding.h"
#include "crypto/replay_memory.h"

namespace lh {

// The hellos that were accepted under one key. A hello names the period of the descriptor that led
// to it, and is forgotten with that period, which is refused from then on whatever the clock does.
class HelloMemory {
 public:
  explicit HelloMemory(std::size_t limit) : limit_(limit) {}

  void forget_before(Period oldest);
  // kFull also if the period is forgotten. A hello that names none is kept for good.
  [[nodiscard]] ReplayMemory::Finding remember(const Digest& fingerprint,
                                               std::optional<Period> period = std::nullopt);
  // The last third is for the time that it takes to publish another key.
  bool nearly_full() const { return 3 * size() >= 2 * limit_; }
  bool full() const { return size() >= limit_; }

 private:
  std::size_t size() const;

  std::size_t limit_;
  Period oldest_{};
  std::map<Period, ReplayMemory> periods_;
};

}  // namespace lh
