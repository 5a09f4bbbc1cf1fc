// One relay has little bandwidth, and it is a host's guard.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "director.h"
#include "guard/pins_file.h"
#include "report.h"
#include "running.h"

namespace lh::sim {
namespace {

constexpr std::string_view kScenario = R"(
duration_s = 30
warm_up_s = 45
lead_in_s = 3
hellos = "separate"
machines = [
  { name = "authority", authorities = 1 },
  { name = "relays", count = 16, relays = 16, queue_ms = 1000 },
  { name = "host", hosts = 1, services = 1 },
  { name = "clients", clients = 200, wrong_clocks = 0 },
]
traffic = [{ kind = "visits", rate = 6, sizes = [1], weights = [1] }]
)";

enum class Standbys { kInReach, kOutOfReach };

// The report's group of all visits.
Json visits_behind(double kilobytes_a_second, Standbys standbys, std::uint64_t seed,
                   std::size_t clients = 200) {
  Scenario scenario = Scenario::parse(kScenario, "slow guard");
  scenario.machines.back().clients = clients;
  Cast cast(scenario, seed);
  const Director director(cast, false);
  const Cast::Service& service = cast.services.at(0);
  const auto guard = [&](std::size_t place) -> Member& {
    const Acting acting(service.host()->node);
    const Pins pins = restore_pins(Path(kState) / "guards", {}).value();
    const NodeId id = pins.guards_of(colour_of(service.address)).pins.at(place).id;
    return *std::ranges::find(cast.members, id, [](const Member& it) { return it.history.id; });
  };
  if (standbys == Standbys::kOutOfReach) {
    cast.fabric.run_until(cast.ramp_end);
    service.host()->node.machine.block_dials();
    // Which ends the link that the host keeps to it.
    kill(guard(1));
    cast.fabric.run_until(cast.ramp_end + 300ms);
    launch_relay(cast, guard(1), 0);
  }
  cast.fabric.run_until(cast.zero);
  guard(0).node.machine.set_line({.up_mbit = kilobytes_a_second * 8 / 1000});
  cast.fabric.run_until(director.end());
  // The director is gone by the time that the nodes stop.
  for (const Member& member : cast.members) member.node.on_log = [](auto...) {};
  return report(cast)["groups"]["all"];
}

int count(const Json& visits, const char* outcome) { return visits["outcomes"].value(outcome, 0); }

void expect_served_or_busy(const Json& visits) {
  const int served = visits["served"];
  EXPECT_GT(served, 0) << visits;
  EXPECT_EQ(served + count(visits, "busy"), visits["started"]) << visits;
}

TEST(SlowGuard, AHostThatHasStandbysServesEveryVisit) {
  // Among many clients the guard falls silent at times. Among few it is only late.
  for (const std::size_t clients : {10, 200}) {
    for (const std::uint64_t seed : {1, 5}) {
      const Json visits = visits_behind(20, Standbys::kInReach, seed, clients);
      EXPECT_EQ(visits["served"], visits["started"]) << clients << " " << seed << " " << visits;
    }
  }
}

TEST(SlowGuard, AHostThatStaysWithItServesOrIsBusy) {
  for (std::uint64_t seed = 1; seed <= 16; ++seed) {
    SCOPED_TRACE(seed);
    const Json visits = visits_behind(60, Standbys::kOutOfReach, seed);
    EXPECT_GT(count(visits, "busy"), 0) << visits;
    expect_served_or_busy(visits);
  }
}

TEST(SlowGuard, AHostIsNotOfflineThoughItsGuardIsTooSlowToKeepItsLinks) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed)
    EXPECT_EQ(count(visits_behind(20, Standbys::kOutOfReach, seed), "offline"), 0) << seed;
}

// A known issue: the promise is expected to fail.
TEST(SlowGuard, VisitsCanTimeOutIfAGuardIsTooSlowToKeepItsLinks) {
  int timeouts = 0;
  for (std::uint64_t seed = 1; seed <= 8 && timeouts == 0; ++seed)
    timeouts = count(visits_behind(20, Standbys::kOutOfReach, seed), "timeout");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(timeouts, 0), "timeouts");
}

// With this seed a ring is announced just as the line slows.
TEST(SlowGuard, AHostServesOrIsBusyThoughItsGuardsCheckInsAreLate) {
  expect_served_or_busy(visits_behind(60, Standbys::kOutOfReach, 2));
}

}  // namespace
}  // namespace lh::sim
