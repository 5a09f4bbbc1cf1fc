#pragma once

#include <map>

#include "base/json.h"
#include "base/scheduler.h"
#include "cli/command.h"

namespace lh::crowd {

// A run's time, in slices. It prints a line of JSON as each ends, with the longest that this
// process's loop was behind.
class Slices {
 public:
  Slices(Scheduler& scheduler, const Arguments& arguments, std::function<Json()> record);
  static std::vector<Option> options();

  Time begin() const { return begin_; }
  // The start of the slice that holds that time, in seconds from the beginning.
  std::int64_t of(Time time) const;
  // Now, for the slice so far.
  void print();

 private:
  void tick();

  Scheduler& scheduler_;
  std::function<Json()> record_;
  const Time begin_;
  const std::chrono::seconds length_;
  std::int64_t slice_;
  Duration lag_{};
  Timer timer_;
};

// Counts by labels, and by the slice in which each thing was due to start. Counts only add up, so
// the records of any number of processes can be merged in any order.
class Tally {
 public:
  struct Key {
    std::int64_t slice = 0;
    std::string labels;
    auto operator<=>(const Key&) const = default;
  };

  // What starts and never ends is a failure, even if this process dies.
  void start(const Key& key) { ++counts_[key]["started"]; }
  void take_back(const Key& key) { --counts_[key]["started"]; }
  // Under "first:N" and "last:N": the microseconds to those bytes, rounded up.
  void succeed(const Key& key, Duration first, Duration last);
  void fail(const Key& key, std::string_view why) { ++counts_[key][std::string(why)]; }

  // [slice, labels, counts] for all that was counted since the last call.
  Json take();

 private:
  std::map<Key, std::map<std::string, std::int32_t>> counts_;
};

}  // namespace lh::crowd
