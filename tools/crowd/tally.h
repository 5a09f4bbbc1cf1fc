#pragma once

#include <map>

#include "base/json.h"
#include "base/scheduler.h"

namespace lh::crowd {

inline constexpr std::chrono::seconds kSlice = 10s;

// The start of the slice that holds that time, in seconds since 1970.
std::int64_t slice_of(WallTime time);

// Prints a line of JSON as each slice ends, with the longest that this process's loop was behind.
class Slices {
 public:
  Slices(Scheduler& scheduler, std::function<Json()> record);
  // Now, for the slice so far.
  void print();

 private:
  void tick();

  Scheduler& scheduler_;
  std::function<Json()> record_;
  std::int64_t slice_;
  Duration lag_{};
  Timer timer_;
};

// Counts by group, and by the slice in which each thing was due to start. Counts only add up, so
// the records of any number of processes can be merged in any order.
class Tally {
 public:
  struct Key {
    std::int64_t slice = 0;
    std::string group;
    auto operator<=>(const Key&) const = default;
  };

  // What starts and never ends is a failure, even if this process dies.
  void start(const Key& key) { ++counts_[key]["started"]; }
  // Under its wait in hundredths of a second, rounded up.
  void succeed(const Key& key, Duration wait);
  void fail(const Key& key, std::string_view why) { ++counts_[key][std::string(why)]; }

  // [slice, group, counts] for all that was counted since the last call.
  Json take();

 private:
  std::map<Key, std::map<std::string, std::uint32_t>> counts_;
};

}  // namespace lh::crowd
