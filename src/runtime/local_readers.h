#pragma once

#include <map>

#include "runtime/close_notices.h"

namespace lh {

// Tells whether the programs in one network namespace have read what they were sent over TCP.
class LocalReaders {
 public:
  // Follows a reader that is sent the end before it has read everything. If it then ends its own
  // direction, its socket is out of sight, and no reset tells of bytes that it drops. Only the
  // notice of its close does.
  class Follower {
   public:
    Follower(LocalReaders& readers, const Endpoint& reader, const Endpoint& writer);
    Follower(const Follower&) = delete;
    Follower& operator=(const Follower&) = delete;
    ~Follower();

    // For when every byte has been acknowledged. It is kLost too if that cannot be learnt.
    Delivery delivery();

   private:
    friend class LocalReaders;
    void leave();

    LocalReaders& readers_;
    const Endpoint reader_;
    const Endpoint writer_;
    std::uint64_t cookie_ = 0;
    Delivery delivery_ = Delivery::kPending;
    // Since the reader was last seen.
    bool may_miss_notice_ = false;
  };

  // `open` makes a NETLINK_SOCK_DIAG socket there. `diagnostics` is one that outlives this, and is
  // not needed for our own namespace.
  LocalReaders(SystemLoop& loop, std::function<int()> open, std::optional<int> diagnostics = {})
      : loop_(loop), open_(std::move(open)), diagnostics_(diagnostics) {}

  // Zero if the reader is elsewhere.
  std::size_t unread(const Endpoint& reader, const Endpoint& writer) const;

 private:
  void listen(std::uint16_t port);

  SystemLoop& loop_;
  std::function<int()> open_;
  std::optional<int> diagnostics_;
  // Only while there are followers, since it makes every close in the namespace dearer.
  std::unique_ptr<CloseNotices> notices_;
  std::set<std::uint16_t> ports_;
  // By their readers' cookies.
  std::map<std::uint64_t, Follower*> followers_;
};

}  // namespace lh
