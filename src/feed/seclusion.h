#pragma once

#include "base/disk.h"
#include "base/random.h"

namespace lh {

// A timer of a few seconds that takes longer than this shows that the machine slept.
inline constexpr Duration kSleep = 30s;

// How long an origin keeps to guards that fail, before it shows its address to any other relay.
// Only time spent trying counts: a sleep or a clock that jumps says nothing about the guards.
class Seclusion {
 public:
  // It lasts from `least` to twice that. With a `file`, a restart goes on from where it was.
  Seclusion(Scheduler& scheduler, Random& random, Duration least, const Path& file = {});
  ~Seclusion();

  // The wait runs while this is true, and is forgotten when it is false.
  void set_failing(bool failing);
  // For the waits that begin from now on.
  void set_least(Duration least) { least_ = least; }

  bool over() const { return left_ == 0s; }
  // Nothing while all is well.
  std::optional<Duration> left() const { return left_; }
  // Between tries of outsiders, once it is over. Each try may fall on the moment when an outage
  // ends, so they are far apart.
  Duration draw_gap();

 private:
  void count();
  void save();

  Scheduler& scheduler_;
  Random& random_;
  Duration least_;
  std::optional<SavedFile> file_;
  std::optional<Duration> left_;
  std::optional<Duration> saved_;
  Timer timer_;
};

}  // namespace lh
