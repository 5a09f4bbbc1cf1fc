#include "client/puzzle_queue.h"

namespace lh {

PuzzleQueue::Puzzle::Puzzle(PuzzleQueue& queue, const ServiceKey& service,
                            const puzzle::Solver& solver, std::size_t tries_in_slice, Solved solved)
    : queue_(queue),
      service_(service),
      solver_(solver),
      tries_(tries_in_slice),
      solved_(std::move(solved)) {
  queue_.enter(*this);
  queue_.dispatch();
}

void PuzzleQueue::enter(Puzzle& puzzle) {
  const auto [found, is_new] = line_of_.try_emplace(puzzle.service_);
  if (is_new) found->second = lines_.insert(lines_.end(), {puzzle.service_});
  const auto line = found->second;
  puzzle.place_ = {line, line->puzzles.insert(line->puzzles.end(), &puzzle)};
}

void PuzzleQueue::leave(Puzzle& puzzle) {
  const auto place = std::exchange(puzzle.place_, std::nullopt);
  if (!place) return;
  place->line->puzzles.erase(place->puzzle);
  if (!place->line->puzzles.empty()) return;
  line_of_.erase(puzzle.service_);
  lines_.erase(place->line);
}

void PuzzleQueue::dispatch() {
  while (out_ < most_out_ && !lines_.empty()) {
    Puzzle& puzzle = *lines_.front().puzzles.front();
    lines_.splice(lines_.end(), lines_, lines_.begin());
    leave(puzzle);
    ++out_;
    const auto slice = [solver = puzzle.solver_, tries = puzzle.tries_]() mutable {
      const auto solution = solver.run(tries);
      return std::pair(solver, solution);
    };
    const auto done = [this, &puzzle, wanted = puzzle.lifetime_.watch()](const auto& sliced) {
      const auto& [rest, solution] = sliced;
      --out_;
      if (!wanted.expired() && !solution) {
        puzzle.solver_ = rest;
        enter(puzzle);
      }
      dispatch();
      if (!wanted.expired() && solution) std::exchange(puzzle.solved_, nullptr)(*solution);
    };
    solvers_.compute(slice, lifetime_.guard(done));
  }
}

}  // namespace lh
