// Authorities measure relays on lines of known rates. The lines are thin, so that it is quick.
#include <gtest/gtest.h>

#include "director.h"
#include "report.h"
#include "support/setting.h"

namespace lh::sim {
namespace {

constexpr std::string_view kIdle = R"(
duration_s = 1
warm_up_s = 45
measuring_s = 550
lead_in_s = 3
machines = [
  { name = "authorities", count = 4, authorities = 4 },
  { name = "honest", count = 10, relays = 10, relay_mbit = 3 },
  { name = "silent", relays = 1, up_mbit = 2.5, queue_ms = 300 },
  { name = "liar", relays = 1, relay_mbit = 100, up_mbit = 1, queue_ms = 300 },
]
)";

// Measuring begins after three minutes. With no pause it would do about six relays.
constexpr std::string_view kInUse = R"(
duration_s = 1
warm_up_s = 270
measuring_s = 1
lead_in_s = 170
machines = [
  { name = "authorities", count = 4, authorities = 4 },
  { name = "relays", count = 32, relays = 32, relay_mbit = 20 },
  { name = "users", hosts = 2, services = 8, clients = 40 },
]
traffic = [{ kind = "visits", rate = 50, sizes = [4000] }]
)";

Json weights_after(std::string_view scenario, std::uint64_t seed = 1) {
  Cast cast(Scenario::parse(scenario, "measuring"), seed);
  const Director director(cast, false);
  cast.fabric.run_until(cast.zero);
  for (const Member& member : cast.members) member.node.on_log = [](auto...) {};
  return report(cast)["weights"];
}

TEST(Measuring, InANetworkThatIsInUseItPausesAfterEachRelay) {
  const Json weights = weights_after(kInUse);
  EXPECT_LE(weights["relays"]["measured"], 2) << weights;
}

TEST(Measuring, WithinTenMinutesEachRelayWeighsWhatItCarries) {
  const Json weights = weights_after(kIdle);
  EXPECT_EQ(weights["honest"]["measured"], 10) << weights;
  EXPECT_EQ(weights["honest"]["median"], 375) << weights;
  EXPECT_NEAR(weights["silent"]["median"].get<int>(), 250, 90) << weights;
  EXPECT_NEAR(weights["liar"]["median"].get<int>(), 100, 40) << weights;
}

TEST(Measuring, NoneOfTenEqualRelaysWeighsAStepTooLittle) {
  for (std::uint64_t seed = 2; seed <= setting("LH_SCHEDULES", 3); ++seed)
    EXPECT_EQ(weights_after(kIdle, seed)["honest"]["least"], 375) << seed;
}

}  // namespace
}  // namespace lh::sim
