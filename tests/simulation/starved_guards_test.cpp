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
      if (++ticks_ % ticks_per_visit == 0) network.client.process->defer([this] { visit(); });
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

  // A tick is 100 ms.
  int ticks_per_visit = 5;
  int failed_visits = 0;
  std::vector<std::string> log;
  SmallNetwork network;
  const std::vector<Member*> guards = find_guards();

 private:
  static constexpr std::uint8_t kStreams = 8;

  void visit() {
    const Visitor who{{{kStreams, static_cast<std::uint8_t>(ticks_ / ticks_per_visit % 256),
                        static_cast<std::uint8_t>(ticks_ / ticks_per_visit / 256)}},
                      IdentityKey(network.services[0]).public_key()};
    network.calls.push_back(inside<Client>(network.client).connect({who, 80}));
    network.calls.back()->on_failed = [this](const Failure& /*why*/) { ++failed_visits; };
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
TEST(EarlierLoad, ACrowdCanMoveAHostJustAfterItsGuardsLineHasShrunk) {
  bool moved = false;
  for (std::uint64_t seed = 1; seed <= 8 && !moved; ++seed) moved = crowd_moves_host(seed, 300, 5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(moved), "moved");
}

TEST(EarlierLoad, ACrowdDoesNotMoveAHostHalfAMinuteAfterItsGuardsLineHasShrunk) {
  for (std::uint64_t seed = 1; seed <= seeds(3); ++seed)
    EXPECT_FALSE(crowd_moves_host(seed, 300, 30s)) << "seed " << seed;
}

// Each step is small enough to count as carried, so only the guard's room can rule it out.
TEST(EarlierLoad, ARampDoesNotMoveAHostMinutesAfterItsGuardsLineHasShrunk) {
  for (std::uint64_t seed = 1; seed <= seeds(2); ++seed) {
    LoadedHost host(seed);
    host.download(300, 20s);
    host.download(60, 5s);
    host.set_line(0, 350);
    host.download(60, 2min);
    for (std::size_t rate = 70; rate < 500; rate += rate / 8) host.download(rate, 4s);
    EXPECT_THAT(host.log, testing::IsEmpty()) << "seed " << seed;
  }
}

TEST(StarvedGuard, IsLeftUnderALoadThatIsOnlySecondsOld) {
  for (std::uint64_t seed = 1; seed <= seeds(3); ++seed) {
    LoadedHost host(seed);
    host.download(200, 8s);
    host.delay(0, 200ms);
    host.download(200, 5s);
    EXPECT_TRUE(host.uses(1)) << "seed " << seed;
  }
}

// All are late alike, so none is left.
TEST(StarvedGuard, IsLeftThoughAVanguardHasLongBeenLate) {
  for (std::uint64_t seed = 1; seed <= seeds(2); ++seed) {
    LoadedHost host(seed);
    host.freeze_authority();
    for (const auto& pin : inside<Host>(host.network.host).origin().pins().vanguards.pins) {
      Member& vanguard = host.network.relay(pin.id);
      if (std::ranges::count(host.guards, &vanguard) == 0) vanguard.node.machine.set_delay(150ms);
    }
    host.download(0, 5s);
    host.download(200, 20s);
    host.delay(0, 200ms);
    host.download(200, 6s);
    EXPECT_TRUE(host.uses(1)) << "seed " << seed;
  }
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

// The first guard is late only until the host has moved, and the second is starved from then on.
bool fails_visits_behind_second(std::uint64_t seed) {
  LoadedHost host(seed);
  host.freeze_authority();
  host.ticks_per_visit = 1;
  host.download(100, 15s);
  const Duration usual = host.guards[0]->node.machine.hardware().delay;
  host.delay(0, 200ms);
  for (int step = 0; step < 8 && !host.uses(1); ++step) host.download(100, 1s);
  EXPECT_TRUE(host.uses(1)) << "seed " << seed;
  host.delay(0, usual);
  host.guards[1]->node.machine.set_line({.packets = 150});
  host.network.throttle(host.guards[1]->history.id, 24h, 100ms, 35ms);
  // The first is passed over for a minute at least.
  host.download(100, 50s);
  return host.uses(1) && host.failed_visits > 0;
}

// A known issue. That guard has yet to carry the load promptly, so the load may be why it is late.
TEST(StarvedGuard, CanKeepAHostThatHasJustMovedToIt) {
  bool stays = false;
  for (std::uint64_t seed = 1; seed <= 8 && !stays; ++seed)
    stays = fails_visits_behind_second(seed);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(stays), "stays");
}

TEST(StarvedGuard, IsLeftForTheThirdWhileTheOtherIsSilent) {
  for (std::uint64_t seed = 1; seed <= seeds(3); ++seed) {
    LoadedHost host(seed);
    host.freeze_authority();
    host.download(200, 20s);
    host.network.throttle(host.guards[1]->history.id, 24h, 450ms, 50ms);
    host.guards[0]->process->freeze(true);
    host.download(200, 15s);
    EXPECT_TRUE(host.uses(2)) << "seed " << seed;

    host.guards[0]->process->freeze(false);
    host.download(20, 1min);
    EXPECT_TRUE(host.uses(0)) << "seed " << seed;
  }
}

// A known issue. The host cannot tell that from a queue on its own line.
TEST(StarvedGuard, WhoseLineIsSlowCanKeepAHostWhoseOtherGuardIsSilent) {
  LoadedHost host(1);
  host.freeze_authority();
  host.download(200, 20s);
  host.delay(1, 200ms);
  host.guards[0]->process->freeze(true);
  host.download(200, 15s);
  const bool has_left = host.uses(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_left), "has_left");
}

