#pragma once

#include <array>

#include "session/pipe.h"
#include "session/stream_states.h"

namespace lh {

// Decides how a stream between two sides ends, wherever we join two. Its owner moves the bytes,
// reports what happened, and then calls `settle`. The rules are in docs/protocol/session.md:
//
// - An end or a reset is passed on behind the bytes that came before it, however slowly they are
//   read. Only a side that keeps writing in vain is told sooner, since it may never read.
// - Only the side that faces the reader says what was read. All others pass that on.
class Splice {
 public:
  enum End : std::uint8_t { kNear, kFar };
  enum class Outcome { kOpen, kClean, kReset };
  // Whether a side's clean end is still passed on once that side has been reset. A visitor that
  // wrote and closed needs that. A service's end would hide the reset from a visitor that reads.
  using KeepsEnd = std::optional<End>;
  // What a receipt for a side's application waits for. A service must not see its visitor read.
  enum class Confirms : std::uint8_t { kReading, kArrival };

  static End other(End end) { return end == kNear ? kFar : kNear; }

  // `wake` is to call `settle`.
  Splice(Scheduler& scheduler, Task wake, KeepsEnd keeps_end = {});
  // Both come before `look` or `settle`, and outlive this.
  void attach(End end, StreamSide& side, Confirms confirms = Confirms::kReading);

  // The other side has taken that many more of this one's bytes.
  void moved(End from, std::size_t size);
  // The other side has been reset, so that many of this one's bytes went nowhere.
  void dropped(End from, std::size_t size) { halves_.at(from).dropped += size; }
  void take_end(End from);
  // Nothing that has come from that side is left to move.
  void drain(End from);
  void take_reset(End end);
  // Reading has come to the reset.
  void take_cut(End from);
  // For Pipe::when_reset, which a socket that was closed long ago also brings about.
  void notice_reset(End end);
  // If that side is reset: how long receipts are awaited, once its bytes have been passed on.
  void limit_receipt_wait(End end, std::optional<Duration> limit) {
    halves_.at(end).receipt_wait = limit;
  }
  // Tells the other side that a broken one will read no more, once it is known what it had read.
  void tell_loss(End broken);
  // Brings `confirmed` up to date, though nobody has asked.
  void look(End from);
  // A reader that has been slow may be about to read.
  void expect_reading();

  // Unless it is kOpen, destroy both sides.
  [[nodiscard]] Outcome settle();

  const Receiving& receiving(End from) const { return halves_.at(from).receiving; }
  bool is_broken(End end) const { return halves_.at(end).sending.is<sending::Broken>(); }
  // Of what came from that side: how far it has been passed on, and what became of it.
  std::uint64_t passed(End from) const { return halves_.at(from).passed; }
  std::uint64_t dropped(End from) const { return halves_.at(from).dropped; }
  bool writes_in_vain(End from) const;
  const Confirmed& confirmed(End from) const { return halves_.at(from).confirmed; }
  bool awaits_receipt(End from) const { return confirmed(from).is_pending(halves_.at(from).asked); }

 private:
  struct Half {
    StreamSide* side = nullptr;
    Confirms confirms = Confirms::kReading;
    Receiving receiving;
    Sending sending;
    std::uint64_t passed = 0;
    std::uint64_t dropped = 0;
    std::uint64_t asked = 0;
    Confirmed confirmed;
    std::optional<Duration> receipt_wait;
  };

  void pass_question(End from);
  void pass_end(End from);
  void tell(End from, const Confirmed& confirmed);
  bool finish();
  bool reset_is_due(End broken);
  bool needs_polling() const;
  void poll_soon();

  Scheduler& scheduler_;
  const Task wake_;
  const KeepsEnd keeps_end_;
  std::array<Half, 2> halves_;
  Timer next_poll_;
  std::int64_t polls_ = 0;
};

}  // namespace lh
