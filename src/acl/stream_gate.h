#pragma once

#include <map>

#include "session/pipe.h"
#include "session/watchdog.h"

namespace lh {

// Stands between a service's streams and their backends. No byte passes while it is shut.
class StreamGate {
 public:
  // `is_open` is asked at each read and write.
  StreamGate(Scheduler& scheduler, std::function<bool()> is_open)
      : scheduler_(scheduler), is_open_(std::move(is_open)), limit_(scheduler) {}

  // This must outlive the result.
  std::unique_ptr<Pipe> guard(std::unique_ptr<Pipe> pipe);
  // It may have opened.
  void review();
  void open_by(std::function<bool()> is_open) {
    is_open_ = std::move(is_open);
    review();
  }

  // Streams have waited for kPastResuming, or for that long again.
  Callback<> on_stuck;

 private:
  class Guarded;

  void start_limit();

  Scheduler& scheduler_;
  std::function<bool()> is_open_;
  // In the order of their making.
  std::map<std::uint64_t, Guarded*> waiting_;
  std::uint64_t made_ = 0;
  Timer limit_;
};

}  // namespace lh
