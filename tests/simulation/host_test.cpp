#include "service/host.h"

#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <ranges>

#include "client/client.h"
#include "director.h"
#include "guard/pins_file.h"
#include "programs.h"
#include "report.h"
#include "running.h"
#include "support/setting.h"

namespace lh::sim {
namespace {

constexpr std::string_view kNetwork = R"(
duration_s = {2}
warm_up_s = 30
lead_in_s = 0
settling_s = {3}
rollover_s = {4}
[[machines]]
name = "authority"
authorities = 1
[[machines]]
name = "relays"
count = {1}
relays = {1}
[[machines]]
name = "host"
delay_ms = {0}
[[machines]]
name = "client"
)";

// A host with one service of each colour, named after it. Each node has its own machine.
struct OneHost : testing::Test {
  explicit OneHost(int delay_ms = 0, int relays = 24, int seconds = 600, int settling = 2,
                   int rollover = 7200)
      : cast(Scenario::parse(fmt::format(kNetwork, delay_ms, relays, seconds, settling, rollover),
                             "network"),
             setting("LH_FIRST_SEED", 1)) {
    const Acting acting(host.node);
    while (services.size() < 2) {
      const Secret seed = Secret::generate();
      const ServiceKey key = IdentityKey(seed).public_key();
      if (!services.emplace(colour_of(key), key).second) continue;
      options.services.push_back({.name = std::string(name_of(colour_of(key))), .key = seed});
    }
    launch<Host>(host, options);
    launch<Client>(client, {.origin = {.network = cast.network, .state = kState}});
    run_for(40s);
  }
  ~OneHost() override {
    const Acting acting(client.node);
    visits.clear();
  }

  // Once the network is open, or the director would give it a program.
  Member& add(std::size_t group, Role role) {
    cast.fabric.run_until(cast.zero);
    return cast.add(*cast.machines[group][0], group, role);
  }
  void run_for(Duration span) { cast.fabric.run_until(cast.fabric.now() + span); }
  void visit(Colour colour) {
    client.process->defer([this, colour] {
      visits.push_back(inside<Client>(client).check(services.at(colour), std::nullopt));
      visits.back()->on_done = [this](const Check::Report& report) { served += !report.failure; };
    });
  }
  std::vector<Member*> points(Colour colour) {
    const Acting acting(host.node);
    const std::set<std::string> ids =
        inside<Host>(host).require(std::string(name_of(colour))).status()["introduction_points"];
    std::vector<Member*> found;
    for (Member& member : cast.members) {
      if (ids.contains(to_hex(member.history.id.bytes))) found.push_back(&member);
    }
    return found;
  }
  void reset_machines_of_points() {
    const std::vector<Member*> relays = points(Colour::kAmber);
    ASSERT_EQ(relays.size(), 3U);
    for (Member* relay : relays) {
      relay->node.machine.cut();
      kill(*relay);
      relay->node.machine.stack().lose_power();
    }
    run_for(1s);
    for (Member* relay : relays) {
      relay->node.machine.mend();
      relay->node.on = true;
      relay->process = std::make_unique<Process>(relay->node);
      relay->process->defer([this, relay] { relay->program = start_relay(cast, *relay); });
    }
  }
  // Those that the host takes to be working, though their relays have forgotten them.
  std::size_t dead_points() {
    return std::ranges::count_if(points(Colour::kAmber), [](const Member* relay) {
      const Acting acting(relay->node);
      return relay->program->status()["introduction_points"] == 0;
    });
  }
  bool is_reached() {
    visit(Colour::kAmber);
    run_for(15s);
    return served > 0;
  }
  bool is_reached_by_newcomer() {
    {
      const Acting acting(client.node);
      visits.clear();
    }
    kill(client);
    launch<Client>(client, {.origin = {.network = cast.network, .state = kState}});
    served = 0;
    return is_reached();
  }

