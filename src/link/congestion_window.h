#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "base/scheduler.h"

namespace lh {

// One congestion window over all of a relay's links to other relays: how many of them may have data
// in flight. Each link's TCP has learned a calm round trip, so when the sum of thousands fills a
// queue, they all send everything three or four times. Here the excess waits where no timer runs.
class CongestionWindow {
 public:
  static constexpr double kUsualWindow = 16;
  static constexpr double kLeastWindow = 3;
  // Short of what makes a neighbour ping the link.
  static constexpr Duration kLongestHold = 4s;
  // Enough for an origin to see lag, and too little for it to leave its guard.
  static constexpr Duration kLongestGuestHold = 200ms;

  class Member {
   public:
    // The least round trip.
    virtual Duration quickest() const = 0;
    // How far past its usual round trip is what it sent that long ago. Nothing once that has
    // arrived.
    virtual std::optional<Duration> overdue(Duration age) const = 0;
    // It was held, and may send now.
    virtual void on_admitted() = 0;

   protected:
    ~Member() = default;

   private:
    friend class CongestionWindow;
    enum class State : std::uint8_t { kIdle, kHeld, kFlying } state_ = State::kIdle;
    Time unblamed_until_;
  };
  // Anyone can be a guest, so one takes no place and has no say. It only shares the wait.
  enum class Kind : std::uint8_t { kRelay, kGuest };

  explicit CongestionWindow(Scheduler& scheduler) : scheduler_(scheduler), poll_(scheduler) {}

  // Whether it may send now. One that is in flight may send more, as its own TCP allows.
  [[nodiscard]] bool admit(const std::shared_ptr<Member>& member, Kind kind);
  // How long the first in line has been held.
  Duration wait() const { return held_.empty() ? 0s : scheduler_.now() - held_.front().since; }

 private:
  struct Entry {
    std::weak_ptr<Member> member;
    Time since;
    bool late = false;
  };
  // The verdicts since the window was last reviewed.
  struct Round {
    int late = 0;
    int timely = 0;
    bool limited = false;
  };

  bool full() const { return static_cast<double>(flying_.size()) + 1 > window_; }
  void fade();
  void launch(const std::shared_ptr<Member>& member);
  bool has_landed(Entry& entry);
  void reap();
  void review();
  void poll();

  Scheduler& scheduler_;
  std::deque<Entry> flying_;
  std::deque<Entry> held_;
  std::deque<Entry> guests_;
  double window_ = kUsualWindow;
  Round round_;
  Time cut_at_ = Time::min();
  Time pressed_at_;
  Time reaped_at_;
  Timer poll_;
};

}  // namespace lh
