// A guard is starved while its user has a load, or is not yet ready. And loads that must not pass
// for that. Set LH_SCHEDULES for more seeds.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "crypto/address.h"
#include "small_network.h"
#include "support/setting.h"

namespace lh::sim {
namespace {

// Visitors download from a host at a rate of their choosing, beside two first visits a second.
class LoadedHost {
 public:
  explicit LoadedHost(std::uint64_t seed) : network(seed) {
    network.answer_size = std::nullopt;
    for (std::uint8_t identity = 0; identity < kStreams; network.run_for(500ms))
      network.hold_stream(network.services[0], identity++);
    network.run_for(2s);
    talkers_ = network.at_host.talkers;
    network.answer_size = 100;
    network.record_hosts_guards(log);
    network.host.node.machine.stack().on_dial = [this](const Node& to) { ++dials_[&to]; };
  }

  std::vector<Member*> find_guards() {
    const Acting acting(network.host.node);
    const Colour colour = colour_of(IdentityKey(network.services[0]).public_key());
    std::vector<Member*> found;
    for (const auto& pin : inside<Host>(network.host).origin().pins().guards_of(colour).pins)
      found.push_back(&network.relay(pin.id));
    return found;
  }
  // In kB/s, which is about cells a second.
  void download(std::size_t rate, Duration span) {
    for (; span > 0s; span -= 100ms, network.run_for(100ms)) {
      network.host.process->defer([this, rate] {
        Talker* talker = *std::next(talkers_.begin(), ticks_ % kStreams);
        if (std::ranges::count(network.at_host.talkers, talker) > 0) talker->say(rate * 100);
      });
      if (++ticks_ % 5 == 0) network.client.process->defer([this] { visit(); });
    }
  }
  void set_line(std::size_t place, double kilobytes) {
    const double mbit = kilobytes / 125;
    guards[place]->node.machine.set_line({.up_mbit = mbit, .down_mbit = mbit});
  }
  void delay(std::size_t place, Duration delay) { guards[place]->node.machine.set_delay(delay); }
  bool uses(std::size_t place) {
    return &network.hosts_guard(network.services[0]) == guards[place];
  }

  int dials(std::size_t place) { return dials_[&guards[place]->node]; }
  // So that the roster has no say.
  void freeze_authority() { network.cast.members.front().process->freeze(true); }

  std::vector<std::string> log;
  SmallNetwork network;
  const std::vector<Member*> guards = find_guards();

 private:
  static constexpr std::uint8_t kStreams = 8;

  void visit() {
    const Visitor who{{{kStreams, static_cast<std::uint8_t>(ticks_ / 5 % 256),
                        static_cast<std::uint8_t>(ticks_ / 5 / 256)}},
                      IdentityKey(network.services[0]).public_key()};
    network.calls.push_back(inside<Client>(network.client).connect({who, 80}));
  }

  std::list<Talker*> talkers_;
  std::map<const Node*, int> dials_;
  int ticks_ = 0;
};

std::uint64_t seeds(std::uint64_t usually) { return setting("LH_SCHEDULES", usually); }

// The guard is still late when it has come to carry little.
TEST(EarlierLoad, VisitorsWhoFillAGuardAndThenStopDoNotMoveItsHost) {
  for (std::uint64_t seed = 1; seed <= seeds(3); ++seed) {
    LoadedHost host(seed);
    host.set_line(0, 300);
    host.download(80, 20s);
    host.download(1000, static_cast<int>(1 + seed % 6) * 1s);
    host.download(0, 15s);
    EXPECT_THAT(host.log, testing::IsEmpty()) << "seed " << seed;
  }
}

// The guard carries `before`, and then its line shrinks to one that a light load does not notice.
bool crowd_moves_host(std::uint64_t seed, std::size_t before, Duration after) {
  LoadedHost host(seed);
  host.download(before, 20s);
  host.download(60, 5s);
  host.set_line(0, 350);
  host.download(60, after);
  EXPECT_THAT(host.log, testing::IsEmpty()) << "seed " << seed;
  host.download(500, 15s);
  return !host.log.empty();
}

// A known issue. To the host this is a guard that was starved under a load that it had carried.
TEST(EarlierLoad, ACrowdCanMoveAHostAfterItsGuardsLineHasShrunk) {
  bool moved = false;
  for (std::uint64_t seed = 1; seed <= 8 && !moved; ++seed) moved = crowd_moves_host(seed, 300, 5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(moved), "moved");
}

// A known issue. The load does not yet count as usual.
TEST(StarvedGuard, CanKeepAHostWhoseLoadIsOnlySecondsOld) {
  LoadedHost host(1);
  host.download(200, 8s);
  host.delay(0, 200ms);
  host.download(200, 5s);
  const bool has_left = host.uses(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_left), "has_left");
}

// A known issue, by design: such a load could fill an honest guard.
TEST(StarvedGuard, CanKeepANodeThatAsksForOverAQuarterOfItsWeight) {
  LoadedHost host(1);
  host.download(800, 10s);
  host.delay(0, 200ms);
  host.download(800, 10s);
  const bool has_left = host.uses(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_left), "has_left");
}

