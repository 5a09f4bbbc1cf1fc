#pragma once

#include <list>
#include <map>

#include "crypto/puzzle.h"
#include "crypto/signing.h"
#include "runtime/workers.h"

namespace lh {

// Works on the puzzles of a client's visits, a slice at a time. Services take turns, and so do one
// service's puzzles, so a crowd of visits to one takes no more than its share. It holds only the
// puzzles that are still wanted, and must outlive them.
class PuzzleQueue {
 public:
  // With two slices out, a thread need not wait for the loop.
  explicit PuzzleQueue(Workers& solvers, std::size_t most_slices_out = 2)
      : solvers_(solvers), most_out_(most_slices_out) {}

  class Puzzle;

 private:
  struct Line {
    ServiceKey service;
    std::list<Puzzle*> puzzles;
  };
  struct Place {
    std::list<Line>::iterator line;
    std::list<Puzzle*>::iterator puzzle;
  };

  void enter(Puzzle& puzzle);
  void leave(Puzzle& puzzle);
  void dispatch();

  Workers& solvers_;
  const std::size_t most_out_;
  std::size_t out_ = 0;
  // In the order of their turns. None is empty.
  std::list<Line> lines_;
  std::map<ServiceKey, std::list<Line>::iterator> line_of_;
  Lifetime lifetime_;
};

// Worked on until it is solved or destroyed.
class PuzzleQueue::Puzzle {
 public:
  using Solved = std::function<void(const puzzle::Solution&)>;
  Puzzle(PuzzleQueue& queue, const ServiceKey& service, const puzzle::Solver& solver,
         std::size_t tries_in_slice, Solved solved);
  Puzzle(const Puzzle&) = delete;
  Puzzle& operator=(const Puzzle&) = delete;
  ~Puzzle() { queue_.leave(*this); }

 private:
  friend class PuzzleQueue;

  PuzzleQueue& queue_;
  const ServiceKey service_;
  puzzle::Solver solver_;
  const std::size_t tries_;
  Solved solved_;
  // While it waits for a slice.
  std::optional<Place> place_;
  Lifetime lifetime_;
};

}  // namespace lh
