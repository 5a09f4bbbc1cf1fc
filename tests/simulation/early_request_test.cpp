// A request goes early only if its circuit wins a race, which real processes cannot count on.
#include <gtest/gtest.h>

#include "small_network.h"

namespace lh::sim {
namespace {

TEST(EarlyRequests, AllGoEarlyOnACalmNetwork) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    int early = 0;
    SmallNetwork network(seed);
    for (std::uint8_t identity = 0; identity < 8; ++identity) {
      network.call(network.services[0], identity, [&](Call& call) {
        call.early_bytes = [] { return Bytes(100); };
        call.on_open = [&] { early += call.sent_early() == 100 ? 1 : 0; };
      });
      network.run_for(3s);
    }
    EXPECT_EQ(early, 8) << seed;
  }
}

}  // namespace
}  // namespace lh::sim
