#pragma once

#include <liburing.h>

#include "link/socket.h"

namespace lh {

// One loop's io_uring. Links send and receive through it, so that a turn is one system call. All
// other descriptors stay with epoll, whose own descriptor the ring watches.
class Uring {
 public:
  using Done = std::function<void(const io_uring_cqe&)>;
  static constexpr std::size_t kBufferSize = 128 << 10;

  explicit Uring(int epoll);
  ~Uring();

  io_uring_sqe* next();
  // `done` runs for each completion of `entry`, which has been prepared.
  static void expect(io_uring_sqe* entry, Done done);
  void submit() { io_uring_submit(&ring_); }
  ByteSpan received(const io_uring_cqe& completion);
  // Submits, waits and runs the completions. Says whether epoll has events.
  bool wait(int milliseconds, const Task& woken);

 private:
  static constexpr unsigned kBuffers = 16;
  void offer(unsigned buffer);

  io_uring ring_{};
  int epoll_;
  bool polling_ = false;
  io_uring_buf_ring* offers_;
  std::unique_ptr<std::uint8_t[]> buffers_;
};

// The reads and writes of one link.
struct RingIo : std::enable_shared_from_this<RingIo> {
  RingIo(Uring& uring, int socket) : ring(uring), descriptor(socket) {}
  void receive();
  Transfer read(MutableBytes into);
  Transfer write(ByteSpan bytes);
  void close();

  Uring& ring;
  int descriptor;
  bool ended = false;
  ByteSpan arrived;
  Bytes sending;
  Task readable;
  Task writable;
};

}  // namespace lh
