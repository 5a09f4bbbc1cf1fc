#pragma once

#include "runtime/loop.h"

namespace lh {

// How long an end or a reset waits for word that the bytes before it have been read.
inline constexpr Duration kLastBytesPatience = 2s;

// For a node's last receipts, resets and goodbyes to leave. A peer that gets none tries to resume.
inline constexpr Duration kLastWords = 250ms;

// What a Splice needs of each of its sides. Offsets are as in Confirmed.
class StreamSide {
 public:
  StreamSide() = default;
  StreamSide(const StreamSide&) = delete;
  StreamSide& operator=(const StreamSide&) = delete;
  virtual ~StreamSide() = default;

  virtual void shut_down_writing() = 0;
  // Both directions have ended cleanly. Keep it until its `delivery` has settled.
  virtual void finish() = 0;
  // As on a Socket. A side that has no buffer of its own is never pending.
  virtual Delivery delivery() const { return Delivery::kDone; }
  // Whether a reset would now discard bytes that it has been given.
  virtual bool is_sending() const { return delivery() == Delivery::kPending; }

  // Of what it is given. A side that leads to another splice of ours passes on what that has
  // `confirmed`. Any other faces the reader, and tells of its `reading`, as a Socket does.
  virtual bool passes_on() const { return false; }
  virtual Confirmed confirmed() const { return {}; }
  virtual ReadState reading() { return unseen_reading(delivery()); }
  // A receipt is wanted, up to that offset.
  virtual void ask(std::uint64_t /*offset*/) {}

  // Of what it gives: the offset up to which it wants a receipt, and whether it wants one for its
  // end, which `finish` then waits for. A plain socket has no way to hear of either.
  virtual std::uint64_t question() const { return 0; }
  virtual bool wants_receipt() const { return false; }
  virtual void take_receipt(const Confirmed& /*confirmed*/) {}

  // One of its answers has changed outside any call.
  Callback<> on_news;
};

// What a receipt shows of delivery.
inline Delivery delivery_of(ReadState reading) {
  if (reading == ReadState::kPending) return Delivery::kPending;
  return reading == ReadState::kLost ? Delivery::kLost : Delivery::kDone;
}

// An application's end of a stream: a socket, a filter in front of one, or a test's model.
// Destroying it resets it, unless `finish` came first.
class Pipe : public StreamSide {
 public:
  // As on a Socket.
  virtual Transfer read(MutableBytes into) = 0;
  virtual Transfer write(ByteSpan bytes) = 0;
  virtual void when_readable(Task task) = 0;
  virtual void when_writable(Task task) = 0;

  // Once the application has reset it, even with data unread. Never after a clean close. A
  // filter also calls it inside `shut_down_writing`, if the end has cut a message short.
  virtual void when_reset(Task task) = 0;
  // For when its stream is cut: whether it has every receipt that it wants, and awaits no more
  // bytes.
  virtual bool misses_nothing() { return false; }
  // What is still to be written is the last of a stream whose far side has gone.
  virtual void note_sender_gone() {}
  // Its last read would block only because a gate is shut, so more may come even after a reset.
  virtual bool is_gated() const { return false; }
  // It has been reset, and is known to have no more to give. That reset then needs no credit.
  virtual bool is_spent() const { return false; }
  // As on a Socket.
  virtual Unread left_unread() { return {}; }

  // Keeps that, in place of any other, until the pipe is destroyed.
  void hold(OpenFiles::Lease file) { file_ = std::move(file); }
  void keep(std::shared_ptr<void> token) { token_ = std::move(token); }

 private:
  OpenFiles::Lease file_;
  std::shared_ptr<void> token_;
};

// Arms the reset at once, so that it comes even if this process is killed.
std::unique_ptr<Pipe> pipe_of(std::unique_ptr<Socket> socket);

}  // namespace lh
