#pragma once

#include "runtime/loop.h"

namespace lh {

// How long an end or a reset waits for the bytes before it, where their reader may never read.
inline constexpr Duration kLastBytesPatience = 2s;

// An application's end of a stream: a socket, a filter in front of one, or a test's model.
// Destroying it resets it, unless `finish` came first.
class Pipe {
 public:
  Pipe() = default;
  Pipe(const Pipe&) = delete;
  Pipe& operator=(const Pipe&) = delete;
  virtual ~Pipe() = default;

  // As on a Socket.
  virtual Transfer read(MutableBytes into) = 0;
  virtual Transfer write(ByteSpan bytes) = 0;
  virtual void when_readable(Task task) = 0;
  virtual void when_writable(Task task) = 0;
  virtual void shut_down_writing() = 0;

  // Once the application has reset it, even with data unread. Never after a clean close. A
  // filter also calls it inside `shut_down_writing`, if the end has cut a message short.
  virtual void when_reset(Task task) = 0;
  // Both directions have ended cleanly. Keep it until its `delivery` has settled.
  virtual void finish() = 0;

  // As on a Socket. A pipe that has no buffer of its own is never pending.
  virtual Delivery delivery() const { return Delivery::kDone; }
  virtual void when_settled(Task task) { when_writable(std::move(task)); }
  virtual void await_reading(bool /*on*/) {}

  // If so, `finish` waits for `take_receipt`, which says that the far application has been given
  // every byte. A plain socket has no way to hear of that.
  virtual bool wants_receipt() const { return false; }
  // Ask when a read has given nothing. True once, if it wants a receipt for what it has given so
  // far.
  virtual bool take_question() { return false; }
  virtual void take_receipt() {}
  // For when its stream is cut: whether it has every receipt that it wants, and awaits no more
  // bytes.
  virtual bool misses_nothing() { return false; }

  // Keeps that, in place of any other, until the pipe is destroyed.
  void hold(OpenFiles::Lease file) { file_ = std::move(file); }

 private:
  OpenFiles::Lease file_;
};

// Arms the reset at once, so that it comes even if this process is killed.
std::unique_ptr<Pipe> pipe_of(std::unique_ptr<Socket> socket);

}  // namespace lh