  Cast cast;
  Director director{cast, false};
  Member& host = add(2, Role::kHost);
  Member& client = add(3, Role::kClient);
  Host::Options options{.network = cast.network, .state = kState};
  std::map<Colour, ServiceKey> services;
  std::vector<std::unique_ptr<Check>> visits;
  int served = 0;
};

TEST_F(OneHost, ItSoonMendsPointsWhoseMachinesWereResetTooBrieflyToBeMarkedDown) {
  reset_machines_of_points();
  run_for(10s);
  EXPECT_EQ(dead_points(), 0U);
  EXPECT_TRUE(is_reached());
}

// With 80 relays a lease lasts minutes.
struct LostHost : OneHost, testing::WithParamInterface<int> {
  LostHost() : OneHost(0, GetParam()) {}

  // Of a visit a second after that, in good ones.
  double cost_after(const Task& loss) {
    // Each counts once for every link that it crosses.
    const auto cells = [this] {
      std::uint64_t sum = 0;
      for (const Machine* machine : cast.machines | std::views::join) {
        for (const Usage& slice : machine->meter().slices()) {
          for (const Cause cause : {Cause::kStem, Cause::kDirectory, Cause::kIntroduction,
                                    Cause::kRendezvous, Cause::kStream, Cause::kClose}) {
            for (const Role role : {Role::kClient, Role::kRelay, Role::kHost})
              sum += slice.causes.at(static_cast<std::size_t>(label_of(role, cause))).messages;
          }
        }
      }
      return sum;
    };
    const auto cost_of_visit = [&](Duration lasting) {
      const std::uint64_t before = cells();
      visit(Colour::kAmber);
      run_for(lasting);
      return cells() - before;
    };
    const std::uint64_t good = cost_of_visit(2s);
    loss();
    run_for(1s);
    std::uint64_t dead = cost_of_visit(kLongestVisit);
    // On the larger network, leave out what is sent in as long a time with no visit.
    if (GetParam() > 24) {
      const std::uint64_t at_rest = cells();
      run_for(kLongestVisit);
      dead -= cells() - at_rest;
    }
    RecordProperty("cells", fmt::format("{} against {}", dead, good));
    EXPECT_EQ(served, 1);
    return static_cast<double>(dead) / static_cast<double>(good);
  }
};

INSTANTIATE_TEST_SUITE_P(, LostHost, testing::Values(24, 80));

TEST_P(LostHost, AVisitAfterItsDeathCostsAtMostThreeGoodOnes) {
  EXPECT_LE(cost_after([this] { kill(host); }), 3);
}

TEST_P(LostHost, AVisitAfterItFreezesCostsAtMostThreeGoodOnes) {
  EXPECT_LE(cost_after([this] { host.process->freeze(true); }), 3);
  host.process->freeze(false);
}

TEST_F(OneHost, ItMendsDeadPointsOfWhichTheRosterSaysNothing) {
  kill(cast.members.front());
  reset_machines_of_points();
  run_for(45s);
  EXPECT_EQ(dead_points(), 0U);
  EXPECT_TRUE(is_reached());
}

// Chance decides whether a knock that waits for a cut to end is lost.
TEST_F(OneHost, ItIsFoundIfARivalDiesAfterTakingOverWhileItsPointsWereCutOff) {
  Member& rival = add(3, Role::kHost);
  ServiceConfig taking = *std::ranges::find(options.services, "amber", &ServiceConfig::name);
  taking.precedence = Precedence::kTakeOver;
  const auto has_taken_over = [&] {
    const Acting acting(rival.node);
    return inside<Host>(rival).require("amber").status()["reachable"] == true;
  };
  for (std::uint64_t trial = 0; trial < setting("LH_SCHEDULES", 8); ++trial) {
    launch<Host>(rival, {.network = cast.network, .state = kState});
    run_for(10s);
    // Or the points are marked down, and the host replaces them.
    cast.members.front().process->freeze(true);
    const std::vector<Member*> relays = points(Colour::kAmber);
    for (Member* relay : relays) relay->node.machine.cut();
    rival.process->defer([&] { inside<Host>(rival).configure({taking}); });
    run_for(10ms);
    for (int step = 0; step < 1000 && !has_taken_over(); ++step) run_for(10ms);
    ASSERT_TRUE(has_taken_over());
    kill(rival);
    for (Member* relay : relays) relay->node.machine.mend();
    run_for(60s);
    ASSERT_TRUE(is_reached_by_newcomer()) << trial;
  }
}

struct QuietHost : OneHost {
  // So that few of its third hops are also its vanguards.
  QuietHost() : OneHost(0, 100) {}
};

// Chance decides which hops carry the points, and whether other circuits show their
// neighbours that they are silent.
TEST_F(QuietHost, WithTheAuthoritiesDownItFindsThatItsThirdHopsAreFrozen) {
  options.pin_third_hop = true;
  const auto restart = [this] {
    kill(host);
    launch<Host>(host, options);
    run_for(40s);
  };
  const auto freeze_third_hops = [this](bool frozen) {
    const Pins pins = [this] {
      const Acting acting(host.node);
      const Digest network = inside<Host>(host).origin().roster().chain().network();
      return restore_pins(Path(kState) / "guards", network).value();
    }();
    // It keeps a way out, by all its vanguards and one third hop.
    for (Member& member : cast.members) {
      const NodeId& id = member.history.id;
      if (pins.third_hops.contains(id) && !pins.vanguards.contains(id) &&
          id != pins.third_hops.pins[0].id)
        member.process->freeze(frozen);
    }
  };
  restart();
  kill(cast.members.front());
  for (int trial = 0; trial < 6; ++trial) {
    freeze_third_hops(true);
    run_for(120s);
    ASSERT_TRUE(points(Colour::kAmber).empty() || is_reached_by_newcomer()) << trial;
    freeze_third_hops(false);
    restart();
  }
}

struct ColourLimits : OneHost, testing::WithParamInterface<Colour> {
  // So that a crowd reaches the limit.
  ColourLimits() : OneHost(400) {}
};

TEST_P(ColourLimits, WhatOneGuardShowsMovesOnlyThatColoursLimitOnJoins) {
  const Colour crowded = GetParam();
  const Colour other = crowded == Colour::kAmber ? Colour::kBlue : Colour::kAmber;
  const Host& running = inside<Host>(host);
  const std::size_t first = running.most_joining(crowded);
  for (int visitor = 0; visitor < 3000 && running.most_joining(crowded) == first; ++visitor) {
    visit(crowded);
    run_for(3ms);
  }
  EXPECT_NE(running.most_joining(crowded), first);
  EXPECT_EQ(running.most_joining(other), first);
}

// The delay is added to the host's timings, since on a thin line chance decides whether a crowd
// ever reaches this limit.
TEST_P(ColourLimits, DelayBehindOneGuardLowersOnlyThatColoursLimitOnJoins) {
  const Colour crowded = GetParam();
  const Colour other = crowded == Colour::kAmber ? Colour::kBlue : Colour::kAmber;
  Host& running = inside<Host>(host);
  auto& on_timed = running.origin().on_guard_timed;
  on_timed = [crowded, told = on_timed](Colour colour, Duration elapsed) {
    told(colour, elapsed + (colour == crowded ? 2s : 0s));
  };
  const std::size_t first = running.most_joining(crowded);
  for (int visitor = 0; visitor < 3000 && running.most_joining(crowded) >= first; ++visitor) {
    visit(crowded);
    run_for(3ms);
  }
  EXPECT_LT(running.most_joining(crowded), first);
  EXPECT_EQ(running.most_joining(other), first);
}

INSTANTIATE_TEST_SUITE_P(Each, ColourLimits, testing::Values(Colour::kAmber, Colour::kBlue));

// It has had no visitor for 15 minutes.
struct UnvisitedHost : OneHost {
  explicit UnvisitedHost(int relays = 24, int settling = 2, int rollover = 7200)
      : OneHost(0, relays, 3600, settling, rollover) {
    run_for(15min);
  }

