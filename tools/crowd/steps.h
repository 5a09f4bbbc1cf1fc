#pragma once

#include <map>

#include "base/json.h"
#include "client/visit.h"

namespace lh::crowd {

// A visit's lookup, introduction, meeting and request, which add up to its wait. One that was
// skipped takes no time.
std::array<Duration, 4> steps_of(Duration wait, const Visit::Progress& progress);

// Adds up the steps of visits, in bands by their whole wait, so that a report can set the typical
// visit beside the slowest.
class Steps {
 public:
  // One that found a session open has made no progress, and its wait is all its request's.
  void add(Duration wait, const Visit::Progress& progress);
  // For each band since the last call: its upper end in ms, its visits, those that hedged, and the
  // ms of their lookups, introductions, meetings and requests.
  Json take();

 private:
  struct Band {
    std::uint32_t visits = 0;
    std::uint32_t hedged = 0;
    std::array<Duration, 4> steps{};
  };

  std::map<std::int64_t, Band> bands_;
};

}  // namespace lh::crowd
