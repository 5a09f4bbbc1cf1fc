// A host that was off during a `revoke` learns of it up to a period after the other has stopped.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "crypto/client_key_text.h"
#include "director.h"
#include "running.h"
#include "service/host.h"
#include "support/setting.h"
#include "wire/stored.h"

namespace lh::sim {
namespace {

constexpr std::chrono::seconds kPeriod = 10min;

constexpr std::string_view kNetwork = R"(
duration_s = 7200
warm_up_s = 30
lead_in_s = 0
period_s = 600
machines = [{name = "network", count = 4, authorities = 1, relays = 24, delay_ms = 12},
            {name = "hosts", count = 2, delay_ms = 12}]
)";

// The parameter is how many seconds into a period the first host stops.
struct RevocationNotesTest : testing::TestWithParam<int> {
  RevocationNotesTest() : cast(Scenario::parse(kNetwork, "network"), setting("LH_FIRST_SEED", 1)) {
    const Acting acting(first.node);
    identity.emplace(Secret::generate());
    clients = {DhKey::generate().public_key(), DhKey::generate().public_key()};
    start(first, Precedence::kNewcomer);
    run_for(20s);
    start(standby, Precedence::kStandby);
    run_for(20s);
    kill(standby);
  }

  Member& add(std::size_t machine) {
    cast.fabric.run_until(cast.zero);
    return cast.add(*cast.machines[1][machine], 1, Role::kHost);
  }
  void run_for(Duration span) { cast.fabric.run_until(cast.fabric.now() + span); }
  WallTime wall() const { return cast.members.front().process->wall(); }
  void run_into_period(Duration phase) {
    run_for((kPeriod + phase - wall().time_since_epoch() % kPeriod) % kPeriod);
  }
  void start(Member& host, Precedence precedence) {
    host.node.on = true;
    const Acting acting(host.node);
    wire::save(service_file(kState, "site", ".signing"),
               SigningKeys::make(*identity, kPeriod, wall(), 9 * kPeriod, {}));
    launch<Host>(host,
                 {.network = cast.network,
                  .state = kState,
                  .services = {{.name = "site", .clients = clients, .precedence = precedence}}});
  }
  void revoke() {
    first.process->defer([this] {
      inside<Host>(first).revoke("site", format_client_key(clients[0]), [](const auto&) {});
    });
    run_for(10s);
  }
  // Those whom the standby admits when it first serves.
  Readers admitted_a_period_later() {
    kill(first);
    run_for(kPeriod - 10s);
    start(standby, Precedence::kStandby);
    for (Duration waited{}; waited < 1min; waited += 1ms) {
      run_for(1ms);
      if (!standby.program) continue;
      const Service& service = inside<Host>(standby).require("site");
      if (service.serving()) return service.membership().readers();
    }
    return std::nullopt;
  }

  Cast cast;
  Director director{cast, false};
  Member& first = add(0);
  Member& standby = add(1);
  std::optional<IdentityKey> identity;
  std::vector<DhPublic> clients;
};

TEST_P(RevocationNotesTest, AStandbyLearnsOfOneThatWasJustMade) {
  run_into_period(GetParam() * 1s - 10s);
  revoke();
  EXPECT_EQ(admitted_a_period_later(), std::vector{clients[1]});
}

TEST_P(RevocationNotesTest, AStandbyLearnsOfOneFromAnEarlierPeriod) {
  revoke();
  run_for(kPeriod);
  run_into_period(GetParam() * 1s);
  EXPECT_EQ(admitted_a_period_later(), std::vector{clients[1]});
}

// At the rollover, before and after the next ring is announced, and just before that ring's period.
INSTANTIATE_TEST_SUITE_P(At, RevocationNotesTest, testing::Values(5, 170, 295, 320, 590));

}  // namespace
}  // namespace lh::sim
