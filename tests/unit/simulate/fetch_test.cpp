#include <gtest/gtest.h>

#include "client/client.h"
#include "director.h"
#include "running.h"

namespace lh::sim {
namespace {

constexpr std::string_view kNetwork = R"(
duration_s = 60
warm_up_s = 30
lead_in_s = 0
[[machines]]
name = "network"
count = 4
authorities = 1
relays = 24
[[machines]]
name = "far"
delay_ms = 150
)";

TEST(Fetch, CountsTheWaitForItsClientTowardsItsTime) {
  Cast cast(Scenario::parse(kNetwork, "network"), 1);
  Director director(cast, false);
  cast.fabric.run_until(cast.zero);
  Member& member = cast.add(*cast.machines[1][0], 1, Role::kClient);
  const auto run_for = [&](Duration span) { cast.fabric.run_until(cast.fabric.now() + span); };
  const auto freeze_network = [&](bool frozen) {
    for (Member& other : cast.members) {
      if (&other != &member) other.process->freeze(frozen);
    }
  };

  freeze_network(true);
  launch<Client>(member, {.origin = {.network = cast.network, .state = kState}});
  std::unique_ptr<Fetch> fetch;
  std::optional<Fault> fault;
  bool ready = false;
  member.process->defer([&] {
    inside<Client>(member).on_ready = [&] { ready = true; };
    fetch = inside<Client>(member).fetch(IdentityKey(Secret::generate()).public_key());
    fetch->on_failed = [&](const Failure& failure) { fault = failure.fault; };
  });
  run_for(8s);
  freeze_network(false);
  while (!ready && !fault) run_for(1ms);
  freeze_network(true);
  cast.fabric.run_until(cast.zero + 25s + 100ms);

  EXPECT_EQ(fault, Fault::kNoQuorum);
  const Acting acting(member.node);
  fetch.reset();
}

}  // namespace
}  // namespace lh::sim
