#include "session/pipe.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

namespace lh {
namespace {

// Otherwise the kernel takes megabytes for a stalled reader, which then looks like a fast one.
constexpr int kMostUnsent = 256 << 10;

class SocketPipe final : public Pipe {
 public:
  explicit SocketPipe(std::unique_ptr<Socket> socket) : socket_(std::move(socket)) {
    socket_->reset_on_close(true);
    // A Unix socket refuses this, and has a small buffer already.
    setsockopt(socket_->descriptor(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMostUnsent,
               sizeof kMostUnsent);
  }

  Transfer read(MutableBytes into) override { return socket_->read(into); }
  Transfer write(ByteSpan bytes) override { return socket_->write(bytes); }
  void when_readable(Task task) override { socket_->when_readable(std::move(task)); }
  void when_writable(Task task) override { socket_->when_writable(std::move(task)); }
  void shut_down_writing() override { socket_->shut_down_writing(); }
  void finish() override { socket_->reset_on_close(false); }

  void when_reset(Task task) override {
    socket_->when_broken([descriptor = socket_->descriptor(), task = std::move(task)] {
      // Not SO_ERROR, which clears the error, so that the next read would report a clean end.
      pollfd state{descriptor, 0, 0};
      if (poll(&state, 1, 0) == 1 && (state.revents & POLLERR) != 0) task();
    });
  }

 private:
  std::unique_ptr<Socket> socket_;
};

}  // namespace

std::unique_ptr<Pipe> pipe_of(std::unique_ptr<Socket> socket) {
  return std::make_unique<SocketPipe>(std::move(socket));
}

}  // namespace lh
