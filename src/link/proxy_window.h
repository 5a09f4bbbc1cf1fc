#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/time.h"

namespace lh {

// Bounds the cells in flight on a link whose socket ends at a proxy or a transport. That program
// takes all that it is given, so the queue for a thin line would stand in its buffers, where no
// quiet channel can pass. Pings among the cells show what has reached the peer, and how late.
class ProxyWindow {
 public:
  // The pings that time a link have lower numbers.
  static constexpr std::uint32_t kFirstPing = (1U << 30) + 1;

  bool full() const { return sent_ - arrived_ >= size_; }
  // A cell is leaving. Returns a ping that must follow it, if one is due.
  [[nodiscard]] std::optional<std::uint32_t> send(Time now);
  // Any pong may be given. False unless it answers one of those pings.
  bool hear(std::uint32_t pong, Time now);

 private:
  struct Mark {
    std::uint32_t ping;
    std::uint64_t cells;
    Time sent;
  };

  std::uint64_t size_ = 64;
  std::uint64_t sent_ = 0;
  std::uint64_t marked_ = 0;
  std::uint64_t arrived_ = 0;
  std::uint32_t marks_made_ = 0;
  // The round trip with no queue of this link's making.
  Duration unloaded_ = Duration::max();
  std::deque<Mark> marks_;
};

}  // namespace lh
