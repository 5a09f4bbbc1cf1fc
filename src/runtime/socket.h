#pragma once

#include <memory>
#include <system_error>
#include <variant>

#include "base/endpoint.h"
#include "base/files.h"
#include "runtime/loop.h"

namespace lh {

// TCP, or a Unix socket.
using SocketAddress = std::variant<Endpoint, Path>;

struct Transfer {
  enum Status { kDone, kWouldBlock, kEnded, kFailed };
  Status status = kFailed;
  // With kDone, at least 1.
  std::size_t size = 0;
};

// A connection that has been begun. That is the dear part of connecting, and any thread may do it.
class Dialling {
 public:
  enum class Close { kCleanly, kWithReset };

  // `source` is the address to dial from.
  Dialling(const SocketAddress& address, Close close,
           const std::optional<Endpoint>& source = std::nullopt);
  Dialling(Dialling&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)), outcome_(other.outcome_) {}
  ~Dialling();

  int descriptor() const { return descriptor_; }

 private:
  friend class Socket;
  int descriptor_ = -1;
  // Empty while the kernel is still at it.
  std::optional<std::error_code> outcome_;
};

// A connected stream that never blocks. It holds no buffer, so an idle one costs next to nothing.
class Socket {
 public:
  using Connected = std::function<void(std::error_code)>;

  // Nothing else may be called before `done` reports success.
  static std::unique_ptr<Socket> connect(Loop& loop, Dialling dialling, Connected done);
  static std::unique_ptr<Socket> connect(Loop& loop, const SocketAddress& address, Connected done,
                                         const std::optional<Endpoint>& source = std::nullopt) {
    return connect(loop, Dialling(address, Dialling::Close::kCleanly, source), std::move(done));
  }
  // Takes over a connected socket.
  static std::unique_ptr<Socket> adopt(Loop& loop, int descriptor);

  Transfer read(MutableBytes into);
  Transfer write(ByteSpan bytes);

  // Each runs its task once. A second call before then replaces the task.
  void when_readable(Task task);
  void when_writable(Task task);
  // After a reset, or when both directions are shut, even with data unread.
  void when_broken(Task task);

  // Ends this direction cleanly.
  void shut_down_writing();
  // While on, closing the socket resets it, and so does the death of the process.
  void reset_on_close(bool on);
  int descriptor() const { return watch_.descriptor(); }
  // For a TCP socket. Never log or store it.
  std::optional<Endpoint> remote() const;

 private:
  Socket(Loop& loop, int descriptor) : watch_(loop, descriptor) {}
  Watch watch_;
};

// Whether that is one of this machine's addresses.
bool can_dial_from(const Endpoint& source);

// Accepts connections. When descriptors run out it pauses, and goes on when some are free.
class Listener {
 public:
  using Accepted = std::function<void(std::unique_ptr<Socket>)>;

  // Throws Error. A Unix socket replaces any file at its path, is open to its owner alone, and is
  // removed afterwards.
  Listener(Loop& loop, const SocketAddress& address, Accepted accepted);
  // Takes over a TCP socket that is listening already.
  Listener(Loop& loop, std::unique_ptr<Socket> listening, Accepted accepted);
  ~Listener();

  // For TCP: the address bound, with the port that was chosen for 0.
  Endpoint endpoint() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace lh
