#pragma once

#include "base/disk.h"
#include "crypto/dh.h"
#include "crypto/replay_memory.h"

namespace lh {

// The keys under which origins send a hop's first message. A request that rides in that message is
// only as secret as the key, so each is replaced after a day. Origins know only the key that the
// roster lists, so the old one is erased an hour after the new one is listed, or after a week.
class HandshakeKeys {
 public:
  using IsListed = std::function<bool(const DhPublic&)>;

  HandshakeKeys(Scheduler& scheduler, Path file, IsListed is_listed);
  // One key for good, for a bridge. A first hop's request holds no secret.
  HandshakeKeys(Scheduler& scheduler, const DhKey& lasting);

  const DhPublic& current() const { return current_->public_key(); }
  const DhKey* find(std::uint32_t hint) const;
  // False if this ephemeral key was seen lately. The memory for this is fixed, at 683 KiB.
  [[nodiscard]] bool first_use(const DhPublic& ephemeral);

  Callback<> on_replaced;

 private:
  void restore();
  void age();
  void replace(bool overdue);
  void adopt(const DhKey& key, WallTime made);
  void save();

  Scheduler& scheduler_;
  SavedFile file_;
  IsListed is_listed_;
  std::optional<DhKey> current_;
  std::optional<DhKey> previous_;
  WallTime made_;
  // When it first saw the current key in the roster, if it has an old one to erase.
  std::optional<WallTime> listed_since_;
  bool replacing_ = false;
  Timer timer_{scheduler_};
  ReplayMemory seen_;
  ReplayMemory seen_before_;
};

}  // namespace lh
