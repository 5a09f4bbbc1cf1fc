#pragma once

#include <functional>
#include <map>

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
//
// A relay is the last that is read, the *witness*, of one seat at most. If it has held several, it
// may be taken not to have caught up in the later ones, since its disk could have said so itself.
class SeatReading {
 public:
  // Null for a relay whose disk is not in the set.
  using Disks = std::function<const wire::DiskState*(const NodeId&)>;

  // Whether some choice of witnesses meets the goal.
  static bool can_meet(const std::vector<SeatHistory>& seats, const Disks& disks,
                       const ReadingGoal& goal);

 private:
  // For some relays, the last joining for which each is taken to have caught up.
  using Choice = std::map<NodeId, Height>;

  SeatReading(const std::vector<SeatHistory>& seats, const Disks& disks, Choice choice);

  bool has_caught_up(const SeatHolder& holder, const wire::DiskState* disk) const;
  bool can_be_intact(const SeatHistory& seat, const Disks& disks) const;
  void add(const SeatHistory& seat, const Disks& disks);
  bool meets(const ReadingGoal& goal) const;

  const Choice choice_;
  std::vector<SeatHolder> witnesses_;
  // Wherever two seats ended with one relay, the earlier of its two holdings.
  std::vector<SeatHolder> shared_;
  std::size_t intact_ = 0;
  std::size_t sealed_ = 0;
};

}  // namespace lh
