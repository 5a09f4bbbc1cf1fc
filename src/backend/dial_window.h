#pragma once

#include <list>
#include <map>
#include <mutex>
#include <optional>

#include "base/bytes.h"
#include "base/scheduler.h"

namespace lh {

// Decides when each dial to one backend leaves, for all of a host's loops, services and ports.
// Sessions take turns. The window of dials under way grows while they succeed, and is 1 after a
// loss: left to itself, the kernel would repeat them all together, and few would get in.
//
// A distant kernel answers every SYN that finds one place free. If the places have gone a round
// trip later, it remembers only a backlog's worth of those callers. The rest look connected here,
// and are reset in the end. So dials to it are spread over the round trip, and only its operator's
// word takes the window past the smallest usual backlog. See journal/dial-window.md.
class DialWindow {
 public:
  struct Terms {
    ByteArray<16> session{};
    bool is_distant = false;
    std::optional<std::size_t> limit;
  };

  // A place in the queue, and then in the window.
  class Turn {
   public:
    // `on_turn` gives the time to dial. It comes on that loop, and again after each `requeue`.
    Turn(std::shared_ptr<DialWindow> window, Scheduler& loop, const Terms& terms,
         std::function<void(Time)> on_turn);
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn();

    void note_success(Duration round_trip);
    // It keeps its place in the queue.
    void requeue();

   private:
    friend class DialWindow;
    using Place = std::optional<std::list<Turn*>::iterator>;
    void leave_lane();

    const std::shared_ptr<DialWindow> window_;
    Scheduler& loop_;
    const Terms terms_;
    Lifetime lifetime_;
    const std::function<void(Time)> on_turn_;
    Time queued_ = loop_.now();
    Place in_lane_, in_queue_;
    bool granted_ = false;
  };

  void note_loss(Time now);
  // The backend has taken a connection, with or without a turn.
  void note_taken(Time now);
  Time last_taken() const;
  // No turn comes while that is kept.
  static std::shared_ptr<void> hold(const std::shared_ptr<DialWindow>& window);
  // Whether no dial waits, as far as is known.
  bool is_clear(bool is_distant) const;
  // Whether a new session would wait so long that it should be turned away.
  bool backed_up(Time now) const;

 private:
  // Enough to fill a small backlog that does not keep up, before a wider window would overfill it.
  static constexpr std::size_t kRunForStep = 16;

  void grant();

  mutable std::mutex mutex_;
  // The dials of each session that have had no turn. Only the first is in the queue yet.
  std::map<ByteArray<16>, std::list<Turn*>> lanes_;
  std::list<Turn*> queue_;
  std::size_t width_ = 1;
  std::size_t granted_ = 0;
  std::size_t holds_ = 0;
  // How many more must succeed before a distant backend's window grows.
  std::size_t owed_ = kRunForStep;
  // Successes count only from then on.
  Time shut_until_;
  Time last_taken_;
  Duration round_trip_{};
  Time last_dial_;
};

}  // namespace lh