TEST(StarvedGuard, IsLeftForTheThirdOnceATrialHasFoundTheOtherSilent) {
  for (std::uint64_t seed = 1; seed <= seeds(3); ++seed) {
    LoadedHost host(seed);
    host.freeze_authority();
    host.download(100, 20s);
    host.guards[1]->process->freeze(true);
    host.network.throttle(host.guards[0]->history.id, 24h, 450ms, 50ms);
    host.download(100, 15s);
    EXPECT_TRUE(host.uses(2)) << "seed " << seed;
  }
}

TEST(StarvedGuard, IsLeftWithinThreeSecondsUnderALoad) {
  for (std::uint64_t seed = 1; seed <= seeds(3); ++seed) {
    LoadedHost host(seed);
    host.download(200, 8s);
    host.delay(0, 200ms);
    host.download(200, 3s);
    EXPECT_TRUE(host.uses(1)) << "seed " << seed;
  }
}

TEST(StarvedGuard, IsLeftSoonThoughTheOtherWasLateForItsFirstTrial) {
  for (std::uint64_t seed = 1; seed <= seeds(4); ++seed) {
    LoadedHost host(seed);
    host.download(200, 8s);
    const Duration usual = host.guards[1]->node.machine.hardware().delay;
    for (const std::size_t place : {0, 1}) host.delay(place, 200ms);
    host.download(200, 1700ms);
    host.delay(1, usual);
    host.download(200, 3s);
    EXPECT_TRUE(host.uses(1)) << "seed " << seed;
  }
}

// Under a load, since only a host that has tested its line leaves before the queue has grown.
TEST(StarvedGuard, LosesItsHostsPointsIfItsQueueGrowsJustAfterItWasLeft) {
  for (std::uint64_t seed = 1; seed <= seeds(3); ++seed) {
    const auto dials_to_points = std::make_shared<int>();
    LoadedHost host(seed);
    host.freeze_authority();
    host.download(200, 8s);
    inside<Host>(host.network.host).origin().on_path = [=](Colour, const auto& role, const auto&) {
      if (std::holds_alternative<wire::ToIntroPoint>(role)) ++*dials_to_points;
    };
    host.delay(0, 150ms);
    for (int step = 0; step < 50 && !host.uses(1); ++step) host.download(200, 100ms);
    ASSERT_TRUE(host.uses(1)) << "seed " << seed;
    ASSERT_EQ(*dials_to_points, 0) << "seed " << seed;
    host.delay(0, 700ms);
    host.download(200, 1s);
    EXPECT_GT(*dials_to_points, 0) << "seed " << seed;
  }
}

TEST(StarvedGuard, IsNotLeftAfterADelayThatWasOverInASecondAndAHalf) {
  for (std::uint64_t seed = 1; seed <= seeds(3); ++seed) {
    LoadedHost host(seed);
    host.download(20, 8s);
    const Duration usual = host.guards[0]->node.machine.hardware().delay;
    host.delay(0, 200ms);
    host.download(20, 1300ms);
    host.delay(0, usual);
    host.download(20, 10s);
    EXPECT_THAT(host.log, testing::IsEmpty()) << "seed " << seed;
  }
}

TEST(StarvedGuard, ThatKeepsStallingForAThirdOfASecondIsLeft) {
  for (std::uint64_t seed = 1; seed <= seeds(3); ++seed) {
    LoadedHost host(seed);
    host.freeze_authority();
    host.download(0, 5s);
    host.network.throttle(host.guards[0]->history.id, 24h, 660ms, 330ms);
    host.download(0, 20s);
    EXPECT_TRUE(host.uses(1)) << "seed " << seed;
  }
}

