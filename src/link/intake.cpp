#include "link/intake.h"

namespace lh {

void Intake::Ticket::enter(std::size_t lane, Place place, Task task) {
  leave();
  lane_ = &intake_.lanes_.at(lane);
  place_ = lane_->insert(place == Place::kFirst ? lane_->begin() : lane_->end(), this);
  task_ = std::move(task);
  intake_.wake();
}

void Intake::Ticket::leave() {
  if (waiting()) std::exchange(lane_, nullptr)->erase(place_);
  task_ = nullptr;
}

Intake::Intake(Scheduler& scheduler, std::size_t lanes, std::size_t tasks_in_a_turn)
    : tasks_in_a_turn_(tasks_in_a_turn), lanes_(lanes), timer_(scheduler) {}

// A timer that is set by another fires only after the loop's next look at the sockets.
void Intake::wake() {
  if (!timer_.running()) timer_.start(0s, [this] { serve(); });
}

void Intake::serve() {
  for (std::size_t count = 0; count < tasks_in_a_turn_; ++count) {
    Ticket* ticket = next();
    if (ticket == nullptr) return;
    ++served_;
    const Task task = std::move(ticket->task_);
    ticket->leave();
    task();
  }
  if (next() != nullptr) wake();
}

Intake::Ticket* Intake::next() {
  const std::size_t first = served_ % kSharedEvery == 0 ? served_ / kSharedEvery : 0;
  for (std::size_t i = 0; i < lanes_.size(); ++i) {
    const auto& lane = lanes_[(first + i) % lanes_.size()];
    if (!lane.empty()) return lane.front();
  }
  return nullptr;
}

}  // namespace lh
