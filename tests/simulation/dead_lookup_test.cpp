// What a lookup of an address that nobody runs costs the network.
#include <gtest/gtest.h>

#include <ranges>

#include "director.h"

namespace lh::sim {
namespace {

constexpr std::string_view kScenario = R"(
duration_s = 30
warm_up_s = 45
lead_in_s = 0
machines = [
  { name = "authority", authorities = 1 },
  { name = "relays", count = 24, relays = 24 },
  { name = "users", clients = 20 },
]
traffic = [{ kind = "dead", rate = 2, until_s = 25 }]
)";

TEST(DeadLookup, TheMiddleSendsAllItsEmptyAnswersInOneCell) {
  Cast cast(Scenario::parse(kScenario, "dead lookups"), 1);
  const Director director(cast, false);
  cast.fabric.run_until(cast.zero + 30s);
  double cells = 0;
  double errands = 0;
  for (const Machine* machine : cast.machines | std::views::join) {
    for (Usage used : machine->meter().slices()) {
      const auto& lookups = used[label_of(Role::kClient, Cause::kDirectory)];
      cells += static_cast<double>(lookups.messages);
      errands += static_cast<double>(lookups.handshakes);
    }
  }
  // Each asks four seats. One cell crosses the stem's three links each way, and two go to a seat.
  // A link that must first be dialled makes a few answers late.
  ASSERT_GT(errands, 100);
  EXPECT_LT(cells / errands * 4, 2 * 3 + 4 * 2 + 2);
  // The director is gone by the time that the nodes stop.
  for (const Member& member : cast.members) member.node.on_log = [](auto...) {};
}

}  // namespace
}  // namespace lh::sim
