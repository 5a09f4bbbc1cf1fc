#pragma once

#include "base/rate.h"

namespace lh {

// A relay gives up a link that has stalled for this long, so no backlog is remembered for longer.
inline constexpr Duration kLongestLinkStall = 15s;

// What an origin's link carries, and what it has been seen to have room for.
class Throughput {
 public:
  void count_sent(Time now, std::size_t cells) { count(sent_rate_, now, cells); }
  void count_received(Time now, std::size_t cells);
  // Until then its cells are a test of this node's own, and no load.
  void begin_test(Time until) { tested_until_ = until; }
  // The peer has returned that many cells a second.
  void end_test(Time now, double rate);

  std::uint64_t received() const { return received_; }
  // In cells a second, of the busier direction: when the peer was last heard, and the recent peak.
  // That fades slowly, since a load that has stalled a link is not seen while it does so.
  double rate() const { return rate_when_heard_; }
  double peak(Time now) const;
  // Half of the best test's rate.
  double room() const { return room_; }
  // The most that a cell can take on the line: by `room`, or else at 100 kbit/s.
  Duration cell_time() const;
  // The queue that so slow a line would have by now.
  Duration backlog(Time now) const { return std::max(clear_at_, now) - now; }

 private:
  static constexpr Duration kRateMemory = 2s;

  void count(Rate& direction, Time now, std::size_t cells);

  Rate sent_rate_{kRateMemory};
  Rate received_rate_{kRateMemory};
  double rate_when_heard_ = 0;
  double peak_ = 0;
  double room_ = 0;
  std::uint64_t received_ = 0;
  Time counted_at_;
  Time clear_at_;
  Time tested_until_;
};

}  // namespace lh
