// As many hosts as a descriptor lists, which all start and write at once.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "client/client.h"
#include "crypto/client_key_text.h"
#include "director.h"
#include "running.h"
#include "service/host.h"
#include "support/setting.h"

namespace lh::sim {
namespace {

constexpr std::string_view kNetwork = R"(
duration_s = 3600
warm_up_s = 30
lead_in_s = 0
[[machines]]
name = "network"
count = 4
authorities = 1
relays = 24
[[machines]]
name = "hosts"
count = 16
delay_ms = 25
)";

struct SixteenHosts : testing::TestWithParam<bool> {
  SixteenHosts() : cast(Scenario::parse(kNetwork, "network"), setting("LH_FIRST_SEED", 1)) {
    cast.fabric.run_until(cast.zero);
    const Acting acting(cast.members.front().node);
    config.key = Secret::generate();
    if (GetParam()) config.clients = {DhKey::generate().public_key()};
    for (std::size_t i = 0; i < kMostInstances; ++i)
      hosts.push_back(&cast.add(*cast.machines[1][i], 1, Role::kHost));
  }

  void run_for(Duration span) { cast.fabric.run_until(cast.fabric.now() + span); }
  void start(Member& host) const {
    launch<Host>(host, {.network = cast.network, .state = kState, .services = {config}});
  }
  static Service& service(const Member* host) { return inside<Host>(*host).require("site"); }
  std::set<Revision> revisions() const {
    std::set<Revision> all;
    for (const Member* host : hosts) {
      const Acting acting(host->node);
      all.insert(service(host).status()["revision"].get<Revision>());
    }
    return all;
  }
  // Each then asks a seat what it holds.
  void wake_all() {
    for (Member* host : hosts) host->process->defer([host] { service(host).was_absent(true); });
    run_for(20s);
  }
  // How long until that holds for every host, or 2 minutes.
  Duration until_all(const std::function<bool(Service&)>& holds) {
    Duration waited{};
    do {
      run_for(100ms);
      waited += 100ms;
    } while (waited < 2min && !std::ranges::all_of(hosts, [&](const Member* host) {
               const Acting acting(host->node);
               return holds(service(host));
             }));
    return waited;
  }

  Cast cast;
  Director director{cast, false};
  ServiceConfig config{.name = "site", .shared = true};
  std::vector<Member*> hosts;
};

TEST_P(SixteenHosts, AllServeSoonAndThenStopOutbiddingEachOther) {
  for (Member* host : hosts) start(*host);
  const Duration to_serve = until_all([](Service& one) {
    return !one.trouble() && one.membership().siblings().size() == kMostInstances - 1;
  });
  EXPECT_LE(to_serve, 30s);
  run_for(10s);
  wake_all();
  const Revision newest = *revisions().rbegin();
  wake_all();
  EXPECT_EQ(revisions(), std::set{newest});
  fmt::print("All served after {:.1f} s, by revision {}.\n", in_seconds(to_serve),
             count_of(newest));
  if (!config.clients) return;

  const DhPublic client = config.clients->front();
  config.clients->clear();
  hosts.front()->process->defer([&] {
    Host& host = inside<Host>(*hosts.front());
    host.revoke("site", format_client_key(client), [](const auto& /*failure*/) {});
    host.configure({config});
  });
  const Duration to_revoke =
      until_all([&](Service& one) { return one.membership().revocations().has(client); });
  EXPECT_LE(to_revoke, 3s);
  run_for(1s);
  EXPECT_LE(until_all([](Service& one) { return !one.health().contains("trouble"); }), 30s);
  fmt::print("Revoked after {:.1f} s.\n", in_seconds(to_revoke));
}

// Its replacement would otherwise wait for a place that only its own leaving frees.
TEST_P(SixteenHosts, ASeventeenthInstanceIsSettledThoughOneIsLeftOut) {
  hosts.push_back(&cast.add(*cast.machines[1][0], 1, Role::kHost));
  for (Member* host : hosts) start(*host);
  run_for(40s);
  EXPECT_LE(until_all(&Service::settled) / 1s, 30);
}

// As when a host with eight loops is cut off.
TEST_P(SixteenHosts, AStandbyTakesOverInTimeFromEightThatAreLostTogether) {
  const std::vector<Member*> lost(hosts.begin(), hosts.begin() + 8);
  for (Member* host : lost) start(*host);
  run_for(20s);
  hosts = {hosts.back()};
  config.shared = false;
  config.precedence = Precedence::kStandby;
  start(*hosts.front());
  run_for(40s);
  ASSERT_TRUE(service(hosts.front()).standing_by());
  for (const Member* host : lost) host->node.machine.cut();
  EXPECT_LE(until_all([](Service& one) { return !one.trouble(); }) / 1s, 30);
}

TEST_P(SixteenHosts, NoneThatIsWellHasAMomentsTroubleAsOthersJoinAndPublish) {
  const std::vector<Member*> all = std::exchange(hosts, {});
  std::map<std::string, int> troubles;
  const auto watch = [&](Duration span) {
    for (; span > 0s; span -= 20ms) {
      run_for(20ms);
      for (const Member* host : hosts) {
        const Acting acting(host->node);
        const Json health = service(host).health();
        if (service(host).has_been_reachable() && health.contains("trouble"))
          ++troubles[health["trouble"]];
      }
    }
  };
  for (Member* host : std::span(all).first(4)) {
    start(*hosts.emplace_back(host));
    watch(hosts.size() == 1 ? 10s : 300ms);
  }
  watch(20s);
  for (int round = 0; round < 3; ++round) {
    for (Member* host : hosts)
      host->process->defer([host] { service(host).publish([](const auto& /*done*/) {}); });
    watch(20s);
  }
  EXPECT_EQ(troubles, decltype(troubles)());
}

INSTANTIATE_TEST_SUITE_P(PublicAndPrivate, SixteenHosts, testing::Bool());

}  // namespace
}  // namespace lh::sim
