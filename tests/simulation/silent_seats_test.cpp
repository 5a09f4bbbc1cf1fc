// A known issue: the promise is expected to fail.
#include <gtest/gtest-spi.h>

#include "stolen_keys.h"

namespace lh::sim::keys {
namespace {

// Nobody takes the address back, so the fixture's thief is an honest host.
using SilentSeats = StolenKeys;

TEST_P(SilentSeats, CanKeepAConnectedVisitorFromANewStream) {
  visit(0, true);
  client.node.sabotage.ignores_descriptors = true;
  run_for(3min);
  ASSERT_EQ(at_client.open, 1);
  visit(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(at_thief.bytes, 2U), "bytes");
}

INSTANTIATE_TEST_SUITE_P(OneWay, SilentSeats, testing::Values(Way::kPlain));

}  // namespace
}  // namespace lh::sim::keys
