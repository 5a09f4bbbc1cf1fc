#include "sandbox/host_pipe.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "base/backoff.h"
#include "runtime/system_socket.h"

namespace lh {
namespace {

// Of what a program writes after its host has gone. More would mean that it may never read.
constexpr std::size_t kMostDiscarded = std::size_t{256} << 10;
constexpr Duration kFirstLook = 1ms;
constexpr Duration kSlowestLook = 250ms;

class HostPipe final : public Pipe {
 public:
  HostPipe(Scheduler& scheduler, std::unique_ptr<Socket> socket, Pipe& program)
      : scheduler_(scheduler),
        descriptor_(descriptor_of(*socket)),
        is_unix_(!socket->remote()),
        socket_(*socket),
        pipe_(pipe_of(std::move(socket))),
        program_(program),
        patience_(scheduler),
        soon_(scheduler),
        next_look_(scheduler) {
    program_.await_reading(true);
  }

  // A splice reads again only when it has written all of its last read.
  Transfer read(MutableBytes into) override {
    all_written_ = true;
    if (ending_) catch_up();
    if (handover_ == Delivery::kLost) return {Transfer::kFailed};
    if (handover_ == Delivery::kPending) return {Transfer::kWouldBlock};
    const Transfer got = ending_ ? peek(into) : read_but_last(into);
    all_written_ = got.status != Transfer::kDone;
    if (got.status < Transfer::kEnded) return got;
    // A write that met the reset has used it up, and the next read then looks like a clean end.
    const bool cut =
        got.status == Transfer::kFailed || (!held_end_ && (write_failed_ || hung_up()));
    if (cut && shut_) return {Transfer::kFailed};
    if (!cut && holds_end()) return {Transfer::kWouldBlock};
    reading_over_ = true;
    if (cut || gone_) host_gone();
    return cut ? Transfer{Transfer::kWouldBlock} : got;
  }
  Transfer write(ByteSpan bytes) override {
    // An answer may bring more. But steady writes must not keep putting the look off.
    if (next_look_.running() && next_look_.deadline() > scheduler_.now() + kFirstLook) look(0);
    if (!gone_) {
      const Transfer put = pipe_->write(bytes);
      if (put.status != Transfer::kFailed) return put;
      write_failed_ = true;
      host_gone();
    }
    discarded_ += bytes.size();
    return discarded_ > kMostDiscarded ? Transfer{Transfer::kFailed}
                                       : Transfer{Transfer::kDone, bytes.size()};
  }
  void when_readable(Task task) override {
    if (reading_over_) return;
    if (handover_ != Delivery::kPending && !patience_.running() && peeked_ == 0) {
      return pipe_->when_readable(std::move(task));
    }
    waiter_ = std::move(task);
  }
  void when_writable(Task task) override { pipe_->when_writable(std::move(task)); }
  void shut_down_writing() override {
    if (gone_) return;
    ending_ = true;
    if (all_written_) catch_up();
  }
  void when_reset(Task task) override {
    on_reset_ = std::move(task);
    socket_.when_broken([this] {
      if (socket_.was_reset() || hung_up()) shut_ ? pass_reset() : host_gone();
    });
  }
  void finish() override {
    finished_ = true;
    if (shut_) pipe_->finish();
  }
  Delivery delivery() const override {
    if (gone_) return Delivery::kLost;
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

  // Once both directions have ended, a program that drops its input can no longer say so. But one
  // that has not ended its own direction may be waiting for the host's end before it reads.
  bool holds_end() {
    if (std::exchange(held_end_, true) || ending_ || gone_ ||
        program_.delivery() != Delivery::kPending) {
      patience_.stop();
      return false;
    }
    patience_.start(kLastBytesPatience, [this] { wake(); });
    program_.when_settled(lifetime_.guard([this] { wake(); }));
    return true;
  }

  // It never calls back at once.
  void host_gone() {
    gone_ = true;
    ending_ = false;
    handover_ = Delivery::kDone;
    if (!reading_over_) return soon_.start(0s, [this] { wake(); });
    // What the program's socket has can still be read after a reset.
    program_.await_reading(false);
    program_.when_settled(lifetime_.guard([this] { pass_reset(); }));
  }

  void pass_reset() {
    if (const Task task = std::exchange(on_reset_, nullptr)) task();
  }

  void wake() {
    if (const Task waiter = std::exchange(waiter_, nullptr)) waiter();
  }

  void catch_up() {
    handover_ = program_.delivery();
    if (handover_ == Delivery::kPending) {
      program_.when_settled(lifetime_.guard([this] {
        if (!all_written_ || gone_) return;
        catch_up();
        wake();
      }));
    }
    if (handover_ != Delivery::kDone) return;
    drop_peeked();
    if (!std::exchange(shut_, true)) pipe_->shut_down_writing();
    if (finished_) pipe_->finish();
  }

  // The last byte stays in the socket until more comes, or the program has read everything.
  Transfer read_but_last(MutableBytes into) {
    pollfd state{descriptor_, POLLRDHUP, 0};
    int waiting = 0;
    if (peeked_ > 0 && !gone_ && poll(&state, 1, 0) >= 0 && (state.revents & ~POLLRDHUP) == 0 &&
        ioctl(descriptor_, FIONREAD, &waiting) == 0 && waiting == 1 &&
        program_.delivery() != Delivery::kDone) {
      if (!next_look_.running()) look(0);
      return {state.revents == 0 ? Transfer::kWouldBlock : Transfer::kEnded};
    }
    next_look_.stop();
    drop_peeked();
    const Transfer got = peek(into);
    if (got.size > 1) peeked_ -= pipe_->read(into.first(got.size - 1)).size;
    return got;
  }

  // With that byte left, the socket is always readable, so nothing tells of more.
  void look(std::int64_t looks) {
    next_look_.start(doubled(kFirstLook, looks, kSlowestLook), [this, looks] {
      if (!ending_ && program_.delivery() == Delivery::kDone) drop_peeked();
      if (!ending_ && peeked_ > 0) look(looks + 1);
      if (!patience_.running()) wake();
    });
  }

  void drop_peeked() {
    Bytes passed_on(std::exchange(peeked_, 0));
    if (!passed_on.empty()) pipe_->read(passed_on);
  }

  Transfer peek(MutableBytes into) {
    const ssize_t size = recv(descriptor_, into.data(), into.size(), MSG_DONTWAIT | MSG_PEEK);
    if (size < 0) return {errno == EAGAIN ? Transfer::kWouldBlock : Transfer::kFailed};
    peeked_ = static_cast<std::size_t>(size);
    return {size == 0 ? Transfer::kEnded : Transfer::kDone, peeked_};
  }

  Scheduler& scheduler_;
  const int descriptor_;
  const bool is_unix_;
  Socket& socket_;
  std::unique_ptr<Pipe> pipe_;
  Pipe& program_;
  bool all_written_ = true;
  bool held_end_ = false;
  bool reading_over_ = false;
  bool gone_ = false;
  bool write_failed_ = false;
  std::size_t discarded_ = 0;
  Task on_reset_;
  Timer patience_;
  Timer soon_;
  Timer next_look_;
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

std::unique_ptr<Pipe> host_pipe(Scheduler& scheduler, std::unique_ptr<Socket> socket,
                                Pipe& program) {
  return std::make_unique<HostPipe>(scheduler, std::move(socket), program);
}

}  // namespace lh
