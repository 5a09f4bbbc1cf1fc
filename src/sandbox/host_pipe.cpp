#include "sandbox/host_pipe.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "base/backoff.h"
#include "base/polling.h"
#include "linux/local_readers.h"
#include "linux/system_socket.h"
#include "session/stream_states.h"

namespace lh {
namespace {

class HostPipe final : public Pipe {
 public:
  HostPipe(Scheduler& scheduler, std::unique_ptr<Socket> socket)
      : scheduler_(scheduler),
        descriptor_(descriptor_of(*socket)),
        is_unix_(own_end_of(*socket).port == 0),
        socket_(*socket),
        pipe_(pipe_of(std::move(socket))),
        next_poll_(scheduler) {}
  // Closing with the byte unread would turn a doubt into a loss.
  ~HostPipe() override {
    if (is_in_doubt()) abort_unseen(socket_);
  }

  Transfer read(MutableBytes into) override {
    const int events = poll_now();
    if (has_more()) {
      drop_kept();
      const ssize_t got = recv(descriptor_, into.data(), into.size(), MSG_DONTWAIT | MSG_PEEK);
      if (got <= 0) return {Transfer::kFailed};
      const auto size = static_cast<std::size_t>(got);
      if (size > 1) pipe_->read(into.first(size - 1));
      kept_ = 1;
      taken_ += size;
      polls_ = 0;
      return {Transfer::kDone, size};
    }
    asked_ = taken_;
    if (events == 0) return {Transfer::kWouldBlock};
    return {was_cut(socket_) || hung_up() ? Transfer::kFailed : Transfer::kEnded};
  }
  Transfer write(ByteSpan bytes) override {
    // An answer may bring more. But steady writes must not keep putting the poll off.
    if (next_poll_.running() && polls_ > 1) poll_for_more(0);
    return pipe_->write(bytes);
  }
  void when_readable(Task task) override {
    if (kept_ == 0 || asked_ < taken_) return pipe_->when_readable(std::move(task));
    reader_ = std::move(task);
    poll_for_more(polls_);
  }
  void when_writable(Task task) override { pipe_->when_writable(std::move(task)); }
  void shut_down_writing() override {
    sending_.hold_end(Time::max());
    pass_end();
  }
  void when_reset(Task task) override {
    socket_.when_broken([this, task = std::move(task)] {
      if (socket_.was_reset() || hung_up()) task();
    });
  }
  void finish() override { pipe_->finish(); }
  Delivery delivery() const override {
    const Delivery delivery = hung_up() ? Delivery::kLost : pipe_->delivery();
    if (delivery != Delivery::kDone || confirmed_.lost) return delivery;
    // A doubt is passed on by staying out of the host's sight for longer than it waits.
    const bool hiding = is_in_doubt() && sending_.has_ended() &&
                        scheduler_.now() < ended_at_ + 3 * kLongestOutOfSight;
    return hiding || sending_.is<sending::Holding>() ? Delivery::kPending : delivery;
  }

  bool passes_on() const override { return true; }
  std::uint64_t question() const override { return asked_; }
  bool wants_receipt() const override { return true; }
  void take_receipt(const Confirmed& confirmed) override {
    confirmed_ = confirmed;
    if (confirmed_.up_to(taken_) == ReadState::kRead) {
      drop_kept();
      next_poll_.stop();
      if (reader_) pipe_->when_readable(std::exchange(reader_, nullptr));
    }
    pass_end();
  }

 private:
  int poll_now() const {
    pollfd state{descriptor_, POLLRDHUP, 0};
    poll(&state, 1, 0);
    return state.revents;
  }
  // A Unix socket has no reset. But a host closes one whose other direction is still open only for
  // a broken stream, and otherwise shuts its own direction alone.
  bool hung_up() const { return is_unix_ && !sending_.has_ended() && (poll_now() & POLLHUP) != 0; }
  bool has_more() const {
    int waiting = 0;
    return ioctl(descriptor_, FIONREAD, &waiting) == 0 && waiting > kept_;
  }
  bool is_in_doubt() const { return confirmed_.up_to(taken_) == ReadState::kUnseen && !has_more(); }

  void drop_kept() {
    ByteArray<1> byte{};
    if (std::exchange(kept_, 0) > 0) pipe_->read(byte);
  }
  void pass_end() {
    if (!sending_.is<sending::Holding>() || confirmed_.up_to(taken_) > ReadState::kUnseen) return;
    if (has_more()) return;
    sending_.end();
    ended_at_ = scheduler_.now();
    pipe_->shut_down_writing();
  }
  // With a byte left, the socket is always readable, so nothing tells of more.
  void poll_for_more(std::int64_t polls) {
    polls_ = polls + 1;
    next_poll_.start(doubled(kFirstPoll, polls, kSlowestPoll),
                     [this] { std::exchange(reader_, nullptr)(); });
  }

  Scheduler& scheduler_;
  const int descriptor_;
  const bool is_unix_;
  Socket& socket_;
  std::unique_ptr<Pipe> pipe_;
  Sending sending_;
  Time ended_at_;
  // Of what has been taken, this much is still in the socket.
  int kept_ = 0;
  std::uint64_t taken_ = 0;
  std::uint64_t asked_ = 0;
  Confirmed confirmed_;
  Task reader_;
  Timer next_poll_;
  std::int64_t polls_ = 0;
};

}  // namespace

std::unique_ptr<Pipe> host_pipe(Scheduler& scheduler, std::unique_ptr<Socket> socket) {
  return std::make_unique<HostPipe>(scheduler, std::move(socket));
}

}  // namespace lh
