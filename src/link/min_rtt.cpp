#include "link/min_rtt.h"

#include <algorithm>

namespace lh {
namespace {

constexpr Duration kSteadyFor = 30s;
constexpr int kSteadySamples = 6;
// Samples are alike if they differ by no more than this part of how late they are.
constexpr int kPartsOfExcess = 6;
// Less than this is taken for lag nowhere.
constexpr Duration kLeastRise = 20ms;
// A queue that is full holds steady too, and no route is longer than this.
constexpr Duration kLongestRoute = 1s;

}  // namespace

void MinRtt::lower_to(Duration sample) { value_ = std::min(value_, sample); }

void MinRtt::watch(Duration sample, Time now) {
  if (sample - kLeastRise < value_ || sample > kLongestRoute) {
    run_ = {};
    return;
  }
  run_ = {run_.began, std::min(run_.least, sample), std::max(run_.most, sample), run_.samples + 1};
  if (run_.samples == 1 || kPartsOfExcess * (run_.most - run_.least) > run_.least - value_) {
    run_ = {now, sample, sample, 1};
  } else if (run_.samples >= kSteadySamples && now - run_.began >= kSteadyFor) {
    value_ = run_.least;
    run_ = {};
  }
}

}  // namespace lh
