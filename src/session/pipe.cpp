#include "session/pipe.h"

namespace lh {
namespace {

// Otherwise the kernel takes megabytes for a stalled reader, which then looks like a fast one.
constexpr std::size_t kMostUnsent = 256 << 10;

class SocketPipe final : public Pipe {
 public:
  explicit SocketPipe(std::unique_ptr<Socket> socket) : socket_(std::move(socket)) {
    socket_->reset_on_close(true);
    socket_->limit_unsent(kMostUnsent);
    socket_->limit_unread();
    socket_->reset_if_peer_vanishes();
  }

  Transfer read(MutableBytes into) override { return socket_->read(into); }
  Transfer write(ByteSpan bytes) override { return socket_->write(bytes); }
  void when_readable(Task task) override { socket_->when_readable(std::move(task)); }
  void when_writable(Task task) override { socket_->when_writable(std::move(task)); }
  void shut_down_writing() override { socket_->shut_down_writing(); }
  void finish() override { socket_->reset_on_close(false); }
  Delivery delivery() const override { return socket_->delivery(); }
  bool is_sending() const override { return socket_->is_sending(); }
  ReadState reading() override { return socket_->reading(); }
  void ask(std::uint64_t /*offset*/) override { socket_->follow_reader(); }
  Unread left_unread() override { return socket_->left_unread(); }

  void when_reset(Task task) override {
    socket_->when_broken([this, task = std::move(task)] {
      if (socket_->was_reset()) task();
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
