// Both ends are well, but one has no prompt pin left to turn to.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "crypto/address.h"
#include "small_network.h"

namespace lh::sim {
namespace {

constexpr std::size_t kServices = 100;
constexpr int kVisitsASecond = 15;

void keep_stalling(Timer& timer, Process& process) {
  process.freeze(true);
  timer.start(3880ms, [&] {
    process.freeze(false);
    timer.start(120ms, [&] { keep_stalling(timer, process); });
  });
}

class HostOfMany {
 public:
  explicit HostOfMany(std::uint64_t seed) : network_(seed, "", false, "", 72) {
    for (Member& member : network_.cast.members) member.node.machine.set_delay(23ms);
    for (Secret& key : keys_) key = network_.random.draw<Secret>();
    network_.run_for(35s);
    network_.host.process->defer([this] { add_services(); });
    network_.run_for(30s);
  }

  void visit_for(std::chrono::seconds span) {
    for (auto left = span.count() * kVisitsASecond; left > 0; --left, ++begun_) {
      const auto identity = static_cast<std::uint8_t>(begun_ / kServices);
      network_.call(keys_.at(begun_ % kServices), identity, [this](Call& call) {
        call.on_open = [this] { ++served; };
        call.on_failed = [this](const Failure& failure) { ++failed[failure.fault]; };
      });
      network_.run_for(Duration(1s) / kVisitsASecond);
    }
    network_.run_for(30s);
  }

  // The authority is frozen too, so that no late mark settles.
  void stall_two_vanguards_and_slow_the_rest() {
    network_.cast.members.front().process->freeze(true);
    const auto id = [](const Member& each) { return each.history.id; };
    for (const auto& pin : vanguards()) {
      Member& relay = *std::ranges::find(network_.cast.members, pin.id, id);
      if (timers_.size() < 2) {
        keep_stalling(timers_.emplace_back(network_.cast.fabric), *relay.process);
      } else {
        relay.node.machine.set_delay(300ms);
      }
    }
  }

  int served = 0;
  std::map<Fault, int> failed;

 private:
  std::vector<PinnedRelays::Pin> vanguards() {
    const Acting acting(network_.host.node);
    return inside<Host>(network_.host).origin().pins().vanguards.pins;
  }
  void add_services() {
    const BuiltIn backend = [this](const auto&...) {
      return std::make_unique<Talker>(100, network_.at_host);
    };
    for (std::size_t index = 0; index < kServices; ++index) {
      inside<Host>(network_.host)
          .add({.name = "service" + std::to_string(index),
                .ports = {{80, {.built_in = backend}}},
                .key = keys_.at(index),
                .early_data = true});
    }
  }

  std::array<Secret, kServices> keys_;
  std::size_t begun_ = 0;
  SmallNetwork network_;
  std::list<Timer> timers_;
};

TEST(SlowVanguards, MakeNoHostThatHasRoomSayBusy) {
  HostOfMany host(1);
  host.visit_for(10s);
  ASSERT_EQ(host.served, 10 * kVisitsASecond);
  host.stall_two_vanguards_and_slow_the_rest();
  host.visit_for(40s);
  EXPECT_EQ(host.failed[Fault::kBusy], 0);
}

// Whether a stream lasts once its client's first two guards are frozen.
bool outlasts_two_guards(std::uint64_t seed, bool third_stalls) {
  SmallNetwork network(seed, "", false, "", 72);
  for (Member& member : network.cast.members) member.node.machine.set_delay(23ms);
  network.answer_size.reset();
  network.run_for(35s);
  network.hold_stream(network.services[0], 1);
  network.run_for(5s);
  EXPECT_EQ(network.at_host.open, 1);

  const auto guard = [&](std::size_t place) -> Process& {
    const Acting acting(network.client.node);
    const Colour colour = other(colour_of(IdentityKey(network.services[0]).public_key()));
    const NodeId id =
        inside<Client>(network.client).origin().pins().guards_of(colour).pins[place].id;
    return *std::ranges::find(network.cast.members, id, [](const Member& each) {
              return each.history.id;
            })->process;
  };
  Timer stalls(network.cast.fabric);
  if (third_stalls) keep_stalling(stalls, guard(2));
  for (const std::size_t place : {0, 1}) guard(place).freeze(true);
  network.run_for(70s);
  return network.at_client.open == 1;
}

TEST(LastGuard, CarriesTheStreamsOfTwoThatAreLost) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) EXPECT_TRUE(outlasts_two_guards(seed, false));
}

// A known issue, on about a fifth of the seeds. Which of them changes with any timing.
TEST(LastGuard, CanBeTooSlowToResumeAStreamIfItStalls) {
  int reset = 0;
  for (std::uint64_t seed = 1; seed <= 40 && reset == 0; ++seed)
    reset += outlasts_two_guards(seed, true) ? 0 : 1;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reset, 0), "reset");
}

}  // namespace
}  // namespace lh::sim
