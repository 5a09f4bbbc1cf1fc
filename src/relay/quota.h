#pragma once

#include "base/disk.h"
#include "link/links.h"

namespace lh {

// The steady rate of sending that a monthly quota allows. With as much received, and the packets'
// headers, it stays just short of `spent`.
std::uint64_t rate_within(std::uint64_t quota);

// Counts what a relay sends and receives against its quota, for each day and on disk. It looks at
// the last 31 days and today, so it holds whichever day the provider's month begins on.
class Quota {
 public:
  // Throws Error if the file is damaged.
  Quota(Scheduler& scheduler, const Links::Traffic& traffic, std::uint64_t most, const Path& file);
  ~Quota();

  // With 0 it only counts.
  void set_most(std::uint64_t most);
  bool limits() const { return most_ > 0; }
  std::uint64_t used() const;
  // Nothing is left of it.
  bool used_up() const { return used_up_; }
  // Nothing is left for today. A part is kept for each later day, so that no burst can spend those.
  bool spent() const { return spent_; }
  // Dates anew what was counted by a wall clock that was wrong at this start, or an earlier one.
  void correct_date(WallTime confirmed);
  // Every second.
  Callback<> on_count;

 private:
  std::int64_t today() const;
  std::uint64_t used_since(std::int64_t first_day) const;
  std::uint64_t left_today() const;
  void count();
  void review();
  void save();

  Scheduler& scheduler_;
  const Links::Traffic& traffic_;
  std::uint64_t most_;
  SavedFile file_;
  // Bytes, by days since 1970.
  std::map<std::int64_t, std::uint64_t> days_;
  // The time since 1970 at `started_`. The wall clock is read only once, so that its jumps neither
  // wipe the count nor keep it from ageing.
  Duration start_date_ = scheduler_.wall().time_since_epoch();
  const Time started_ = scheduler_.now();
  // What went before this was made is not counted, since its days are unknown.
  std::uint64_t counted_;
  std::uint64_t saved_ = counted_;
  bool used_up_ = false;
  bool spent_ = false;
  Timer timer_{scheduler_};
};

}  // namespace lh
