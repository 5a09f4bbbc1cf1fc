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
  // For the last bytes of a side that has been reset. They may take any time, until the other side
  // has sent `dropped` bytes in vain, since it may then never read. After that they may stand
  // still for only so long.
  struct Patience {
    std::uint64_t dropped = 1;
    Duration stall = kLastBytesPatience;
  };

  // It starts copying from `near` to `far`.
  Pump(Scheduler& scheduler, std::unique_ptr<Pipe> near, std::unique_ptr<Pipe> far);

  // Starts copying the other way too.
  void open();
  void expect_reading() { splice_.expect_reading(); }
  // For when the program at that side has ended. Once all that it sent is delivered, with its end,
  // the other side will be closed without a reset.
  Outflow wind_up(End from);
  // Reads ahead, and gives all from that side that is not yet passed on. Nothing unless its end has
  // come within about `most` bytes, and neither side is broken. Copying goes on as before.
  std::optional<ByteSpan> rest_from(End from, std::size_t most);
  std::size_t held(End from) const { return sources_.at(from).held.size(); }
  std::uint64_t passed(End from) const { return splice_.passed(from); }

  std::function<Patience()> patience_for_near = [] { return Patience(); };
  // Once. Whether both directions ended cleanly, and each side has every byte, or else `near`
  // misses nothing.
  Callback<bool> on_ended;

 private:
  struct Source {
    std::unique_ptr<Pipe> pipe;
    Bytes held;
    // Since the other side was reset.
    std::uint64_t dropped = 0;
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
