#include "service/proof_keys.h"

#include <gtest/gtest.h>

#include "support/manual_scheduler.h"
#include "support/temp_folder.h"
#include "support/test_network.h"

namespace lh {
namespace {

// Authorities of 0.5.0 can carry such a vote.
TEST(ProofKeys, AreShownOnceSteadyIsRequiredThoughItHasNotStarted) {
  ManualScheduler clock;
  Random random(1);
  TestNetwork network(random, 4, test_parameters(5));
  const TempFolder folder;
  RosterView view(clock, network.file, folder.path());
  const Identity identity = Identity::create(folder.path(), {.name = "site"});
  ProofKeys keys;
  const auto proves_after = [&](ParameterKey kind, std::chrono::seconds wait) {
    const wire::SetParameter vote{key_for(kind, Capability::kSteady),
                                  value_from(clock.wall() + wait)};
    EXPECT_EQ(view.adopt(network.extend(clock.wall(), {vote})), Adoption::kAdopted);
    clock.advance(2s);
    return keys.find(identity, view, view->calendar().period_at(view.now())) != nullptr;
  };
  EXPECT_FALSE(proves_after(ParameterKey::kStart, 24h));
  EXPECT_TRUE(proves_after(ParameterKey::kRequire, 1s));
}

}  // namespace
}  // namespace lh
