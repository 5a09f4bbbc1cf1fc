// A session loses its circuit while its host is seconds away, as behind a full guard.
#include <gtest/gtest.h>

#include "crypto/address.h"
#include "small_network.h"

namespace lh::sim {
namespace {

// A queue grows, so that no guard passes for silent.
void delay_host(SmallNetwork& network, Duration delay) {
  for (int step = 1; step <= 10; ++step) {
    network.host.node.machine.set_delay(delay * step / 10);
    network.run_for(3s);
  }
}

bool resumes(std::uint64_t seed, Duration delay) {
  SmallNetwork network(seed);
  network.answer_size.reset();
  network.run_for(35s);
  network.hold_stream(network.services[0], 1);
  network.run_for(5s);
  EXPECT_EQ(network.at_host.open, 1);
  delay_host(network, delay);
  kill(network.clients_guard(network.services[0]));
  network.run_for(70s);
  return network.at_client.open == 1;
}

TEST(LateResume, IsMetThoughItsPointsHaveGivenUpOnTheHost) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) EXPECT_TRUE(resumes(seed, 6s)) << seed;
}

// Those that find no stem take two round trips.
TEST(LateResume, NeedsPointsWhoseDialsOutlastALongQueue) {
  SmallNetwork network(1);
  network.run_for(35s);
  delay_host(network, 5s);
  std::vector<std::unique_ptr<PointCircuit>> circuits;
  int opened = 0;
  network.host.process->defer([&] {
    OriginNetwork relays(inside<Host>(network.host).origin(),
                         colour_of(IdentityKey(network.services[0]).public_key()));
    while (circuits.size() < 20)
      circuits.emplace_back(relays.dial(relays.pick({}).value()))->on_open = [&] { ++opened; };
    for (auto& circuit : circuits) circuit->on_closed = [&circuit] { circuit.reset(); };
  });
  network.run_for(25s);
  EXPECT_GE(opened, 18);
  const Acting acting(network.host.node);
  circuits.clear();
}

}  // namespace
}  // namespace lh::sim