// Its second's kernel still accepts connections, but only through that line.
TEST(StarvedGuard, ADelayOnItsLineMakesNoHostDialItsThirdWhileItsSecondIsFrozen) {
  for (std::uint64_t seed = 1; seed <= seeds(3); ++seed) {
    LoadedHost host(seed);
    host.freeze_authority();
    host.guards[1]->process->freeze(true);
    host.download(20, 20s);
    host.network.host.node.machine.set_delay(150ms);
    host.download(20, 30s);
    EXPECT_EQ(host.dials(2), 0) << "seed " << seed;
  }
}

TEST(StarvedGuard, BurstsOnItsLineMakeNoHostDialItsThirdWhileItsSecondIsDown) {
  for (std::uint64_t seed = 1; seed <= seeds(4); ++seed) {
    LoadedHost host(seed);
    kill(*host.guards[1]);
    host.download(100, 20s);
    for (int burst = 0; burst < 60; ++burst) {
      host.network.host.node.machine.set_delay(200ms);
      host.download(100, 1s);
      host.network.host.node.machine.set_delay(0ms);
      host.download(100, 500ms + seed % 4 * 100ms);
    }
    EXPECT_EQ(host.dials(2), 0) << "seed " << seed;
  }
}

// As when another program fills it. To TCP that is just like a guard whose own line is full.
TEST(StarvedGuard, ADelayOnItsLineMakesNoHostDialItsThirdWhileItsSecondIsDown) {
  for (std::uint64_t seed = 1; seed <= seeds(3); ++seed) {
    LoadedHost host(seed);
    kill(*host.guards[1]);
    host.download(20, 20s);
    host.network.host.node.machine.set_delay(150ms);
    host.download(20, 15s);
    EXPECT_EQ(host.dials(2), 0) << "seed " << seed;
  }
}

// Whether it fills the guard or the host's line, at once or by degrees.
TEST(StarvedGuard, NoCrowdMakesAHostDialItsThirdWhileItsSecondIsDown) {
  for (std::uint64_t seed = 1; seed <= seeds(4); ++seed) {
    LoadedHost host(seed);
    host.freeze_authority();
    if (seed % 2 == 0) {
      host.set_line(0, 300);
    } else {
      host.network.host.node.machine.set_line({.up_mbit = 2.4, .down_mbit = 2.4});
    }
    kill(*host.guards[1]);
    host.download(60, 30s);
    for (std::size_t rate = 70; rate < 500 && seed % 4 < 2; rate += rate / 8)
      host.download(rate, 4s);
    host.download(500, 15s);
    EXPECT_TRUE(host.uses(0)) << "seed " << seed;
    EXPECT_EQ(host.dials(2), 0) << "seed " << seed;
  }
}

// A known issue, in about half of the runs. Its line drops the authorities' probes too.
TEST(OverratedGuard, ACrowdCanHaveItMarkedDownAndSoMoveItsHost) {
  bool moved = false;
  for (std::uint64_t seed = 1; seed <= 16 && !moved; ++seed) {
    LoadedHost host(seed);
    host.set_line(0, 300);
    kill(*host.guards[1]);
    host.download(60, 30s);
    for (std::size_t rate = 70; rate < 500; rate += rate / 8) host.download(rate, 4s);
    host.download(500, 15s);
    moved = host.dials(2) > 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(moved), "moved");
}

TEST(DownGuards, AreNotDialledWithoutPauseWhileAnotherLinkHasAQueue) {
  LoadedHost host(4);
  host.set_line(0, 300);
  kill(*host.guards[1]);
  host.download(60, 30s);
  host.download(500, 15s);
  EXPECT_LT(host.dials(1), 20);
}

// Such a line earns the guard two more dials, and no more.
TEST(DownGuards, AreLeftBesideATransferThatFillsAThinLine) {
  SmallNetwork network(1, "up_mbit = 0.4\ndown_mbit = 0.4\nqueue_ms = 200");
  network.cast.members.front().process->freeze(true);
  Member& guard = network.clients_guard(network.services[0]);
  ASSERT_NE(&guard, &network.clients_guard(network.services[1]));
  network.answer_size = 100'000'000;
  network.hold_stream(network.services[1], 0);
  network.run_for(10s);
  network.answer_size = 100;
  guard.process->freeze(true);
  network.visit(24);
  EXPECT_NE(&network.clients_guard(network.services[0]), &guard);
}

