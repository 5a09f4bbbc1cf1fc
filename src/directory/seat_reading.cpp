#include "directory/seat_reading.h"

#include <algorithm>

namespace lh {

SeatReading::SeatReading(const std::vector<SeatHistory>& seats, const Disks& disks)
    : seats_(seats.size()) {
  for (const SeatHistory& seat : seats) add(seat, disks);
}

void SeatReading::add(const SeatHistory& seat, const Disks& disks) {
  bool intact = true;
  bool sealed = true;
  for (const SeatHolder& holder : seat) {
    const wire::DiskState* disk = disks(holder.id);
    if (disk == nullptr) return;
    // Had it been emptied after it caught up, it could not have been sure for an earlier seat
    // since.
    intact &= disk->sure_at || std::ranges::count(disk->incarnations, holder.incarnation) > 0;
    sealed &= disk->sealed;
    if (disk->sure_at.value_or(0) < holder.joined) continue;
    Read& read = read_[holder.id];
    read = {read.intact || intact, read.sealed || sealed};
    return;
  }
}

// Disks that cannot write cannot be sealed, and could then never be replaced. But once every seat
// has heard of the generation, only k that fail to store it and then restart can undo that.
bool SeatReading::meets(const ReadingGoal& goal) const {
  const auto count = [this](bool Read::*quality) -> std::size_t {
    return std::ranges::count_if(read_, [&](const auto& seat) { return seat.second.*quality; });
  };
  return read_.size() >= goal.read && count(&Read::intact) >= goal.intact &&
         (count(&Read::sealed) >= goal.sealed || read_.size() == seats_);
}

}  // namespace lh
