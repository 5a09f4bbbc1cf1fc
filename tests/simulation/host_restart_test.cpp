// A lone host whose process ends, and the one that starts in its folder.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <ranges>

#include "client/client.h"
#include "director.h"
#include "running.h"
#include "service/host.h"
#include "support/setting.h"

namespace lh::sim {
namespace {

constexpr std::string_view kNetwork = R"(
duration_s = 900
warm_up_s = 30
lead_in_s = 0
period_s = {}
machines = [{{name = "authority", authorities = 1}}, {{name = "relays", count = 16, relays = 16}},
            {{name = "host"}}, {{name = "client"}}]
)";

struct LoneHost {
  LoneHost(std::uint64_t seed, std::chrono::seconds period, std::size_t count)
      : cast(Scenario::parse(fmt::format(kNetwork, period.count()), "network"), seed) {
    const Acting acting(host.node);
    while (services.size() < count) {
      const Secret key = Secret::generate();
      options.services.push_back({.name = fmt::format("s{}", services.size()), .key = key});
      services.push_back(IdentityKey(key).public_key());
    }
    launch<Host>(host, options);
    run_for(40s);
  }
  LoneHost(const LoneHost&) = delete;
  LoneHost& operator=(const LoneHost&) = delete;
  ~LoneHost() {
    const Acting acting(client.node);
    visits.clear();
  }

  // Once the network is open, or the director would give it a program.
  Member& add(std::size_t group, Role role) {
    cast.fabric.run_until(cast.zero);
    return cast.add(*cast.machines[group][0], group, role);
  }
  void run_for(Duration span) { cast.fabric.run_until(cast.fabric.now() + span); }
  void visit() {
    client.process->defer([this] {
      visits.push_back(inside<Client>(client).check(services.front(), std::nullopt));
      visits.back()->on_done = [this](const Check::Report& report) { served += !report.failure; };
    });
  }
  void stop() {
    host.process->defer([this] { inside<Host>(host).drain(10s, [this] { drained = true; }); });
    for (Duration waited{}; waited < 1min && !drained; waited += 10ms) run_for(10ms);
    ASSERT_TRUE(drained);
    kill(host);
  }
  std::size_t unsettled() {
    const Acting acting(host.node);
    return std::ranges::count_if(options.services, [this](const ServiceConfig& service) {
      return !inside<Host>(host).require(service.name).settled();
    });
  }

  Cast cast;
  Director director{cast, false};
  Member& host = add(2, Role::kHost);
  Member& client = add(3, Role::kClient);
  Host::Options options{.network = cast.network, .state = kState};
  std::vector<ServiceKey> services;
  std::vector<std::unique_ptr<Check>> visits;
  std::size_t served = 0;
  bool drained = false;
};

TEST(LoneHost, AVisitThatBeginsBetweenItsStopAndAPromptStartIsServed) {
  for (const bool has_visited : {false, true}) {
    LoneHost scene(setting("LH_FIRST_SEED", 1), 4h, 1);
    launch<Client>(scene.client, {.origin = {.network = scene.cast.network, .state = kState}});
    scene.run_for(10s);
    if (has_visited) scene.visit();
    scene.run_for(2s);
    scene.stop();
    scene.visit();
    scene.run_for(4s);
    ASSERT_EQ(scene.served, scene.visits.size() - 1);
    launch<Host>(scene.host, scene.options);
    scene.run_for(15s);
    EXPECT_EQ(scene.served, scene.visits.size()) << has_visited;
  }
}

// Whether any service of a new process is settled within the 30 s that a replacement waits for one.
bool settles_after_a_rollover(std::uint64_t seed) {
  LoneHost scene(seed, 60s, 4);
  std::vector<Member*> relays;
  for (Member& member : scene.cast.members) {
    if (member.node.role == Role::kAuthority) kill(member);
    if (member.node.role == Role::kRelay) relays.push_back(&member);
  }
  scene.run_for(3min - scene.host.process->wall().time_since_epoch() % 60s);
  for (const Member* relay : std::span(relays).first(2)) relay->process->freeze(true);
  scene.run_for(12s);
  kill(scene.host);
  launch<Host>(scene.host, scene.options);
  for (Duration waited{}; waited < 30s; waited += 100ms) {
    scene.run_for(100ms);
    if (scene.unsettled() < scene.services.size()) return true;
  }
  return false;
}

TEST(LoneHost, WithoutAuthoritiesANewProcessIsInTimeToReplaceIt) {
  for (std::uint64_t seed = 1; seed <= setting("LH_SCHEDULES", 24); ++seed)
    EXPECT_TRUE(settles_after_a_rollover(seed)) << seed;
}

}  // namespace
}  // namespace lh::sim
