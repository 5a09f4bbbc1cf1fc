#include "crypto/fork_chain.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "base/random.h"
#include "crypto/hash.h"

namespace lh {
namespace {

Secret example_seed() {
  Secret seed;
  seed.bytes.fill(1);
  return seed;
}

// The example in docs/protocol/trunks.md, which was worked out with Python's hmac.
TEST(ForkChain, MatchesTheSpecification) {
  ForkChain chain(example_seed(), 1);
  ForkSalt salt;
  salt.bytes.fill(2);
  const ForkKeys keys = chain.take(3, salt).value();
  EXPECT_EQ(to_hex(chain.id().bytes), "752bd755d35b20b20b35a0b1e9fce258");
  EXPECT_EQ(to_hex(keys.request.bytes),
            "5703518d2b71d2e3eb9f021e7b73448650d0133e374320b2bcc1b36d1041a59d");
  EXPECT_EQ(to_hex(keys.out.bytes),
            "8cdc85542f23aa1e5830657ad7d14fa8d11aebe0cd6027da95201e53d29c5523");
  EXPECT_EQ(to_hex(keys.back.bytes),
            "6caaca98d515d7a33ba702f90c8d067d741bdfab6a324d0053d5d71fc6c51c3f");
}

// Each key starts one count of nonces, so distinct keys mean that no pair of them is used twice.
// The salt is constant here, as it would be if the random bytes had failed.
TEST(ForkChain, NoKeyIsGivenTwice) {
  std::set<ByteArray<32>> seen;
  for (const std::uint8_t position : {0, 1, 2}) {
    ForkChain chain(example_seed(), position);
    for (int i = 0; i < 10'000; ++i) {
      const ForkKeys keys = chain.take(chain.next(), {}).value();
      for (const Secret& key : {keys.request, keys.out, keys.back}) {
        ASSERT_TRUE(seen.insert(key.bytes).second);
      }
    }
  }
}

// As after a virtual machine is put back to a snapshot.
TEST(ForkChain, AStepThatIsTakenAgainWithANewSaltHasNewKeys) {
  EXPECT_NE(ForkChain(example_seed(), 0).take(0, ForkSalt{{1}}).value().request,
            ForkChain(example_seed(), 0).take(0, ForkSalt{{2}}).value().request);
}

TEST(ForkChain, AHopFollowsAnOriginAcrossLostSteps) {
  ForkChain origin(example_seed(), 0);
  ForkChain hop(example_seed(), 0);
  for (const int lost : {0, 1, 256, 0, 7}) {
    for (int i = 0; i < lost; ++i) ASSERT_TRUE(origin.take(origin.next(), {}));
    const std::uint64_t step = origin.next();
    const Bytes sealed = origin.take(step, {}).value().seal_request(bytes_of("next"));
    EXPECT_EQ(text_of(hop.take(step, {}).value().open_request(sealed).value()), "next");
  }
}

TEST(ForkChain, RefusesAStepThatIsSpentSkippedOrTooFarAhead) {
  ForkChain chain(example_seed(), 0);
  ASSERT_TRUE(chain.take(5, {}));
  for (const std::uint64_t step : {0UL, 4UL, 5UL, 6UL + 257, UINT64_MAX}) {
    EXPECT_FALSE(chain.take(step, {})) << step;
  }
  EXPECT_TRUE(chain.take(6 + 256, {}));
}

TEST(ForkChain, ItsMemoryHoldsNothingOfSpentSteps) {
  alignas(ForkChain) ByteArray<sizeof(ForkChain)> memory{};
  const auto holds = [&](const Secret& secret) {
    return !std::ranges::search(memory, ByteSpan(secret.bytes).first(8)).empty();
  };
  auto* chain = new (memory.data()) ForkChain(example_seed(), 0);
  const ForkKeys keys = chain->take(3, {}).value();
  Secret link = example_seed();
  for (int step = 0; step <= 3; ++step, link = derive(link, "fork next", {})) {
    EXPECT_FALSE(holds(link) || holds(derive(link, "fork step", {}))) << step;
  }
  EXPECT_FALSE(holds(keys.request) || holds(keys.out) || holds(keys.back));
  EXPECT_TRUE(holds(link));
  chain->~ForkChain();
  EXPECT_FALSE(holds(link));
}

}  // namespace
}  // namespace lh
