#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "base/time.h"

namespace lh {

// Which of a relay's last waits ran out on a peer that was there after all. If many did, the
// network is slow everywhere, and the hedges that late signals bring would only add to that.
template <class Peer>
class FalseAlarms {
 public:
  struct Alarm {
    Peer peer;
    Time at;
  };

  // Nothing for a wait that was answered in time.
  void note(const std::optional<Alarm>& alarm) { waits_.at(next_++ % kWaits) = alarm; }

  // Over a tenth. A peer counts once, so that one slow one cannot hide itself.
  template <class Test>
  bool too_many(const Test& was_false) const {
    std::vector<Peer> peers;
    for (const auto& alarm : waits_) {
      if (alarm && std::ranges::count(peers, alarm->peer) == 0 && was_false(*alarm))
        peers.push_back(alarm->peer);
    }
    return peers.size() > kWaits / 10;
  }

 private:
  static constexpr std::size_t kWaits = 32;

  std::array<std::optional<Alarm>, kWaits> waits_{};
  std::size_t next_ = 0;
};

}  // namespace lh
