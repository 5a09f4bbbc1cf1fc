#pragma once

#include "session/pipe.h"

namespace lh {

// How far one direction has got. Of several, the greatest is the one to wait for.
enum class Sending { kDelivered, kAwaitsWriter, kAwaitsReader };

// Copies both ways between two pipes, holding 128 KiB at most, and answers each one's questions.
// Destroying it resets both, unless they have ended cleanly.
class Splice {
 public:
  enum class Far { kPlain, kDoorPipe };
  enum class From { kNear, kFar };

  // It starts copying outward, from `near` to `far`, all but the end.
  Splice(Scheduler& scheduler, std::unique_ptr<Pipe> near, std::unique_ptr<Pipe> far, Far kind);

  // Starts copying inward too.
  void open();
  // For when the program at that side has ended. Once all that it sent is delivered, with its end,
  // the other side will be closed without a reset.
  Sending wind_up(From side);
  // How many bytes have been taken from `far` to be passed on.
  std::uint64_t taken_inward() const { return inward_.taken; }

  // Once. Whether both directions ended cleanly, and each side has every byte, or else `near`
  // misses nothing.
  Callback<bool> on_ended;

 private:
  struct Flow {
    Pipe& from;
    Pipe& to;
    Bytes held;
    std::uint64_t taken = 0;
    bool awaits_writer = false;
    bool drained = false;
    bool ended = false;
    // `from` is owed a receipt.
    bool asked = false;
  };

  void pump(Flow& flow);
  // False if there is nothing to write. It may have been destroyed then.
  bool fill(Flow& flow);
  void pass_end(Flow& flow);
  Delivery answer(Flow& flow);
  void settle();
  void near_failed();
  void await_receipt();
  void pass_near_reset();
  void far_failed();
  void await_last_reads();
  void pass_far_reset();
  void cut();

  std::unique_ptr<Pipe> near_;
  std::unique_ptr<Pipe> far_;
  const bool through_door_;
  Flow inward_{*far_, *near_};
  Flow outward_{*near_, *far_};
  // Inward bytes, since `near` failed.
  std::uint64_t dropped_ = 0;
  bool open_ = false;
  bool near_failed_ = false;
  bool far_failed_ = false;
  Timer patience_;
};

}  // namespace lh
