#include "dirstore/seat_reading.h"

#include <algorithm>

namespace lh {

namespace {

// In all the choices that are tried. A liar may name seats that have very many.
constexpr std::size_t kMostSeatsRead = 256;

// A disk that was emptied after it caught up cannot have been sure of an earlier generation.
bool is_intact(const SeatHolder& holder, const wire::DiskState* disk) {
  return disk->sure_at || std::ranges::count(disk->incarnations, holder.incarnation) > 0;
}

}  // namespace

bool SeatReading::can_meet(const std::vector<SeatHistory>& seats, const Disks& disks,
                           const ReadingGoal& goal) {
  std::vector<Choice> untried(1);
  for (std::size_t read = 0; !untried.empty() && read < kMostSeatsRead; read += seats.size()) {
    const SeatReading reading(seats, disks, std::move(untried.back()));
    untried.pop_back();
    if (reading.meets(goal)) return true;
    for (const SeatHolder& earlier : reading.shared_)
      untried.emplace_back(reading.choice_)[earlier.id] = earlier.joined;
  }
  return false;
}

bool SeatReading::has_caught_up(const SeatHolder& holder, const wire::DiskState* disk) const {
  const auto chosen = choice_.find(holder.id);
  if (chosen != choice_.end() && chosen->second < holder.joined) return false;
  return disk->sure_at.value_or(0) >= holder.joined;
}

bool SeatReading::can_be_intact(const SeatHistory& seat, const Disks& disks) const {
  for (const SeatHolder& holder : seat) {
    const wire::DiskState* its = disks(holder.id);
    if (its == nullptr || !is_intact(holder, its)) return false;
    if (has_caught_up(holder, its)) return true;
  }
  return false;
}

SeatReading::SeatReading(const std::vector<SeatHistory>& seats, const Disks& disks, Choice choice)
    : choice_(std::move(choice)) {
  // A relay that has moved stands for its present seat, if it can.
  std::vector<const SeatHistory*> newcomers;
  witnesses_.reserve(seats.size());
  for (const SeatHistory& seat : seats) {
    const wire::DiskState* disk = seat.empty() ? nullptr : disks(seat[0].id);
    if (disk == nullptr) continue;
    has_caught_up(seat[0], disk) ? add(seat, disks) : newcomers.push_back(&seat);
  }
  // Of two seats that one relay has left, only the first will count.
  std::ranges::stable_partition(
      newcomers, [&](const SeatHistory* seat) { return can_be_intact(*seat, disks); });
  for (const SeatHistory* seat : newcomers) add(*seat, disks);
}

void SeatReading::add(const SeatHistory& seat, const Disks& disks) {
  bool intact = true;
  bool sealed = true;
  for (const SeatHolder& holder : seat) {
    const wire::DiskState* disk = disks(holder.id);
    if (disk == nullptr) return;
    intact &= is_intact(holder, disk);
    sealed &= disk->sealed;
    if (!has_caught_up(holder, disk)) continue;
    // One liar must not count for two seats.
    const auto other = std::ranges::find(witnesses_, holder.id, &SeatHolder::id);
    const bool taken = other != witnesses_.end();
    if (taken && other->joined != holder.joined)
      shared_.push_back(std::ranges::min(*other, holder, {}, &SeatHolder::joined));
    if (taken) return;
    witnesses_.push_back(holder);
    intact_ += intact ? 1 : 0;
    sealed_ += sealed ? 1 : 0;
    return;
  }
}

bool SeatReading::meets(const ReadingGoal& goal) const {
  return witnesses_.size() >= goal.read && intact_ >= goal.intact && sealed_ >= goal.sealed;
}

}  // namespace lh