  // In the next minute. A pulse is about 60, since each beat crosses two links.
  int stem_cells() {
    const auto so_far = [this]() -> int {
      return report(cast)["causes"]["host"]["stem"]["messages"];
    };
    const int before = so_far();
    run_for(1min);
    return so_far() - before;
  }
  Duration time_to_notice_a_silent_guard() {
    const NodeId guard = [this] {
      const Acting acting(host.node);
      const Pins pins = restore_pins(Path(kState) / "guards", {}).value();
      return pins.guards_of(Colour::kAmber).pins.at(0).id;
    }();
    host.node.on_log = [this](log::Level /*level*/, std::string_view line) {
      noticed |= line.find("a guard does not answer") != std::string_view::npos;
    };
    for (const Member& member : cast.members) {
      if (member.history.id == guard) member.node.machine.cut();
    }
    Duration waited{};
    for (; !noticed && waited < 2min; waited += 1s) run_for(1s);
    return waited;
  }

  bool noticed = false;
};

TEST_F(UnvisitedHost, HasNoPulseAndStillLeavesASilentGuard) {
  EXPECT_LT(stem_cells(), 20);
  EXPECT_LE(time_to_notice_a_silent_guard(), 35s);
  EXPECT_TRUE(is_reached());
}

TEST_F(UnvisitedHost, IsAlertAgainBehindTheGuardThatCarriesAVisit) {
  ASSERT_TRUE(is_reached());
  EXPECT_NEAR(stem_cells(), 70, 20);
  EXPECT_LE(time_to_notice_a_silent_guard(), 5s);
}

TEST_F(UnvisitedHost, StaysAlertWhileAnotherHostHasItsKey) {
  Host::Options standby = options;
  for (ServiceConfig& service : standby.services) service.precedence = Precedence::kStandby;
  launch<Host>(cast.add(*cast.machines[3][0], 3, Role::kHost), standby);
  run_for(17min);
  EXPECT_LE(time_to_notice_a_silent_guard(), 5s);
}

TEST_F(UnvisitedHost, KeepsNoCircuitsOfAColourUntilItHasAServiceOfIt) {
  const std::vector<ServiceConfig> both = options.services;
  std::erase_if(options.services, [](const ServiceConfig& it) { return it.name == "amber"; });
  kill(host);
  launch<Host>(host, options);
  run_for(62min);
  EXPECT_EQ(inside<Host>(host).origin().ready_stems(Colour::kAmber), 0U);
  host.process->defer([&] {
    EXPECT_EQ(inside<Host>(host).origin().trouble(), std::nullopt);
    inside<Host>(host).configure(both);
  });
  run_for(5s);
  EXPECT_TRUE(is_reached());
}

// The smallest network on which its guards rest. The next period is too far off to be published.
struct RestingHost : UnvisitedHost {
  RestingHost() : UnvisitedHost(96, 60, 14000) { run_for(2min); }

