// A session loses its circuit while its host is seconds away, as behind a full guard.
#include <gtest/gtest.h>

#include "small_network.h"

namespace lh::sim {
namespace {

bool resumes(std::uint64_t seed, Duration delay) {
  SmallNetwork network(seed);
  network.answer_size.reset();
  network.run_for(35s);
  network.hold_stream(network.services[0], 1);
  network.run_for(5s);
  EXPECT_EQ(network.at_host.open, 1);
  // A queue grows, so that no guard passes for silent.
  for (int step = 1; step <= 10; ++step) {
    network.host.node.machine.set_delay(delay * step / 10);
    network.run_for(3s);
  }
  kill(network.clients_guard(network.services[0]));
  network.run_for(70s);
  return network.at_client.open == 1;
}

TEST(LateResume, IsMetThoughItsPointsHaveGivenUpOnTheHost) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) EXPECT_TRUE(resumes(seed, 6s)) << seed;
}

}  // namespace
}  // namespace lh::sim
