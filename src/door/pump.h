#pragma once

#include "session/splice.h"

namespace lh {

// How far one direction has got. Of several, the greatest is the one to wait for.
enum class Outflow { kDelivered, kAwaitsWriter, kAwaitsReader };

// Moves the bytes of a Splice between two pipes, holding 128 KiB as a rule. The near one is the
// visitor's. Destroying it resets both, unless they have ended cleanly.
class Pump {
 public:
  using End = Splice::End;
  // What one side has sent that is not yet passed on.
  struct Rest {
    ByteSpan bytes;
    // Its clean end follows. Otherwise it has been reset, or has no more for now.
    bool is_whole = false;
  };

  // It starts copying from `near` to `far`.
  Pump(Scheduler& scheduler, std::unique_ptr<Pipe> near, std::unique_ptr<Pipe> far);

  // Starts copying the other way too.
  void open();
  void expect_reading() { splice_.expect_reading(); }
  // For when the program at that side has ended. Once all that it sent is delivered, with its end,
  // the other side will be closed without a reset.
  Outflow wind_up(End from);
  // Reads ahead as far as it can. Nothing if there is more than about `most`, or the other side is
  // broken. Copying goes on as before.
  std::optional<Rest> rest_from(End from, std::size_t most);
  std::size_t held(End from) const { return sources_.at(from).held.size(); }
  bool has_more(End from) const { return splice_.receiving(from).has_more(); }
  std::uint64_t passed(End from) const { return splice_.passed(from); }

  // See Splice::limit_receipt_wait. For `near`, given how much `far` has sent it in vain.
  std::function<std::optional<Duration>(std::uint64_t)> receipt_wait;
  // Once. Whether both directions ended cleanly, and each side has every byte, or else `near`
  // misses nothing.
  Callback<bool> on_ended;

 private:
  struct Source {
    std::unique_ptr<Pipe> pipe;
    Bytes held;
    bool is_quiet = false;
  };

  void start(End from);
  void pump(End from);
  void fill(End from);
  void flush(End from);
  void settle();

  std::array<Source, 2> sources_;
  Splice splice_;
};

}  // namespace lh
