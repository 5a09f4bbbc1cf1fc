// A host that is away for a moment.
#include <gtest/gtest-spi.h>

#include "mock_network.h"

namespace lh {
namespace {

using Fate = MockNetwork::Fate;

// A known issue: the promise is expected to fail.
TEST(Visit, AHostThatPausesFor11SecondsCanFailIt) {
  MockNetwork network;
  network.fate = [](int, int) { return Fate::kUnheard; };
  network.after(11s, [&] { network.fate = [](int, int) { return Fate::kMeets; }; });
  network.run();
  const bool served = network.met();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(served), "served");
}

}  // namespace
}  // namespace lh