TEST(DownGuards, AHostDrawsOneMoreOnceAllOfAColourAreMarkedDown) {
  LoadedHost host(1);
  for (Member* guard : host.guards) guard->process->freeze(true);
  host.download(0, 30s);
  EXPECT_EQ(host.find_guards().size(), Pins::kGuards + 1);
  EXPECT_EQ(host.network.visit(20), 20);
}

// The host has a second loop, with a service of its own in the same colour, and a stream to that.
class TwoLoops {
 public:
  explicit TwoLoops(std::uint64_t seed) : host(seed) {
    SmallNetwork& network = host.network;
    const BuiltIn backend = [this](const auto&...) {
      return std::make_unique<Talker>(std::nullopt, heard_);
    };
    const auto board = std::make_shared<LoopBoard>(1);
    Origin& first = inside<Host>(network.host).origin();
    network.host.process->defer([&first, board] { first.lead_loops(board); });
    const Bytes roster = [&] {
      const Acting acting(network.host.node);
      return first.roster().update_from(0);
    }();
    const ServiceConfig service{
        .name = "third", .ports = {{80, {.built_in = backend}}}, .key = key_};
    launch<Host>(network.other, {.network = network.cast.network,
                                 .state = kState,
                                 .services = {service},
                                 .points_at_seats = true,
                                 .pins = first.pins()});
    network.other.process->defer([this, board, roster, pins = first.pins()] {
      second().follow_first_loop(board, 0);
      second().roster().adopt(roster);
      second().set_pins(pins);
    });
    network.run_for(10s);
    for (std::uint8_t identity = 0; identity < 4; ++identity) network.hold_stream(key_, identity);
    network.run_for(3s);
  }
  TwoLoops(const TwoLoops&) = delete;
  TwoLoops& operator=(const TwoLoops&) = delete;
  ~TwoLoops() { kill(host.network.other); }

  // The first loop has only its visits.
  void download_from_second(std::size_t rate, Duration span) {
    ASSERT_FALSE(heard_.talkers.empty());
    for (; span > 0s; span -= 100ms) {
      host.network.other.process->defer([this, rate] {
        for (Talker* talker : heard_.talkers) talker->say(rate * 100 / heard_.talkers.size());
      });
      host.download(0, 100ms);
    }
  }
  bool both_use(std::size_t place) {
    const bool first_does = host.uses(place);
    const Acting acting(host.network.other.node);
    const auto trunk = second().guard_trunk(colour_of(IdentityKey(key_).public_key()));
    return first_does && trunk && trunk->guard().id == host.guards[place]->history.id;
  }

  LoadedHost host;

 private:
  Secret draw_key() {
    const Acting acting(host.network.host.node);
    const auto colour = [](const Secret& key) { return colour_of(IdentityKey(key).public_key()); };
    Random random(2);
    auto key = random.draw<Secret>();
    while (colour(key) != colour(host.network.services[0])) key = random.draw<Secret>();
    return key;
  }
  Origin& second() { return inside<Host>(host.network.other).origin(); }

  const Secret key_ = draw_key();
  Heard heard_;
};

TEST(SeveralLoops, LeaveALateGuardTogetherAndReturnTogether) {
  for (std::uint64_t seed = 1; seed <= seeds(2); ++seed) {
    TwoLoops loops(seed);
    loops.host.freeze_authority();
    loops.download_from_second(100, 15s);
    loops.host.delay(0, 150ms);
    loops.download_from_second(100, 10s);
    EXPECT_TRUE(loops.both_use(1)) << "seed " << seed;

    loops.host.delay(0, 2ms);
    loops.host.network.run_for(2min);
    EXPECT_TRUE(loops.both_use(0)) << "seed " << seed;
  }
}

TEST(SeveralLoops, AreNotMovedByALoadThatOnlyOneOfThemCarries) {
  for (std::uint64_t seed = 1; seed <= seeds(3); ++seed) {
    TwoLoops loops(seed);
    loops.host.freeze_authority();
    loops.host.guards[0]->node.machine.set_line({.up_mbit = 4, .down_mbit = 4});
    loops.download_from_second(20, 10s);
    loops.download_from_second(1000, 20s);
    EXPECT_THAT(loops.host.log, testing::Not(testing::Contains(testing::HasSubstr("is late"))))
        << "seed " << seed;
  }
}

