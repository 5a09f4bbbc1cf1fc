#pragma once

#include "cli/door_framing.h"

namespace lh {

// Copies both ways between two pipes, holding 128 KiB at most. Destroying it resets both, unless
// they have ended cleanly.
class Splice {
 public:
  enum class Inward { kPlain, kFramed };

  // It starts copying outward, from `near` to `far`, all but the end.
  Splice(std::unique_ptr<Pipe> near, std::unique_ptr<Pipe> far, Inward inward);

  // Until `open`, the owner may read from it.
  Pipe& far() { return *far_; }
  // Starts copying inward too.
  void open();
  // Whether `far` has been given all that `near` will send, and its end.
  bool sent_all() const { return outward_.ended; }
  // After that: lets `far` close without a reset.
  void let_go() { far_->finish(); }

  // Once. Whether both directions ended cleanly.
  Callback<bool> on_ended;

 private:
  struct Flow {
    Bytes held;
    bool drained = false;
    bool shut = false;
    bool ended = false;
  };

  void pump(Pipe& from, Pipe& to, Flow& flow);
  void pass_end(Pipe& to, Flow& flow);
  void far_failed();

  std::unique_ptr<Pipe> near_;
  std::unique_ptr<Pipe> far_;
  std::optional<DoorDeframer> deframer_;
  Flow inward_;
  Flow outward_;
  bool open_ = false;
  bool far_failed_ = false;
};

}  // namespace lh
