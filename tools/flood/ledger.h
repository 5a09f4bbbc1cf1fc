#pragma once

#include <array>
#include <map>
#include <string>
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
  // The point has the service's registration, and hears nothing from it.
  kUnheard,
  // The service sent a sealed refusal.
  kRefused,
  // The circuit to the point could not be built, or closed before the point had replied.
  kPointUnreached,
  // It closed after the point had said that it held the introduction, and no greeting followed.
  kPointLost,
  // The circuit to the rendezvous could not be built, or closed.
  kRendezvousLost,
  // No try had left, and by its guard's own word that had no room.
  kOverloaded,
  kSilent,
  kMaxValue = kSilent,
};

// What became of every introduction. It takes 8 bytes for each.
class Ledger {
 public:
  static constexpr Duration kLongestWait = 10s;
  static constexpr Duration kLatestRefusal = 9s;
  static constexpr Duration kLongestFromPoint = 9500ms;

  void open(unsigned effort);
  // A try at that point ended so, and another gives the introduction its outcome.
  void repeat(Outcome outcome, const std::string& point);
  // The wait counts from the first try.
  void close(Outcome outcome, bool paid, Duration wait);
  // One has had neither a greeting nor busy in time.
  struct Miss {
    // When it was first sent, in whole tens of seconds of the flood.
    std::int64_t at_s = 0;
    Outcome outcome{};
    // How far its last try had come.
    std::string_view stage;
    // Addresses.
    std::string guard;
    std::string point;
    auto operator<=>(const Miss&) const = default;
  };
  void explain(const Miss& miss) { ++misses_[miss]; }
  // A rendezvous circuit has left by the guard at that address.
  void count_circuit(const std::string& guard) { ++circuits_by_guard_[guard]; }
  // A silent one, whose circuits were never built.
  void count_unsent() { ++unsent_; }
  // A repeat of one that had not left, behind a guard that said that it had no room.
  void count_refused_repeat() { ++refused_repeats_; }
  // An overloaded or silent one has gone on, and been served or told busy.
  void count_answer_afterwards() { ++answers_afterwards_; }
  // A reply to an introduction that already had its outcome.
  void count_surplus() { ++surplus_; }
  // A try has ended, that long after the point said that it held it.
  void time_from_point(Outcome outcome, Duration wait);

  // Every one was served or told busy, once and within kLongestWait.
  bool balanced() const;
  Json summary() const;

 private:
  using Counts = std::array<std::uint64_t, static_cast<std::size_t>(Outcome::kMaxValue) + 1>;
  std::uint64_t count(Outcome outcome) const { return counts_[static_cast<std::size_t>(outcome)]; }
  std::uint64_t repeats(Outcome outcome) const {
    return repeats_[static_cast<std::size_t>(outcome)];
  }

  std::uint64_t sent_ = 0;
  std::uint64_t surplus_ = 0;
  std::uint64_t silent_at_point_ = 0;
  std::uint64_t late_from_point_ = 0;
  std::uint64_t unsent_ = 0;
  std::uint64_t answers_afterwards_ = 0;
  std::uint64_t refused_repeats_ = 0;
  std::uint64_t paid_ = 0;
  std::uint64_t paid_served_ = 0;
  unsigned highest_effort_ = 0;
  Counts counts_{};
  Counts repeats_{};
  std::map<std::string, std::uint64_t> repeats_by_point_;
  std::map<std::string, std::uint64_t> circuits_by_guard_;
  std::map<Miss, std::uint64_t> misses_;
  std::vector<Duration> waits_;
  Duration longest_{};
  Duration longest_refusal_{};
  Duration longest_from_point_{};
};

}  // namespace lh::flood
