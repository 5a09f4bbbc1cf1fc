#pragma once

#include <map>

#include "base/file_descriptor.h"
#include "linux/close_notices.h"

namespace lh {

// How long a reader that has ended both ways gets to close, before its reading is called unseen.
inline constexpr Duration kLongestOutOfSight = 5s;

// Tells whether the programs in one network namespace have read what they were sent over TCP.
class LocalReaders {
 public:
  // Follows one reader. Once it has reset, or ended both ways, the kernel no longer lists its
  // socket, and only the notice of its close tells what it left unread.
  class Follower {
   public:
    struct Sight {
      enum State {
        // It has never been seen: it is elsewhere, or the kernel could not be asked.
        kUnknown,
        kListed,
        kOutOfSight,
        kClosed,
        // Its close wiped the counts, as SO_LINGER 0 does.
        kWiped,
        kNeverAccepted,
      };
      State state = kUnknown;
      // With kListed or kClosed. Our end counts as a byte.
      std::size_t unread = 0;
    };

    Follower(LocalReaders& readers, const Endpoint& reader, const Endpoint& writer);
    Follower(const Follower&) = delete;
    Follower& operator=(const Follower&) = delete;
    ~Follower();

    Sight look();

   private:
    friend class LocalReaders;
    void take_notice(const ClosedSocket& closed);

    LocalReaders& readers_;
    const Endpoint reader_;
    const Endpoint writer_;
    std::uint64_t cookie_ = 0;
    bool seen_accepted_ = false;
    Sight sight_;
  };

  // `open` makes a NETLINK_SOCK_DIAG socket there.
  LocalReaders(SystemLoop& loop, std::function<int()> open)
      : loop_(loop), open_(std::move(open)), idle_(loop) {}

 private:
  void listen(std::uint16_t port);
  void rest_if_idle();

  SystemLoop& loop_;
  std::function<int()> open_;
  // Only while there have lately been followers, since notices make every close dearer.
  FileDescriptor diagnostics_;
  std::unique_ptr<CloseNotices> notices_;
  Timer idle_;
  std::set<std::uint16_t> ports_;
  // By their readers' cookies.
  std::map<std::uint64_t, Follower*> followers_;
};

}  // namespace lh