  struct Cost {
    std::uint64_t roster_cells = 0;
    std::uint64_t wake_ups = 0;
  };
  Cost cost_of(Duration span) {
    const std::size_t first = (cast.fabric.now() - cast.zero) / kSlice;
    run_for(span);
    Cost cost;
    for (const Machine* machine : cast.machines | std::views::join) {
      for (Usage used : std::span(machine->meter().slices()).subspan(first, span / kSlice)) {
        cost.roster_cells += used[label_of(Role::kHost, Cause::kRoster)].messages;
        if (machine == &host.node.machine) cost.wake_ups += used.wake_ups;
      }
    }
    return cost;
  }
};

TEST_F(RestingHost, SeldomWakesAndStillLeavesASilentGuard) {
  const Cost cost = cost_of(5min);
  EXPECT_NEAR(cost.roster_cells, 13, 1);
  // Any timer that ran every 5 s would make as many by itself.
  EXPECT_LT(cost.wake_ups, cost.roster_cells + 60);
  EXPECT_LE(time_to_notice_a_silent_guard(), 60s);
  EXPECT_TRUE(is_reached());
}

// The guard of the other colour can see how old the host's roster is.
TEST_F(RestingHost, AVisitMakesItAlertAndLeavesThePaceOfItsRosterAlone) {
  ASSERT_TRUE(is_reached());
  EXPECT_NEAR(cost_of(3min).roster_cells, 7, 1);
  EXPECT_LE(time_to_notice_a_silent_guard(), 7s);
}

}  // namespace
}  // namespace lh::sim
