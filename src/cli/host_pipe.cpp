#include "cli/host_pipe.h"

#include <poll.h>
#include <sys/socket.h>

#include "runtime/system_socket.h"

namespace lh {
namespace {

class HostPipe final : public Pipe {
 public:
  HostPipe(std::unique_ptr<Socket> socket, Pipe& program)
      : descriptor_(descriptor_of(*socket)),
        is_unix_(!socket->remote()),
        socket_(*socket),
        pipe_(pipe_of(std::move(socket))),
        program_(program) {}

  // A splice reads again only when it has written all of its last read.
  Transfer read(MutableBytes into) override {
    all_written_ = true;
    if (ending_) catch_up();
    if (handover_ == Delivery::kLost) return {Transfer::kFailed};
    if (handover_ == Delivery::kPending) return {Transfer::kWouldBlock};
    const Transfer got = ending_ ? peek(into) : pipe_->read(into);
    all_written_ = got.status != Transfer::kDone;
    return got.status == Transfer::kEnded && hung_up() ? Transfer{Transfer::kFailed} : got;
  }
  Transfer write(ByteSpan bytes) override { return pipe_->write(bytes); }
  void when_readable(Task task) override {
    if (handover_ != Delivery::kPending) return pipe_->when_readable(std::move(task));
    waiter_ = std::move(task);
  }
  void when_writable(Task task) override { pipe_->when_writable(std::move(task)); }
  void shut_down_writing() override {
    ending_ = true;
    if (all_written_) catch_up();
  }
  void when_reset(Task task) override {
    socket_.when_broken([this, task = std::move(task)] {
      if (socket_.was_reset() || hung_up()) task();
    });
  }
  void finish() override {
    finished_ = true;
    if (shut_) pipe_->finish();
  }
  Delivery delivery() const override {
    if (!ending_ || shut_) return pipe_->delivery();
    return handover_ == Delivery::kLost ? Delivery::kLost : Delivery::kPending;
  }
  void when_settled(Task task) override {
    if (handover_ != Delivery::kPending) return pipe_->when_settled(std::move(task));
    waiter_ = std::move(task);
  }

 private:
  // A Unix socket has no reset. But a host closes one whose other direction is still open only for
  // a broken stream, and otherwise shuts its own direction alone.
  bool hung_up() const {
    pollfd state{descriptor_, 0, 0};
    return is_unix_ && !shut_ && poll(&state, 1, 0) == 1;
  }

  void catch_up() {
    handover_ = program_.delivery();
    if (handover_ == Delivery::kPending) {
      program_.when_settled(lifetime_.guard([this] {
        if (!all_written_) return;
        catch_up();
        if (const Task waiter = std::exchange(waiter_, nullptr)) waiter();
      }));
    }
    if (handover_ != Delivery::kDone) return;
    Bytes passed_on(std::exchange(peeked_, 0));
    if (!passed_on.empty()) pipe_->read(passed_on);
    if (!std::exchange(shut_, true)) pipe_->shut_down_writing();
    if (finished_) pipe_->finish();
  }

  Transfer peek(MutableBytes into) {
    const ssize_t size = recv(descriptor_, into.data(), into.size(), MSG_DONTWAIT | MSG_PEEK);
    if (size < 0) return {errno == EAGAIN ? Transfer::kWouldBlock : Transfer::kFailed};
    peeked_ = static_cast<std::size_t>(size);
    return {size == 0 ? Transfer::kEnded : Transfer::kDone, peeked_};
  }

  const int descriptor_;
  const bool is_unix_;
  Socket& socket_;
  std::unique_ptr<Pipe> pipe_;
  Pipe& program_;
  bool all_written_ = true;
  // The program has ended its direction, and whether the host has been told.
  bool ending_ = false;
  bool shut_ = false;
  bool finished_ = false;
  std::size_t peeked_ = 0;
  // Of what the program was given, as last seen after its end.
  Delivery handover_ = Delivery::kDone;
  Task waiter_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Pipe> host_pipe(std::unique_ptr<Socket> socket, Pipe& program) {
  return std::make_unique<HostPipe>(std::move(socket), program);
}

}  // namespace lh
