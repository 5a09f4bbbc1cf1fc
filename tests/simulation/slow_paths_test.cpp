// Known issues of slow guards. Each promise here is expected to fail.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "small_network.h"

namespace lh::sim {
namespace {

// How long a first visit takes to open its stream, up to half a minute.
Duration time_visit(SmallNetwork& network, std::uint8_t identity) {
  const auto opened = std::make_shared<bool>();
  network.call(network.services[0], identity,
               [opened](Call& call) { call.on_open = [opened] { *opened = true; }; });
  Duration waited{};
  for (; waited < 30s && !*opened; waited += 50ms) network.run_for(50ms);
  return waited;
}

TEST(SlowPaths, AHostCanTakeALastingDelayForItsGuardsDistance) {
  SmallNetwork network(1);
  ASSERT_LT(time_visit(network, 0), 2s);
  Member& guard = network.hosts_guard(network.services[0]);
  guard.node.machine.set_delay(300ms);
  network.run_for(5min);
  for (std::uint8_t identity = 1; identity <= 20; ++identity)
    ASSERT_LT(time_visit(network, identity), 30s);
  const bool has_left = &network.hosts_guard(network.services[0]) != &guard;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_left), "has_left");
}

TEST(SlowPaths, ALateGuardCanDelayAVisit) {
  SmallNetwork network(1);
  ASSERT_LT(time_visit(network, 0), 2s);
  network.hosts_guard(network.services[0]).node.machine.set_delay(1s);
  const Duration taken = time_visit(network, 1);
  ASSERT_LT(taken, 30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(taken, 2s), "taken");
}

TEST(SlowPaths, ASeldomVisitedHostCanBeSlowToLeaveAFrozenGuard) {
  SmallNetwork network(1);
  ASSERT_LT(time_visit(network, 0), 2s);
  network.run_for(1min);
  network.hosts_guard(network.services[0]).process->freeze(true);
  const Duration taken = time_visit(network, 1);
  ASSERT_LT(taken, 30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(taken, 2s), "taken");
}

}  // namespace
}  // namespace lh::sim
