#include <gtest/gtest.h>

#include "service/saved_service.h"
#include "support/manual_scheduler.h"
#include "support/temp_folder.h"

namespace lh {
namespace {

TEST(SavedServices, ErasesTheFileOfAServiceThatWasRemovedWhileItsHostWasStopped) {
  ManualScheduler clock;
  const TempFolder state;
  const Secret host_id = Secret::generate();
  {
    SavedServices before(clock, state.path(), host_id);
    before.save("kept", {});
    before.save("removed", {});
    clock.advance(1s);
  }
  SavedServices after(clock, state.path(), host_id);
  clock.advance(10s);
  EXPECT_TRUE(after.read("kept"));
  EXPECT_TRUE(exists(state / "points/removed"));
  clock.advance(1min);
  EXPECT_TRUE(exists(state / "points/kept"));
  EXPECT_FALSE(exists(state / "points/removed"));
}

}  // namespace
}  // namespace lh
