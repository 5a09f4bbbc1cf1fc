#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace lh {

// A shorter delay may be only jitter, or an acknowledgement that waits for data.
inline constexpr Duration kNoticeableQueue = 40ms;

// How long packets queue on this node's own way into the network. TCP backs off on each link alone,
// and a relay has thousands that are nearly idle, so nothing else sees that their sum is too much.
// It is the least delay among the last few links that were drawn, since one late neighbour says
// nothing about this node.
class Lag {
 public:
  // Whether to ping another link now.
  [[nodiscard]] bool draws(Time now);
  // A ping has left, whose pong would come at `due` with no queue.
  void expect(Time due);
  // That pong has come.
  void record(Time due, Time now);
  Duration at(Time now) const;
  // What most of the last pongs queued for, at either end. Where only some lines of a network are
  // full, nearly every circuit crosses one, though most nodes have no lag of their own.
  Duration on_most_links(Time now) const;

  // Bulk fills any queue, and TCP makes it give way, so then nothing else need be held back.
  void count_cell(bool bulk) { bulk_lead_ += bulk ? 1 : -1; }
  bool mostly_bulk() const { return bulk_lead_ > 0; }

 private:
  struct Sample {
    Time due = Time::min();
    std::optional<Time> answered;
    // So far, if its pong has not come. 0 once it is too old to say anything.
    Duration excess(Time now) const;
  };
  // In the order of asking, the newest first. In that of answering, quick links would hide a queue.
  std::array<Sample, 8> samples_{};
  Time drawn_;
  std::size_t asks_to_skip_ = 0;
  // Cells in bulk less other cells. It fades with each draw.
  std::int64_t bulk_lead_ = 0;
};

}  // namespace lh
