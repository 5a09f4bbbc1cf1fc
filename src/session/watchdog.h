#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/allowance.h"

namespace lh::session {

enum class Side { kClient, kHost };

inline constexpr Duration kResumeWithin = 45s;
// For whatever must outlast those tries.
inline constexpr Duration kPastResuming = 60s;
// A hostile service can break one path after another, to see many of a client's circuits. So a
// client asks for this many in a row, and then for one in each gap.
inline constexpr int kQuickResumes = 12;
inline constexpr Duration kResumeGap = 10s;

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
    // Set while a request is all that is owed an answer: when that is overdue. See
    // RoundTrip::overdue.
    std::optional<Duration> request_overdue;
  };
  enum class Action {
    kWait,
    kPing,
    kReportOverdue,
    kAskForCircuit,
    kStopAsking,
    kDismiss,
    kHangUp,
    kGiveUp
  };

  Watchdog(Side side, Time now);

  // An authentic payload has come.
  void heard(Time now);
  std::optional<Time> last_heard() const { return last_heard_; }
  // Stream data has passed, so a silence that follows is more likely to be a cut.
  void saw_data() { pings_ = 0; }
  // The client has taken a new circuit.
  void moved(Time now);
  // The application has opened a stream. A new visitor would get a circuit for that, so this does.
  void opened() { free_ask_ = true; }
  // Whether the request of kReportOverdue still waits, and no circuit has been asked for.
  bool could_hedge() const { return hedge_ == Hedge::kReported && !asking_; }
  // If so, it asks for one before this one seems lost.
  void hedge() { hedge_ = could_hedge() ? Hedge::kAllowed : hedge_; }
  // A hello has asked to resume, so the client is there though it may not have been heard.
  void asked_to_resume(Time now) { first_word_by_ = std::max(first_word_by_, now + kResumeWithin); }
  // The search for a circuit has had setbacks, so a new visit would do better than to join it.
  bool long_lost(Time now) const;
  // The far side has lately answered after it seemed lost, so this silence may end in the same way.
  bool answers_late(Time heard_since) const;

  // Call it again after any action but kWait, and then when facts change or at `deadline`.
  Action poll(Time now, const Facts& facts);
  Time deadline() const { return deadline_; }

 private:
  Action poll_client(Time now, const Facts& facts);
  bool is_overdue(Time now, const Facts& facts);
  Time host_limit(Time now, const Facts& facts);
  // Whether `time` has come. If not, the deadline is no later than that.
  bool reached(Time now, Time time);

  Side side_;
  // For a host that has not yet heard its client.
  Time hang_up_at_;
  Time first_word_by_;
  // When the wait for the present answer began, or the last one came.
  Time quiet_since_;
  // When the far side was last heard, or this side last had no need to hear it.
  Time sign_of_life_;
  std::optional<Time> last_heard_;
  std::optional<Time> lost_since_;
  Time deadline_ = Time::max();
  Allowance<> asks_{kResumeGap, kQuickResumes};
  int pings_ = 0;
  int false_alarms_ = 0;
  // Circuits that the client has taken since it lost the far side.
  int unproven_moves_ = 0;
  Time last_false_alarm_;
  bool dismissed_ = false;
  bool was_owed_ = false;
  bool was_busy_ = false;
  bool free_ask_ = false;
  bool asking_ = false;
  bool recovered_ = false;
  // For the present wait for an answer. A ping's is over from the start.
  enum class Hedge : std::uint8_t { kNotDue, kReported, kAllowed, kOver };
  Hedge hedge_ = Hedge::kNotDue;
};

}  // namespace lh::session
