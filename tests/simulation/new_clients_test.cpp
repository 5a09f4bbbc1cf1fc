#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "client/client.h"
#include "director.h"
#include "running.h"

namespace lh::sim {
namespace {

// It is offered about four times its capacity.
constexpr std::string_view kFullNetwork = R"(
duration_s = 30
warm_up_s = 40
lead_in_s = 0
machines = [{name = "authority", authorities = 1},
            {name = "relays", count = 4, relays = 24, cores = 1, speed = 0.03},
            {name = "users", count = 2, hosts = 2, services = 4, clients = 100},
            {name = "newcomers"}]
traffic = [{kind = "visits", rate = 70, sizes = [100], weights = [1]}]
)";

TEST(NewClients, InAFullNetworkMostAreReadyWithNoStem) {
  Cast cast(Scenario::parse(kFullNetwork, "network"), 1);
  const Director director(cast, false);
  cast.fabric.run_until(cast.zero + 10s);
  std::vector<Member*> clients;
  while (clients.size() < 8) {
    clients.push_back(&cast.add(*cast.machines[3][0], 3, Role::kClient));
    launch<Client>(*clients.back(), {.origin = {.network = cast.network, .state = kState}});
  }
  cast.fabric.run_until(cast.zero + 20s);
  int bare_colours = 0;
  for (Member* client : clients) {
    const Acting acting(client->node);
    const Json status = inside<Client>(*client).status();
    EXPECT_TRUE(status["healthy"]) << status;
    for (const Json& stems : status["ready_stems"]) bare_colours += stems == 0 ? 1 : 0;
  }
  EXPECT_GT(bare_colours, 8);
}

}  // namespace
}  // namespace lh::sim
