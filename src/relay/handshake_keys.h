#pragma once

#include "base/disk.h"
#include "crypto/dh.h"
#include "crypto/replay_memory.h"

namespace lh {

// The keys under which origins send a hop's first message. A request that rides in that message is
// only as secret as the key, so each is replaced after a day and erased an hour later.
class HandshakeKeys {
 public:
  HandshakeKeys(Scheduler& scheduler, Path file);
  // One key for good, for a bridge. A first hop's request holds no secret.
  HandshakeKeys(Scheduler& scheduler, const DhKey& lasting);

  const DhPublic& current() const { return current_->public_key(); }
  const DhKey* find(std::uint32_t hint) const;
  // False if this ephemeral key was seen lately. The memory for this is fixed, at 683 KiB.
  [[nodiscard]] bool first_use(const DhPublic& ephemeral);

  Callback<> on_replaced;

 private:
  void age();
  void save();

  Scheduler& scheduler_;
  SavedFile file_;
  std::optional<DhKey> current_;
  std::optional<DhKey> previous_;
  WallTime made_;
  Timer timer_{scheduler_};
  ReplayMemory seen_;
  ReplayMemory seen_before_;
};

}  // namespace lh
