#pragma once

#include "cli/door_framing.h"

namespace lh {

// How far one direction has got. Of several, the greatest is the one to wait for.
enum class Sending { kDelivered, kAwaitsWriter, kAwaitsReader };

// Copies both ways between two pipes, holding 128 KiB at most. Destroying it resets both, unless
// they have ended cleanly.
class Splice {
 public:
  enum class Inward { kPlain, kFramed };
  enum class From { kNear, kFar };

  // It starts copying outward, from `near` to `far`, all but the end.
  Splice(Scheduler& scheduler, std::unique_ptr<Pipe> near, std::unique_ptr<Pipe> far,
         Inward inward);

  // Until `open`, the owner may read from it.
  Pipe& far() { return *far_; }
  // Starts copying inward too.
  void open();
  // For when the program at that side has ended. Once all that it sent is delivered, with its end,
  // the other side will be closed without a reset.
  Sending wind_up(From side);
  // Whether `near` has sent bytes of which it has had no sign, neither a receipt nor an answer.
  bool unanswered() const;
  // Whether `near` went away before its message had arrived, and so cannot hear that it was cut.
  bool abandoned() const { return abandoned_; }
  // How many bytes have been taken from `far` to be passed on.
  std::uint64_t taken_inward() const { return inward_.taken; }

  // Once. Whether both directions ended cleanly, and each side has every byte.
  Callback<bool> on_ended;

 private:
  struct Flow {
    Bytes held;
    std::uint64_t taken = 0;
    bool awaits_writer = false;
    bool drained = false;
    bool shut = false;
    bool ended = false;
  };

  bool has_receipt() const { return deframer_ && (deframer_->has_receipt() || inward_.ended); }
  bool was_only_greeted() const;
  void pump(Pipe& from, Pipe& to, Flow& flow);
  void pass_end(Pipe& to, Flow& flow);
  void settle();
  void near_failed();
  void pass_last_bytes();
  void await_receipt();
  void abandon();
  void far_failed();
  void await_last_reads();
  void pass_reset();

  std::unique_ptr<Pipe> near_;
  std::unique_ptr<Pipe> far_;
  std::optional<DoorDeframer> deframer_;
  Flow inward_;
  Flow outward_;
  // How much had been taken outward when `near` was last sent something that may be an answer.
  std::uint64_t answered_ = 0;
  std::uint64_t replies_ = 0;
  bool open_ = false;
  bool abandoned_ = false;
  bool near_failed_ = false;
  bool far_failed_ = false;
  Timer patience_;
};

}  // namespace lh
