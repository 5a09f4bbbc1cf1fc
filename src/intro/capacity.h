#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "base/rate.h"
#include "base/time.h"
#include "roster/classes.h"

namespace lh {

// How many visits a host may be setting up at once behind one guard, learned from how long its
// stems take, which no visitor can delay. The host's CPU, its link and its guard all lie on a
// circuit's first hop, and the only other relays that carry all its circuits are on the second. So
// the limit rises until even the quickest such hop of a round is slow. Keeping those queues short
// is what leaves room for streams and publishing. A delay that does not yield to a cut is excused,
// as not the host's doing.
class Capacity {
 public:
  static constexpr std::size_t kLeast = 8;
  static constexpr std::size_t kMost = 8192;
  // Joins a second, of about ten cells each, that even a pinnable relay of the least weight
  // carries. Fewer are not why a guard, or every vanguard, is slow.
  static constexpr double kFitAnyPin = kLeastGuardWeight / 10.0;

  std::size_t limit() const { return static_cast<std::size_t>(limit_); }
  // Whether it has lately found that it cannot take more.
  bool saturated(Time now) const;
  // Whether first hops have just been timed, and over two thirds were prompt. Its CPU, its line and
  // its guard then have room.
  bool is_guard_prompt(Time now) const;
  // After this long a join stops counting against the limit, as its far end may be stalling.
  Duration longest_hold() const;
  // The same if there were no queue.
  Duration prompt_join() const;

  // A circuit has its first hop, that long after it was started.
  void reached_guard(Time now, Duration elapsed);
  // Its second hop took that much longer than a first.
  void reached_vanguard(Time now, Duration further);
  // An introduction has come, whether or not it can be started.
  void arrived(Time now);
  // Whether all that waited have been started, and if not, whether it was the limit that stopped
  // it.
  enum class Backlog : std::uint8_t { kUnknown, kCleared, kHeldBack, kNoTime };
  void used(Time now, std::size_t running, Backlog backlog);
  // Call often while there is work.
  void review(Time now);

 private:
  static constexpr int kLeastSamples = 3;

  // The time that one kind of step takes. Only the quickest counts, since a standing queue delays
  // them all, and only of the end of a round, since its start is from before the queue grew.
  struct Gauge {
    // It is slow beyond 1.25 times the usual, plus this.
    Duration slack;
    std::optional<Duration> usual;
    Duration excused{};
    Duration quickest = Duration::max();
    int samples = 0;
    // The newer of the two stretches that `quickest` covers.
    struct Stretch {
      Time began;
      Duration quickest = Duration::max();
      int samples = 0;
    } latest;

    void record(Time now, Duration elapsed);
    // The quickest of fewer may be slow by chance.
    bool timed() const { return samples >= kLeastSamples; }
    Duration allowance() const;
    // This round's delay, as a share of the allowance.
    double strain() const;
    void end_round(Duration length, bool loaded);
  };
  struct Round {
    Time began;
    std::size_t most_running = 0;
    bool held_back = false;
    bool cleared = false;
    bool lacked_time = false;
  };
  // A run of cuts for one gauge: how many ran before the first, and the worst strain since, with
  // how many ran then.
  struct Retreat {
    const Gauge* gauge = nullptr;
    Time began;
    double from = 0;
    double strain = 0;
    double running = 0;
  };

  void record(Gauge& gauge, Time now, Duration elapsed);
  void cut(const Gauge& worst);
  bool outlasts_cuts(double strain) const;
  void estimate_join();

  double limit_ = 128;
  // The most that have run in a round whose first hops were quick, with nothing excused.
  double proven_ = 0;
  // For the guard, and then for the vanguards.
  std::array<Gauge, 2> gauges_{Gauge{60ms}, Gauge{200ms}};
  // What a join on a ready stem would lately have taken.
  Duration join_ = 200ms;
  std::optional<Round> round_;
  std::optional<Retreat> retreat_;
  std::optional<Time> slowed_;
  // Less twice those that were late.
  Rate prompt_first_hops_{2s};
  Rate recent_arrivals_{1s};
  // Those that came while the host had room for them.
  Rate easy_arrivals_{30s};
  // As of the last arrival.
  bool load_rose_ = false;
  // In the last round.
  bool strained_ = false;
  // Steps that began before this say nothing of the present limit.
  Time drained_{};
};

}  // namespace lh
