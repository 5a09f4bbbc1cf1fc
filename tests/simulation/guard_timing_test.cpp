// Whether round trips through a host's vanguards show which relay is its guard. The observer knows
// every hop after the guard, and the round trips between all relays.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <complex>

#include "circuit/origin.h"
#include "director.h"

namespace lh::sim {
namespace {

constexpr std::size_t kRelays = 48;
constexpr int kVisits = 60;
constexpr Colour kColour = Colour::kAmber;

// Each relay is at a random place, from 5 to 200 ms from the others.
Scenario scattered(std::uint64_t seed) {
  Dice dice(seed, 0);
  std::string text = "duration_s = 300\nwarm_up_s = 60\nlead_in_s = 0\n";
  text += "[[machines]]\nname = 'a'\nsite = 's0'\nauthorities = 1\n";
  std::vector<std::complex<double>> places;
  for (std::size_t site = 0; site < kRelays; ++site) {
    text += fmt::format("[[machines]]\nname = 'r{0}'\nsite = 's{0}'\nrelays = 1\n", site);
    places.emplace_back(138 * dice.share(), 138 * dice.share());
    for (std::size_t other = 0; other <= site; ++other) {
      text += fmt::format("[[distances]]\nsites = ['s{}', 's{}']\nround_trip_ms = {}\n", site,
                          other, 5 + std::abs(places[site] - places[other]));
    }
  }
  return Scenario::parse(text, "scattered");
}

class Experiment {
 public:
  explicit Experiment(std::uint64_t seed) : cast_(scattered(seed), seed) {
    cast_.fabric.run_until(cast_.zero);
    for (const Member& member : cast_.members) {
      if (member.node.role == Role::kRelay) sites_.emplace(member.history.id, sites_.size());
    }
    Process& process = *(host_.process = std::make_unique<Process>(host_.node));
    host_.node.on = true;
    process.defer([&] {
      origin_.emplace(process,
                      Origin::Options{.kind = Origin::Kind::kHost, .network = cast_.network});
    });
    run_for(20s);
    for (int visit = 0; visit < kVisits; ++visit) {
      process.defer([this] { time_a_join(); });
      run_for(2s);
    }
    // A single join may have waited for a link to be dialled.
    std::erase_if(to_vanguards_, [this](const auto& entry) { return joins_[entry.first] < 5; });
  }
  ~Experiment() {
    const Acting acting(host_.node);
    circuit_.reset();
    origin_.reset();
    host_.node.on = false;
    host_.process.reset();
  }

  // Among the guards of its colour, by how well their distances fit the round trips. 1 is best.
  // Ties count against it, since with too few round trips all would fit alike.
  std::size_t rank_of_guard() const {
    return 1 + std::ranges::count_if(origin_->roster()->relays(), [this](const RelayInfo& relay) {
             return relay.guard && relay.colour == kColour && relay.id != guard_ &&
                    misfit(relay.id) <= misfit(guard_);
           });
  }

 private:
  void run_for(Duration span) { cast_.fabric.run_until(cast_.fabric.now() + span); }
  Duration between(const NodeId& one, const NodeId& other) const {
    return cast_.scenario.round_trips[sites_.at(one)][sites_.at(other)];
  }

  void time_a_join() {
    const NodeId last = origin_->settled().pick(origin_->random(), Purpose::kMeeting)->id;
    circuit_ = origin_->connect(kColour, last, wire::Join{});
    circuit_->on_reply = [this, began = host_.process->now()](ByteSpan /*refusal*/) {
      const std::vector<NodeId>& path = circuit_->path();
      Duration taken = host_.process->now() - began;
      for (std::size_t hop = 2; hop < path.size(); ++hop) {
        if (path[hop - 1] != path[hop]) taken -= between(path[hop - 1], path[hop]);
      }
      guard_ = path[0];
      ++joins_[path[1]];
      Duration& least = to_vanguards_.try_emplace(path[1], taken).first->second;
      least = std::min(least, taken);
    };
  }

  // The host's own distance is unknown, and the same for every vanguard.
  Duration misfit(const NodeId& guard) const {
    if (to_vanguards_.empty()) return 0s;
    std::vector<Duration> rests;
    rests.reserve(to_vanguards_.size());
    for (const auto& [vanguard, taken] : to_vanguards_) {
      rests.push_back(taken - between(guard, vanguard));
    }
    return std::ranges::max(rests) - std::ranges::min(rests);
  }

  Cast cast_;
  Director director_{cast_, false};
  // Not one of the cast, which would be given a program.
  Member host_{cast_.fabric.add_node(*cast_.machines[0][0], Role::kHost)};
  std::map<NodeId, std::size_t> sites_;
  std::optional<Origin> origin_;
  std::unique_ptr<Circuit> circuit_;
  NodeId guard_;
  std::map<NodeId, int> joins_;
  std::map<NodeId, Duration> to_vanguards_;
};

// A known issue: the promise is expected to fail. By chance the rank would be about 8.
TEST(GuardTiming, RoundTripsCanNameAHostsGuard) {
  const std::size_t rank = Experiment(1).rank_of_guard();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(rank, 3U), "rank");
}

}  // namespace
}  // namespace lh::sim
