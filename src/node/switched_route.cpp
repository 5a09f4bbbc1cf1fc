#include "node/switched_route.h"

#include "system/sockets.h"

namespace lh {

// Neither call may run a callback, since that could destroy other members.
class SwitchedRoute::Member {
 public:
  explicit Member(SwitchedRoute& route)
      : route_(route), place_(route.members_.insert(route.members_.end(), this)) {}
  Member(const Member&) = delete;
  Member& operator=(const Member&) = delete;
  virtual ~Member() { route_.members_.erase(place_); }

  virtual void switch_off() = 0;
  virtual void switch_on() = 0;

 protected:
  SwitchedRoute& route_;

 private:
  std::list<Member*>::iterator place_;
};

class SwitchedRoute::Connection final : public Socket, private Member {
 public:
  Connection(SwitchedRoute& route, std::unique_ptr<Socket> socket)
      : Member(route), socket_(std::move(socket)) {}

  Transfer read(MutableBytes into) override { return socket_ ? socket_->read(into) : after_cut(); }
  Transfer write(ByteSpan bytes) override { return socket_ ? socket_->write(bytes) : after_cut(); }
  void when_readable(Task task) override {
    await(&Socket::when_readable, readable_, std::move(task));
  }
  void when_writable(Task task) override {
    await(&Socket::when_writable, writable_, std::move(task));
  }
  void when_broken(Task task) override { await(&Socket::when_broken, broken_, std::move(task)); }
  bool was_reset() const override { return !socket_ || socket_->was_reset(); }
  Delivery delivery() const override { return socket_ ? socket_->delivery() : Delivery::kLost; }
  void shut_down_writing() override {
    if (socket_) socket_->shut_down_writing();
  }
  void reset_on_close(bool on) override {
    if (socket_) socket_->reset_on_close(on);
  }
  void delay_acknowledgements() override {
    if (socket_) socket_->delay_acknowledgements();
  }
  void tolerate_loss() override {
    if (socket_) socket_->tolerate_loss();
  }
  void limit_unsent(std::size_t bytes) override {
    if (socket_) socket_->limit_unsent(bytes);
  }
  void keep_alive(std::chrono::seconds idle) override {
    if (socket_) socket_->keep_alive(idle);
  }
  Progress progress() const override { return socket_ ? socket_->progress() : Progress(); }
  std::optional<Endpoint> remote() const override {
    return socket_ ? socket_->remote() : std::nullopt;
  }

 private:
  void switch_off() override {
    if (!socket_) return;
    // After a close the kernel would go on sending what is unacknowledged, and a
    // child that the application has forked would keep it open.
    abort_unseen(*socket_);
    socket_.reset();
  }
  void switch_on() override {
    for (Task* waiting : {&readable_, &writable_, &broken_}) run_soon(*waiting);
  }

  Transfer after_cut() const { return {route_.on_ ? Transfer::kFailed : Transfer::kWouldBlock}; }

  static Task runner(Task& waiting) {
    return [&waiting] {
      if (const Task task = std::exchange(waiting, nullptr)) task();
    };
  }
  void run_soon(Task& waiting) { route_.scheduler_.defer(lifetime_.guard(runner(waiting))); }

  void await(void (Socket::*when)(Task), Task& waiting, Task task) {
    waiting = std::move(task);
    if (socket_) return std::invoke(when, socket_, runner(waiting));
    if (route_.on_) run_soon(waiting);
  }

  Task readable_;
  Task writable_;
  Task broken_;
  // Null once it has been cut.
  std::unique_ptr<Socket> socket_;
  Lifetime lifetime_;
};

class SwitchedRoute::Attempt final : private Member {
 public:
  Attempt(SwitchedRoute& route, const NodeId& id, const Endpoint& address, Opened opened)
      : Member(route), id_(id), address_(address), opened_(std::move(opened)) {
    if (route.on_) Attempt::switch_on();
  }

 private:
  void switch_off() override { opening_.reset(); }
  void switch_on() override {
    if (!opened_) return;
    opening_ = route_.inner_.open(id_, address_, [this](std::unique_ptr<Socket> socket) {
      if (socket) socket = std::make_unique<Connection>(route_, std::move(socket));
      std::exchange(opened_, nullptr)(std::move(socket));
    });
  }

  NodeId id_;
  Endpoint address_;
  // Null once it has been called.
  Opened opened_;
  Opening opening_;
};

Route::Opening SwitchedRoute::open(const NodeId& id, const Endpoint& address, Opened opened) {
  on_dial(address);
  return std::make_shared<Attempt>(*this, id, address, std::move(opened));
}

void SwitchedRoute::switch_off() {
  if (!std::exchange(on_, false)) return;
  for (Member* member : members_) member->switch_off();
}

void SwitchedRoute::switch_on() {
  if (std::exchange(on_, true)) return;
  for (Member* member : members_) member->switch_on();
}

}  // namespace lh
