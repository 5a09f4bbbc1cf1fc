#pragma once

#include "base/disk.h"
#include "link/links.h"

namespace lh {

// The steady rate of sending that a monthly quota allows. With as much received, and the packets'
// headers, it leaves a fifth for what others send unasked.
std::uint64_t rate_within(std::uint64_t quota);

// Counts what a relay sends and receives against its quota, for each day and on disk. It looks at
// the last 31 days and today, so it holds whichever day the provider's month begins on.
class Quota {
 public:
  // Throws Error if the file is damaged.
  Quota(Scheduler& scheduler, const Links::Traffic& traffic, std::uint64_t most, const Path& file);
  ~Quota();

  std::uint64_t used() const;
  // The relay must carry nothing. That lasts until it has room for a day at its steady rate.
  bool spent() const { return spent_; }
  Callback<> on_change;

 private:
  void count();
  void review();
  void save();

  Scheduler& scheduler_;
  const Links::Traffic& traffic_;
  const std::uint64_t most_;
  SavedFile file_;
  // Bytes, by days since 1970.
  std::map<std::int64_t, std::uint64_t> days_;
  std::uint64_t counted_ = 0;
  std::uint64_t saved_ = 0;
  bool spent_ = false;
  Timer timer_{scheduler_};
};

}  // namespace lh
