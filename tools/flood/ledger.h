#pragma once

#include <array>
#include <vector>

#include "base/json.h"
#include "base/time.h"

namespace lh::flood {

enum class Outcome : std::uint8_t {
  // The service's greeting came through the rendezvous, and was authentic.
  kServed,
  kBusy,
  // The point said that it has no such service.
  kGone,
  // The service sent a sealed refusal.
  kRefused,
  // A circuit closed first, or the point broke the protocol.
  kLost,
  kSilent,
  kMaxValue = kSilent,
};

// What became of every introduction. It takes 8 bytes for each.
class Ledger {
 public:
  static constexpr Duration kLongestWait = 10s;

  void open(unsigned effort);
  void close(Outcome outcome, bool paid, Duration wait);
  // A reply to an introduction that already had its outcome.
  void count_surplus() { ++surplus_; }

  std::uint64_t outstanding() const { return sent_ - waits_.size(); }
  // Every one was served or told busy, once and within kLongestWait.
  bool balanced() const;
  Json summary() const;

 private:
  std::uint64_t count(Outcome outcome) const { return counts_[static_cast<std::size_t>(outcome)]; }

  std::uint64_t sent_ = 0;
  std::uint64_t surplus_ = 0;
  std::uint64_t paid_ = 0;
  std::uint64_t paid_served_ = 0;
  unsigned highest_effort_ = 0;
  std::array<std::uint64_t, static_cast<std::size_t>(Outcome::kMaxValue) + 1> counts_{};
  std::vector<Duration> waits_;
  Duration longest_{};
};

}  // namespace lh::flood
