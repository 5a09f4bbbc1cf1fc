#pragma once

#include <algorithm>
#include <cstdint>
#include <list>
#include <optional>

#include "base/time.h"

namespace lh::session {

// How many records one circuit may have in flight: what it delivers in a round trip, and a short
// queue more. Relays would queue a minute's worth ahead of a thin line, where nothing can pass it
// or take it back. TCP and the relays' fair queues share out each link, so a window that is too
// large delays only its own session. See journal/delay-window.md.
//
// Counts are of the records that have gone by this circuit, modulo 2^32.
class SendWindow {
 public:
  // What may leave before anything is known of the path. Most transfers end within it.
  static constexpr std::size_t kGuess = 1218;

  SendWindow() = default;
  explicit SendWindow(std::size_t guess) : guess_(static_cast<double>(guess)) {}
  // For a second circuit, which may be far slower than the first and so can shrink further.
  static SendWindow second(std::size_t guess);

  // The size for a circuit that takes the place of this one's.
  std::size_t guess() const { return static_cast<std::size_t>(std::max(size_, guess_)); }
  std::size_t size() const { return static_cast<std::size_t>(exact_size()); }
  // How much longer than the path itself needs the oldest record has been in flight.
  Duration overdue(Time now) const;

  // `count` have now left, and `in_flight` of them are unacknowledged.
  void sent(Time now, std::uint32_t count, std::size_t in_flight);
  void acknowledged(Time now, std::uint32_t count);
  // The times of the first `count` would say nothing of the path.
  void forget_flight(std::uint32_t count);
  // For while someone would notice even a passing queue. It then risks no guess, and queues less.
  void set_gentle(bool gentle) { gentle_ = gentle; }

 private:
  // Records that left together.
  struct Batch {
    Time sent;
    std::uint32_t end = 0;
    std::uint32_t records = 0;
    // Just afterwards.
    std::size_t in_flight = 0;
    double window = 0;
  };
  // The round trip of a record, and how things stood when it left.
  struct Sample {
    Duration delay;
    double in_flight;
    double window;
  };
  // About one round trip. Its least delay shows the queue that stood throughout.
  struct Round {
    Time began;
    Sample quickest;
    std::size_t most_in_flight = 0;
  };
  // When the last of `count` records left, and when it was acknowledged.
  struct Progress {
    std::uint32_t count;
    Time sent;
    Time acknowledged;
  };

  double least_size() const;
  double exact_size() const;
  Duration round_length() const;
  Duration shortest_queue() const;
  Duration longest_queue() const;
  Duration unavoidable_delay() const;
  Duration allowed_delay() const;
  // Forgets them, and returns the batch of the newest.
  std::optional<Batch> take_acknowledged(std::uint32_t count);
  void grow_to(double records, Duration span);
  void time_burst(Time now, std::uint32_t count, const Batch& batch);
  void end_round(const Round& round);
  bool cuts_have_failed(const Sample& standing);

  double size_ = 0;
  // It stands in for the size until the path has proved too slow for it.
  double guess_ = kGuess;
  bool gentle_ = false;
  bool is_second_ = false;
  std::uint32_t sent_ = 0;
  std::list<Batch> flight_;
  // The path's own round trip, the delay that others add to it, and the queue that this may add.
  std::optional<Duration> least_;
  Duration foreign_{};
  Duration queue_{};
  // A receiver whose uplink is full acknowledges seldom.
  Time last_acknowledged_;
  Duration acknowledgement_gap_{};
  std::optional<Round> round_;
  std::optional<Progress> progress_;
  // While cuts follow each other: how things stood before the last ones.
  std::optional<Sample> before_cuts_;
};

}  // namespace lh::session