// A known issue. Lateness moves work only between the first two.
TEST(StarvedGuard, CanKeepAHostWhoseOtherGuardIsSilent) {
  LoadedHost host(1);
  host.freeze_authority();
  host.download(200, 20s);
  host.delay(1, 200ms);
  host.guards[0]->process->freeze(true);
  host.download(200, 15s);
  const bool has_left = host.uses(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_left), "has_left");
}

TEST(DownGuards, AreNotDialledWithoutPauseWhileAnotherLinkHasAQueue) {
  LoadedHost host(4);
  host.set_line(0, 300);
  kill(*host.guards[1]);
  host.download(60, 30s);
  host.download(500, 15s);
  EXPECT_LT(host.dials(1), 20);
}

TEST(DownGuards, AHostDrawsOneMoreOnceAllOfAColourAreMarkedDown) {
  LoadedHost host(1);
  for (Member* guard : host.guards) guard->process->freeze(true);
  host.download(0, 30s);
  EXPECT_EQ(host.find_guards().size(), Pins::kGuards + 1);
  EXPECT_EQ(host.network.visit(20), 20);
}

// A client that has its guards, and starts while `strike` has its way with the first.
class NewClient {
 public:
  NewClient(std::uint64_t seed, const std::function<void(SmallNetwork&, const Pins&)>& strike)
      : network_(seed) {
    const Client::Options options{.origin = {.network = network_.cast.network, .state = kState}};
    launch<Client>(network_.other, options);
    network_.run_for(5s);
    const Pins pins = inside<Client>(network_.other).origin().pins();
    kill(network_.other);
    network_.cast.members.front().process->freeze(true);
    strike(network_, pins);
    network_.run_for(5s);
    launch<Client>(network_.other, options);
    network_.other.node.on_log = [this](log::Level /*level*/, std::string_view line) {
      has_left_guard |= line.starts_with("a guard is late");
    };
  }
  NewClient(const NewClient&) = delete;
  NewClient& operator=(const NewClient&) = delete;
  ~NewClient() {
    network_.other.node.on_log = [](auto...) {};
  }

  bool is_ready_after(Duration span) {
    network_.run_for(span);
    const Acting acting(network_.other.node);
    return !inside<Client>(network_.other).origin().trouble();
  }

  bool has_left_guard = false;

 private:
  SmallNetwork network_;
};

// A known issue.
TEST(StarvedGuard, CanKeepAClientThatIsNotYetReady) {
  bool all_ready = true;
  for (std::uint64_t seed = 1; seed <= seeds(4); ++seed) {
    NewClient client(seed, [](SmallNetwork& network, const Pins& pins) {
      network.relay(pins.guards[0].pins[0].id).node.machine.set_line({.packets = 8});
    });
    all_ready &= client.is_ready_after(6s);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(all_ready), "all_ready");
}

TEST(StarvedGuard, IsNotBlamedWhenVanguardsHoldUpTheFirstStem) {
  for (std::uint64_t seed = 1; seed <= seeds(2); ++seed) {
    NewClient client(seed, [](SmallNetwork& network, const Pins& pins) {
      for (const auto& pin : pins.vanguards.pins) network.relay(pin.id).node.machine.set_delay(2s);
    });
    EXPECT_FALSE(client.is_ready_after(4s)) << "seed " << seed;
    client.is_ready_after(20s);
    EXPECT_FALSE(client.has_left_guard) << "seed " << seed;
  }
}

}  // namespace
}  // namespace lh::sim
