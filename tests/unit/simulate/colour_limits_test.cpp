#include <gtest/gtest.h>

#include "client/client.h"
#include "director.h"
#include "running.h"
#include "service/host.h"

namespace lh::sim {
namespace {

constexpr std::string_view kNetwork = R"(
duration_s = 600
warm_up_s = 30
lead_in_s = 0
[[machines]]
name = "network"
count = 4
authorities = 1
relays = 24
[[machines]]
name = "host"
up_mbit = 1
)";

// A host on a thin line, with one service of each colour.
struct ColourLimits : testing::TestWithParam<Colour> {
  ColourLimits() {
    const Acting acting(host.node);
    Host::Options options{.network = cast.network, .state = kState};
    while (services.size() < 2) {
      const Secret seed = Secret::generate();
      const ServiceKey key = IdentityKey(seed).public_key();
      if (!services.emplace(colour_of(key), key).second) continue;
      options.services.push_back({.name = std::string(name_of(colour_of(key))), .key = seed});
    }
    launch<Host>(host, options);
    launch<Client>(client, {.origin = {.network = cast.network, .state = kState}});
  }
  ~ColourLimits() override {
    const Acting acting(client.node);
    visits.clear();
  }

  // Once the network is open, or the director would give it a program.
  Member& add(std::size_t group, Role role) {
    cast.fabric.run_until(cast.zero);
    return cast.add(*cast.machines[group][0], group, role);
  }
  void run_for(Duration span) { cast.fabric.run_until(cast.fabric.now() + span); }

  Cast cast{Scenario::parse(kNetwork, "network"), 1};
  Director director{cast, false};
  Member& host = add(1, Role::kHost);
  Member& client = add(0, Role::kClient);
  std::map<Colour, ServiceKey> services;
  std::vector<std::unique_ptr<Check>> visits;
};

TEST_P(ColourLimits, DelayBehindOneGuardLowersOnlyThatColoursLimitOnJoins) {
  const Colour crowded = GetParam();
  const Colour other = crowded == Colour::kAmber ? Colour::kBlue : Colour::kAmber;
  run_for(10s);
  const Host& running = inside<Host>(host);
  const std::size_t first = running.most_joining(crowded);
  for (int visitor = 0; visitor < 1000 && running.most_joining(crowded) >= first; ++visitor) {
    client.process->defer([this, crowded] {
      visits.push_back(inside<Client>(client).check(services.at(crowded), std::nullopt));
    });
    run_for(10ms);
  }
  EXPECT_LT(running.most_joining(crowded), first);
  EXPECT_EQ(running.most_joining(other), first);
}

INSTANTIATE_TEST_SUITE_P(Each, ColourLimits, testing::Values(Colour::kAmber, Colour::kBlue));

}  // namespace
}  // namespace lh::sim
