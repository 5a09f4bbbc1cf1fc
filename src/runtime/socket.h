#pragma once

#include <memory>
#include <system_error>
#include <variant>

#include "base/callback.h"
#include "base/confirmed.h"
#include "base/endpoint.h"
#include "base/files.h"
#include "base/time.h"

namespace lh {

class Loop;

// TCP, or a Unix socket.
using SocketAddress = std::variant<Endpoint, Path>;

// A user of this machine.
using UserId = std::uint32_t;
// Somebody on another machine, or in another network namespace.
inline constexpr UserId kUnknownUser = ~UserId{};
// Somebody on this machine whom the kernel does not name, since they have closed their socket.
inline constexpr UserId kGoneUser = kUnknownUser - 1;

// This process's.
UserId own_user();
// Nothing stands for this process's own user.
bool is_owner_or_root(std::optional<UserId> user);

struct Transfer {
  enum Status { kDone, kWouldBlock, kEnded, kFailed };
  Status status = kFailed;
  // With kDone, at least 1.
  std::size_t size = 0;
};

// Whether the system at the other end has all that was written, and the end if that was given.
enum class Delivery { kPending, kDone, kLost };

// All that can be said of a reader that cannot be seen.
inline ReadState unseen_reading(Delivery delivery) {
  if (delivery == Delivery::kPending) return ReadState::kPending;
  return delivery == Delivery::kDone ? ReadState::kUnseen : ReadState::kLost;
}

// How far a reader is behind. For a Unix socket it includes the kernel's overhead.
struct Unread {
  std::size_t bytes = 0;
  // If not, what has reached the reader's system is left out.
  bool seen = false;
};

// A connected stream that never blocks. It holds no buffer, so an idle one costs next to nothing.
class Socket {
 public:
  using Connected = std::function<void(std::error_code)>;
  // As TCP sees it. All zeros for any other socket.
  struct Progress {
    Duration round_trip{};
    bool unacknowledged = false;
    Duration since_acknowledgement{};
  };

  // Nothing else may be called before `done` reports success.
  static std::unique_ptr<Socket> connect(Loop& loop, const SocketAddress& address, Connected done,
                                         const std::optional<Endpoint>& source = std::nullopt);
  Socket() = default;
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;
  virtual ~Socket() = default;

  virtual Transfer read(MutableBytes into) = 0;
  virtual Transfer write(ByteSpan bytes) = 0;

  // Each runs its task once. A second call before then replaces the task.
  virtual void when_readable(Task task) = 0;
  virtual void when_writable(Task task) = 0;
  // After a reset, or when both directions are shut, even with data unread.
  virtual void when_broken(Task task) = 0;
  // Tells those two apart.
  virtual bool was_reset() const = 0;

  // A write gives bytes only to this machine's kernel. Report no success before kDone, and do not
  // close before it: the kernel soon gives up on a closed socket whose reader has paused.
  virtual Delivery delivery() const = 0;
  // Whether a reset would now discard bytes that were written.
  virtual bool is_sending() const { return delivery() == Delivery::kPending; }
  // Whether the program at the other end has read all that was written. That can be seen only on
  // this machine, and only after `follow_reader`, which must come before the end.
  virtual ReadState reading() { return unseen_reading(delivery()); }
  virtual void follow_reader() {}
  virtual Unread left_unread() { return {}; }

  // Ends this direction cleanly.
  virtual void shut_down_writing() = 0;
  // While on, closing the socket resets it, and so does the death of the process.
  virtual void reset_on_close(bool on) = 0;

  // These are for TCP, and do nothing to a Unix socket.
  // It takes no more while that many bytes have not yet left.
  virtual void limit_unsent(std::size_t bytes) = 0;
  // For a program that may give up unless it sees progress. Linux wakes a blocked writer only when
  // a third of its buffer has gone, and lets that grow to megabytes on a short, fast path. This
  // keeps it small for a peer in a container or on the same network. On loopback it is too late:
  // see Listener::limit_unread and Dialling::Close.
  virtual void limit_unread() {}
  // Chooses a congestion control that stays quick when packets are lost, if there is one.
  virtual void tolerate_loss() {}
  // After that, and not on loopback: TCP holds each acknowledgement for 40 ms, so that data can
  // carry it. Linux gives this up as soon as one has waited in vain.
  virtual void delay_acknowledgements() {}
  // Likewise: TCP repeats a packet that is this much later than its usual round trip, and not 200
  // ms.
  virtual void repeat_after(Duration /*slack*/) {}
  // Checks that the peer is still there, after that long a silence, and then as often or more.
  static constexpr std::chrono::seconds kLongestProbeGap{75};
  virtual void keep_alive(std::chrono::seconds idle) = 0;
  // Resets it within two minutes if the peer's machine stops answering, whether or not bytes are
  // owed. A reader that has only paused is left alone.
  virtual void reset_if_peer_vanishes() {}
  virtual Progress progress() const = 0;
  // Never log or store it.
  virtual std::optional<Endpoint> remote() const = 0;
  // Who holds the other end. Nothing on a machine that has no users.
  virtual std::optional<UserId> user() const { return std::nullopt; }
};

// A connection that Loop::dial has begun. That is the dear part of connecting.
class Dialling {
 public:
  // One that closes with a reset carries a stream, and is as if Listener::limit_unread applied.
  enum class Close { kCleanly, kWithReset };

  Dialling() = default;
  Dialling(const Dialling&) = delete;
  Dialling& operator=(const Dialling&) = delete;
  virtual ~Dialling() = default;

  // Once, on the loop. It goes on as Socket::connect.
  virtual std::unique_ptr<Socket> finish(Socket::Connected done) = 0;
};

// Accepts connections. When descriptors run out it pauses, and goes on when some are free.
class Listener {
 public:
  using Accepted = std::function<void(std::unique_ptr<Socket>)>;
  // What each kind of Loop provides.
  class Port {
   public:
    virtual ~Port() = default;
    virtual Endpoint endpoint() const = 0;
    virtual void limit_unread() {}
  };

  // Throws Error. A Unix socket replaces only a socket that nobody holds, is open to its owner
  // alone, and is removed afterwards.
  Listener(Loop& loop, const SocketAddress& address, Accepted accepted);

  // For TCP: the address bound, with the port that was chosen for 0.
  Endpoint endpoint() const { return port_->endpoint(); }
  // As Socket::limit_unread, for later callers of a loopback port.
  void limit_unread() { port_->limit_unread(); }

 private:
  std::unique_ptr<Port> port_;
};

}  // namespace lh
