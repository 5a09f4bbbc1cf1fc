#pragma once

#include <algorithm>

#include "base/time.h"
#include "session/budget.h"
#include "wire/session.h"

namespace lh::session {

// The window of 0.4.1: what the path delivers in a round trip and `longest_queue`. A peer can
// measure a window, so this one must not change, and stands in for SendWindow until `steady`
// starts.
class LegacyWindow {
 public:
  explicit LegacyWindow(Duration longest_queue) : longest_queue_(longest_queue) {}

  // In records, as are the counts below.
  std::size_t size() const { return (bytes_ + wire::kRecordSize - 1) / wire::kRecordSize; }

  void sent(Time now, std::size_t in_flight) {
    if (flight_ > 0) return;
    flight_ = in_flight * wire::kRecordSize;
    delivered_ = 0;
    since_ = now;
  }
  // `round_trip` is the path's own, without queues.
  void acknowledged(Time now, std::size_t records, Duration round_trip) {
    if (flight_ == 0) return;
    delivered_ += records * wire::kRecordSize;
    const Duration allowed = round_trip + longest_queue_;
    const Duration span = std::max<Duration>({now - since_, round_trip, 100ms});
    const auto fitting = static_cast<std::size_t>(static_cast<double>(delivered_) *
                                                  in_seconds(allowed) / in_seconds(span));
    const bool queued = span > allowed && flight_ > kLeastBytes;
    bytes_ = std::max(fitting, queued ? kLeastBytes : bytes_);
    if (span > allowed || delivered_ >= flight_) flight_ = 0;
  }
  void forget_flight() { flight_ = 0; }

 private:
  static constexpr std::size_t kLeastBytes = 64 << 10;

  Duration longest_queue_;
  std::size_t bytes_ = kBaseWindow;
  // The bytes in flight at `since_`, if those are being timed, and those acknowledged since.
  std::size_t flight_ = 0;
  std::size_t delivered_ = 0;
  Time since_;
};

}  // namespace lh::session
