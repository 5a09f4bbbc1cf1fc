#pragma once

#include <array>

#include "relay/pressure_poll.h"

namespace lh {

// Whether other middles have room for the work that this one would turn away. A refusal helps only
// then: where most are full, it wastes what has gone into a circuit.
class RoomElsewhere {
 public:
  // A longer queue is more than jitter.
  static constexpr Duration kShortQueue = 25ms;

  // `ask` polls one middle, drawn by weight.
  RoomElsewhere(const Scheduler& scheduler, Task ask)
      : scheduler_(scheduler), ask_(std::move(ask)) {}

  // It polls only while it is asked, and says no until enough answers have come.
  [[nodiscard]] bool exists();
  void hear(const PressurePoll::Sample& sample);

 private:
  static constexpr std::size_t kPolled = 6;
  struct Answer {
    Time expires = Time::min();
    bool has_room = false;
  };

  std::size_t count_fresh(bool has_room) const;

  const Scheduler& scheduler_;
  const Task ask_;
  // The newest first.
  std::array<Answer, kPolled> answers_{};
  Time shortage_until_ = Time::min();
  Time asked_at_ = Time::min();
};

}  // namespace lh
