// What someone gains who can delay a host's guard from elsewhere: the figures of the threat model.
#include <gtest/gtest.h>

#include "crypto/address.h"
#include "small_network.h"
#include "support/setting.h"

namespace lh::sim {
namespace {

// It visits twice a second, and times a request on one more session as often.
class Attacker {
 public:
  struct Seen {
    // The median of that session's round trips.
    Duration round_trip{};
    // Of the time, for which the host's new circuits took another guard.
    double share_elsewhere = 0;
  };

  explicit Attacker(std::uint64_t seed) : network_(seed) {
    network_.answer_size = 100;
    guard_ = &network_.hosts_guard(service());
    watch(5s);
  }

  Seen watch(Duration span, Duration delay = {}) {
    Machine& machine = guard_->node.machine;
    const Duration usual = machine.hardware().delay;
    machine.set_delay(usual + delay);
    const auto steps = static_cast<std::size_t>(span / kGap);
    const auto trips = std::make_shared<std::vector<Duration>>(steps, Duration::max());
    double elsewhere = 0;
    for (std::size_t step = 0; step < steps; ++step) {
      network_.call(service(), static_cast<std::uint8_t>(1 + visits_++ % 200), [](Call&) {});
      time_request([trips, step](Duration taken) { trips->at(step) = taken; });
      network_.run_for(kGap);
      if (has_moved()) ++elsewhere;
    }
    machine.set_delay(usual);
    std::ranges::sort(*trips);
    return {trips->at((steps - 1) / 2), elsewhere / static_cast<double>(steps)};
  }
  bool has_moved() { return &network_.hosts_guard(service()) != guard_; }

 private:
  static constexpr Duration kGap = 500ms;

  const Secret& service() const { return network_.services[0]; }
  void time_request(const std::function<void(Duration)>& then) {
    network_.call(service(), 0, [this, then](Call& call) {
      call.on_open = [this, then, began = network_.client.process->now()] {
        then(network_.client.process->now() - began);
      };
    });
  }

  SmallNetwork network_;
  const Member* guard_ = nullptr;
  int visits_ = 0;
};

TEST(DelayedGuard, TimingASessionConfirmsItWithLessDelayThanMovesItsHost) {
  for (std::uint64_t seed = 1; seed <= setting("LH_SCHEDULES", 2); ++seed) {
    Attacker attacker(seed);
    const Duration usual = attacker.watch(2s).round_trip;
    EXPECT_GT(attacker.watch(2s, 10ms).round_trip, usual + 10ms) << seed;
    EXPECT_EQ(attacker.watch(20s, 40ms).share_elsewhere, 0) << seed;
    EXPECT_EQ(attacker.watch(1500ms, 400ms).share_elsewhere, 0) << seed;
  }
}

TEST(DelayedGuard, ASecondGuardKeepsAHostOnlyByDelayingTheFirstAgain) {
  Attacker attacker(1);
  attacker.watch(6s, 150ms);
  EXPECT_EQ(attacker.watch(50s).share_elsewhere, 1);
  attacker.watch(70s);
  EXPECT_FALSE(attacker.has_moved());
}

}  // namespace
}  // namespace lh::sim
