#include "runtime/intake.h"

#include <algorithm>

namespace lh {

void Intake::Ticket::enter(std::size_t lane, Place place, Task task) {
  leave();
  lane_ = &intake_.lanes_.at(lane).tickets;
  place_ = lane_->insert(place == Place::kFirst ? lane_->begin() : lane_->end(), this);
  task_ = std::move(task);
  intake_.wake();
}

void Intake::Ticket::leave() {
  if (waiting()) std::exchange(lane_, nullptr)->erase(place_);
  task_ = nullptr;
}

Intake::Intake(Scheduler& scheduler, const std::vector<std::size_t>& weights,
               std::size_t tasks_in_a_turn)
    : tasks_in_a_turn_(tasks_in_a_turn), timer_(scheduler) {
  for (const std::size_t weight : weights) lanes_.push_back({weight});
}

// A timer that is set by another fires only after the loop's next look at the sockets.
void Intake::wake() {
  if (!timer_.running()) timer_.start(0s, [this] { serve(); });
}

void Intake::serve() {
  const auto any_waits = [this] {
    return std::ranges::any_of(lanes_, [](const Lane& lane) { return !lane.tickets.empty(); });
  };
  for (std::size_t done = 0; done < tasks_in_a_turn_ && any_waits();) done += run_round();
  if (any_waits()) wake();
}

std::size_t Intake::run_round() {
  std::size_t done = 0;
  for (Lane& lane : lanes_) {
    for (std::size_t i = 0; i < lane.weight && !lane.tickets.empty(); ++i, ++done) {
      const Task task = std::move(lane.tickets.front()->task_);
      lane.tickets.front()->leave();
      task();
    }
  }
  return done;
}

}  // namespace lh
