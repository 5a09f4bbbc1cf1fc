#pragma once

#include <functional>

#include "wire/directory.h"

namespace lh {

// How many of an arc's seats must be in each of SeatReading's states.
struct ReadingGoal {
  std::size_t read = 0;
  std::size_t intact = 0;
  std::size_t sealed = 0;
};

// What a set of copied disks shows of an arc.
//
// A seat is *read* if the set has the disk of its holder, and of each holder before, back to one
// that founded the ring or has been sure there. All that the seat ever acknowledged is then in the
// set, unless one of those lies or has lost data. So a seat that has gone to a newcomer still
// counts, if the relay that it was taken from answers.
//
// It is also *intact* if none of those disks can have been emptied, and *sealed* if all have stored
// the present generation.
class SeatReading {
 public:
  // Null for a relay whose disk is not in the set.
  using Disks = std::function<const wire::DiskState*(const NodeId&)>;

  SeatReading(const std::vector<SeatHistory>& seats, const Disks& disks);

  bool meets(const ReadingGoal& goal) const;

 private:
  void add(const SeatHistory& seat, const Disks& disks);

  // For each seat that is read, the earliest holder that it needed.
  std::vector<NodeId> witnesses_;
  std::size_t intact_ = 0;
  std::size_t sealed_ = 0;
};

}  // namespace lh
