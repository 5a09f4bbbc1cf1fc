// What becomes of a client's calls when two hosts share an address.
#include <gtest/gtest.h>

#include "client/client.h"
#include "director.h"
#include "running.h"
#include "service/host.h"
#include "support/setting.h"

namespace lh::sim {
namespace {

constexpr std::string_view kNetwork = R"(
duration_s = 600
warm_up_s = 30
lead_in_s = 0
machines = [
  { name = "network", count = 4, authorities = 1, relays = 24 },
  { name = "ends", count = 3 },
]
)";

// An application or backend that has nothing to say.
class Quiet final : public Pipe {
 public:
  Transfer read(MutableBytes /*into*/) override { return {Transfer::kWouldBlock}; }
  Transfer write(ByteSpan bytes) override { return {Transfer::kDone, bytes.size()}; }
  void when_readable(Task /*task*/) override {}
  void when_writable(Task /*task*/) override {}
  void when_reset(Task /*task*/) override {}
  void shut_down_writing() override {}
  void finish() override {}
};

struct SharedHosts : testing::Test {
  SharedHosts() : cast(Scenario::parse(kNetwork, "network"), setting("LH_FIRST_SEED", 1)) {
    const Acting acting(client.node);
    const Secret seed = Secret::generate();
    address = IdentityKey(seed).public_key();
    for (std::size_t i = 0; i < hosts.size(); ++i) {
      const Port port{.built_in = [this, i](const auto& /*alias*/) {
        ++connections.at(i);
        return std::make_unique<Quiet>();
      }};
      // Each also has a port that the other lacks.
      const Ports ports{{80, port}, {81 + i, port}};
      launch<Host>(*hosts.at(i),
                   {.network = cast.network,
                    .state = kState,
                    .services = {{.name = "site", .ports = ports, .key = seed, .shared = true}}});
    }
    launch<Client>(client, {.origin = {.network = cast.network, .state = kState}});
    run_for(30s);
  }
  ~SharedHosts() override {
    const Acting acting(client.node);
    calls.clear();
  }

  Member& add(std::size_t machine, Role role) {
    cast.fabric.run_until(cast.zero);
    return cast.add(*cast.machines[1][machine], 1, role);
  }
  void run_for(Duration span) { cast.fabric.run_until(cast.fabric.now() + span); }
  // It has a request ready, as through the HTTP proxy.
  void connect(std::uint16_t port = 80) {
    client.process->defer([this, port] {
      Call& call =
          *calls.emplace_back(inside<Client>(client).connect({{.service = address}, port}));
      call.early_bytes = [] { return Bytes{1}; };
      call.on_open = [this, &call] {
        ++opened;
        call.attach(std::make_unique<Quiet>());
      };
      call.on_failed = [this](const Failure& failure) { faults.push_back(failure.fault); };
    });
  }

  Cast cast;
  Director director{cast, false};
  std::array<Member*, 2> hosts{&add(0, Role::kHost), &add(1, Role::kHost)};
  Member& client = add(2, Role::kClient);
  ServiceKey address;
  std::array<int, 2> connections{};
  std::vector<std::unique_ptr<Call>> calls;
  int opened = 0;
  std::vector<Fault> faults;
};

TEST_F(SharedHosts, ASessionStaysWithItsHostAndAnswersManyCallsInOneRoundTrip) {
  connect();
  run_for(3s);
  for (int i = 0; i < 10; ++i) connect();
  run_for(450ms);
  EXPECT_EQ(opened, 11);
  run_for(1s);
  EXPECT_EQ(std::ranges::max(connections), 11);
}

TEST_F(SharedHosts, ACallLeavesAFrozenHostWhoseBackendNeverHearsOfIt) {
  connect();
  run_for(3s);
  Member& first = *hosts.at(connections[0] == 1 ? 0 : 1);
  first.process->freeze(true);
  connect();
  run_for(2500ms);
  EXPECT_EQ(opened, 2);
  first.process->freeze(false);
  run_for(20s);
  EXPECT_EQ(connections, (std::array{1, 1}));
  const Acting acting(client.node);
  EXPECT_EQ(inside<Client>(client).status()["streams"], 2) << "the first was not kept";
}

TEST_F(SharedHosts, ACallThatOneRefusesGoesToTheOtherAndNoFurther) {
  for (const std::uint16_t port : {81, 82, 81, 83}) {
    connect(port);
    run_for(5s);
  }
  EXPECT_EQ(connections, (std::array{2, 1}));
  EXPECT_EQ(faults, std::vector{Fault::kRefused});
}

}  // namespace
}  // namespace lh::sim
