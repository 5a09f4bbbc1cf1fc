#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "client/client.h"
#include "director.h"
#include "running.h"

namespace lh::sim {
namespace {

constexpr std::string_view kNetwork = R"(
duration_s = 120
warm_up_s = 30
lead_in_s = 0
[[machines]]
name = "network"
count = 4
authorities = 1
relays = {}
[[machines]]
name = "far"
delay_ms = 150
)";

// A distant client, which fetches an address that nobody runs.
struct Fetcher {
  explicit Fetcher(int relays)
      : cast(Scenario::parse(fmt::format(kNetwork, relays), "network"), 1) {}
  Fetcher(const Fetcher&) = delete;
  Fetcher& operator=(const Fetcher&) = delete;
  ~Fetcher() {
    const Acting acting(member.node);
    fetch.reset();
  }

  Member& add_client() {
    cast.fabric.run_until(cast.zero);
    return cast.add(*cast.machines[1][0], 1, Role::kClient);
  }
  void run_for(Duration span) { cast.fabric.run_until(cast.fabric.now() + span); }
  void freeze_network(bool frozen) {
    for (Member& other : cast.members) {
      if (&other != &member) other.process->freeze(frozen);
    }
  }
  void start() { launch<Client>(member, {.origin = {.network = cast.network, .state = kState}}); }
  void restart(const Task& meanwhile = [] {}) {
    start();
    run_for(20s);
    kill(member);
    meanwhile();
    start();
    member.process->defer([this] { inside<Client>(member).on_ready = [this] { ready = true; }; });
  }
  Json status() {
    const Acting acting(member.node);
    return inside<Client>(member).status();
  }
  std::uint64_t dials() const {
    std::uint64_t all = 0;
    for (const Usage& slice : member.node.machine.meter().slices()) all += slice.connections;
    return all;
  }
  void begin_fetch() {
    member.process->defer([this] {
      inside<Client>(member).on_ready = [this] { ready = true; };
      fetch = inside<Client>(member).fetch(IdentityKey(Secret::generate()).public_key());
      fetch->on_failed = [this](const Failure& failure) { fault = failure.fault; };
    });
  }

  Cast cast;
  Director director{cast, false};
  Member& member = add_client();
  std::unique_ptr<Fetch> fetch;
  std::optional<Fault> fault;
  bool ready = false;
};

TEST(Fetch, CountsTheWaitForItsClientTowardsItsTime) {
  Fetcher client(24);
  client.freeze_network(true);
  client.start();
  client.begin_fetch();
  client.run_for(8s);
  client.freeze_network(false);
  while (!client.ready && !client.fault) client.run_for(1ms);
  client.freeze_network(true);
  client.cast.fabric.run_until(client.cast.zero + 25s + 100ms);
  EXPECT_EQ(client.fault, Fault::kTimeout);
}

TEST(RestartedClient, IsReadyAtOnceAndDialsNobodyUntilItsRestEnds) {
  Fetcher client(80);
  client.restart();
  client.run_for(1s);
  EXPECT_TRUE(client.ready);
  EXPECT_TRUE(client.status().contains("resting"));
  EXPECT_EQ(client.status()["circuits"], 0);
  client.run_for(2min);
  EXPECT_FALSE(client.status().contains("resting"));
  EXPECT_TRUE(client.status()["healthy"]);
  EXPECT_EQ(client.status()["stems"]["started"], 0);
}

TEST(RestartedClient, IsNotReadyWhileItsMachineIsOffline) {
  Fetcher client(80);
  client.restart([&] {
    client.member.node.has_routes = false;
    client.member.node.machine.cut();
  });
  client.run_for(5s);
  EXPECT_FALSE(client.ready);
  EXPECT_FALSE(client.status()["healthy"]);
}

TEST(RestartedClient, StaysHealthyAsItsRestEnds) {
  Fetcher client(80);
  client.restart();
  for (Duration passed{}; passed < 1min; passed += 100ms) {
    client.run_for(100ms);
    ASSERT_TRUE(client.status()["healthy"]) << in_seconds(passed);
  }
  EXPECT_FALSE(client.status().contains("resting"));
}

TEST(RestartedClient, ThatIsSuspendedDuringItsRestDialsOnlyItsFirstGuards) {
  Fetcher client(80);
  client.restart();
  client.run_for(100ms);
  client.member.process->freeze(true);
  client.run_for(80s);
  const std::uint64_t before = client.dials();
  client.member.process->freeze(false);
  client.run_for(10s);
  EXPECT_EQ(client.dials() - before, 2U);
}

TEST(Fetch, EndsTheRestOfAClientThatRestartedInACrowd) {
  Fetcher client(80);
  client.start();
  client.run_for(20s);
  kill(client.member);
  client.freeze_network(true);
  client.start();
  client.run_for(1500ms);
  client.freeze_network(false);
  client.begin_fetch();
  client.run_for(10s);
  EXPECT_EQ(client.fault, Fault::kNotFound);
}

}  // namespace
}  // namespace lh::sim