// Its load is then unknown, and may be why.
TEST(SeveralLoops, StayWithALateGuardWhileOneOfThemStandsStill) {
  TwoLoops loops(1);
  loops.host.freeze_authority();
  loops.host.network.other.process->freeze(true);
  loops.host.delay(0, 150ms);
  loops.host.download(0, 10s);
  EXPECT_TRUE(loops.host.uses(0));
}

// A client or a host that has its guards, and starts while `strike` has its way with the network.
template <class Inside>
class NewNode {
 public:
  NewNode(std::uint64_t seed, const std::function<void(SmallNetwork&, const Pins&)>& strike)
      : network_(seed) {
    launch<Inside>(network_.other, options());
    network_.run_for(5s);
    const Pins pins = inside<Inside>(network_.other).origin().pins();
    kill(network_.other);
    network_.cast.members.front().process->freeze(true);
    strike(network_, pins);
    network_.run_for(5s);
    launch<Inside>(network_.other, options());
    network_.other.node.machine.stack().on_dial = [this](const Node& to) { dialled.insert(&to); };
    network_.other.node.on_log = [this](log::Level /*level*/, std::string_view line) {
      has_left_guard |= line.starts_with("a guard is late");
    };
  }
  NewNode(const NewNode&) = delete;
  NewNode& operator=(const NewNode&) = delete;
  ~NewNode() {
    network_.other.node.machine.stack().on_dial = [](const Node& /*to*/) {};
    network_.other.node.on_log = [](auto...) {};
  }

  bool is_ready_after(Duration span) {
    network_.run_for(span);
    const Acting acting(network_.other.node);
    return !inside<Inside>(network_.other).origin().trouble();
  }

  std::set<const Node*> dialled;
  bool has_left_guard = false;

 private:
  typename Inside::Options options() const {
    if constexpr (std::is_same_v<Inside, Host>) {
      return {.network = network_.cast.network, .state = kState};
    } else {
      return {.origin = {.network = network_.cast.network, .state = kState}};
    }
  }

  SmallNetwork network_;
};

template <class Inside>
class ANewNode : public testing::Test {};
using Origins = testing::Types<Client, Host>;
TYPED_TEST_SUITE(ANewNode, Origins);

TYPED_TEST(ANewNode, LeavesAGuardThatIsShortOfPackets) {
  for (std::uint64_t seed = 1; seed <= seeds(3); ++seed) {
    NewNode<TypeParam> node(seed, [](SmallNetwork& network, const Pins& pins) {
      network.relay(pins.guards[0].pins[0].id).node.machine.set_line({.packets = 8});
    });
    EXPECT_TRUE(node.is_ready_after(10s)) << "seed " << seed;
  }
}

TYPED_TEST(ANewNode, LeavesAGuardThatHardlyRuns) {
  for (std::uint64_t seed = 1; seed <= seeds(3); ++seed) {
    NewNode<TypeParam> node(seed, [](SmallNetwork& network, const Pins& pins) {
      network.throttle(pins.guards[0].pins[0].id, 24h, 1900ms, 1ms);
    });
    EXPECT_TRUE(node.is_ready_after(10s)) << "seed " << seed;
  }
}

TYPED_TEST(ANewNode, DoesNotBlameItsGuardWhenVanguardsHoldUpItsFirstStem) {
  for (std::uint64_t seed = 1; seed <= seeds(2); ++seed) {
    NewNode<TypeParam> node(seed, [](SmallNetwork& network, const Pins& pins) {
      for (const auto& pin : pins.vanguards.pins) network.relay(pin.id).node.machine.set_delay(2s);
    });
    EXPECT_FALSE(node.is_ready_after(4s)) << "seed " << seed;
    node.is_ready_after(20s);
    EXPECT_FALSE(node.has_left_guard) << "seed " << seed;
  }
}

// With slow vanguards too, so that its guards are timed.
TYPED_TEST(ANewNode, DialsNoOtherGuardOverALongThinLine) {
  for (std::uint64_t seed = 1; seed <= seeds(4); ++seed) {
    NewNode<TypeParam> node(seed, [seed](SmallNetwork& network, const Pins& pins) {
      network.other.node.machine.set_delay(seed % 2 == 0 ? 150ms : 300ms);
      network.other.node.machine.set_line({.up_mbit = 0.25, .down_mbit = 0.25});
      for (const auto& pin : pins.vanguards.pins)
        network.relay(pin.id).node.machine.set_delay(400ms);
    });
    EXPECT_TRUE(node.is_ready_after(30s)) << "seed " << seed;
    EXPECT_EQ(node.dialled.size(), 2U) << "seed " << seed;
  }
}

}  // namespace
}  // namespace lh::sim
