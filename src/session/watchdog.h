#pragma once

#include <optional>
#include <vector>

#include "base/time.h"

namespace lh::session {

enum class Side { kClient, kHost };

inline constexpr Duration kResumeWithin = 45s;
inline constexpr std::size_t kMostResumes = 6;
inline constexpr Duration kResumeSpan = 10min;

// Allows at most `most` events in any kResumeSpan.
class ResumeLimit {
 public:
  explicit ResumeLimit(std::size_t most) : most_(most) {}
  Time next_allowed() const { return times_.size() < most_ ? Time{} : times_[0] + kResumeSpan; }
  [[nodiscard]] bool take(Time now);

 private:
  std::size_t most_;
  std::vector<Time> times_;
};

// Decides what silence means. Only the client pings and asks for circuits, since only it can
// introduce itself; the host just waits long enough for that.
class Watchdog {
 public:
  struct Facts {
    bool connected = false;
    bool has_streams = false;
    // Some record has not been acknowledged.
    bool owed = false;
    // See RoundTrip::longest.
    Duration longest_round_trip{};
  };
  enum class Action { kWait, kPing, kAskForCircuit, kStopAsking, kGiveUp };

  Watchdog(Side side, Time now) : side_(side), began_(now), quiet_since_(now), sign_of_life_(now) {}

  // An authentic payload has come.
  void heard(Time now);
  // Stream data has passed, so a silence that follows is more likely to be a cut.
  void saw_data() { pings_ = 0; }
  // The client has taken a new circuit.
  void moved(Time now);

  // Call it again after any action but kWait, and then when facts change or at `deadline`.
  Action poll(Time now, const Facts& facts);
  Time deadline() const { return deadline_; }

 private:
  Action poll_client(Time now, const Facts& facts);
  Time host_limit(Time now, const Facts& facts);
  // Whether `time` has come. If not, the deadline is no later than that.
  bool reached(Time now, Time time);

  Side side_;
  Time began_;
  // When the wait for the present answer began, or the last one came.
  Time quiet_since_;
  // When the far side was last heard, or this side last had no need to hear it.
  Time sign_of_life_;
  std::optional<Time> lost_since_;
  Time deadline_ = Time::max();
  ResumeLimit asks_{kMostResumes};
  int pings_ = 0;
  int false_alarms_ = 0;
  bool ever_heard_ = false;
  bool was_owed_ = false;
  bool was_busy_ = false;
  bool asking_ = false;
  bool recovered_ = false;
};

}  // namespace lh::session
