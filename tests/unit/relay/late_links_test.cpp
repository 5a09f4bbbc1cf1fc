#include "relay/late_links.h"

#include <gtest/gtest.h>

#include "support/loopback.h"
#include "support/manual_scheduler.h"
#include "system/system_loop.h"

namespace lh {
namespace {

// The peer's process is held up during the dial, so the link seems to take 600 ms. Waits go by
// `clock_`.
class ALinkThatWasSlowToOpen : public testing::Test {
 protected:
  ALinkThatWasSlowToOpen() {
    links_.probe(next_.peer, [](bool /*alive*/) {});
    run_for(loop_, 600ms);
    EXPECT_TRUE(run_until(loop_, [&] {
      if (links_.quickest(next_.peer.id)) return true;
      run_for(next_loop_, 1ms);
      return false;
    }));
  }

  bool is_called_late(Duration answer) {
    bool late = false;
    LateLinks::Watch watch(late_, next_.peer.id);
    watch.await_reply([&] { late = true; });
    clock_.advance(answer);
    watch.note_reply();
    return late;
  }

  SystemLoop loop_;
  SystemLoop next_loop_;
  ListeningNode next_{next_loop_};
  Links links_{loop_, {}};
  ManualScheduler clock_;
  LateLinks late_{clock_, links_};
};

TEST_F(ALinkThatWasSlowToOpen, IsGivenNoLongerThanAUsualOne) { EXPECT_TRUE(is_called_late(400ms)); }

// TCP's round trip is next to nothing here, as it is behind a proxy.
TEST_F(ALinkThatWasSlowToOpen, GoesByItsAnswersAndNotByTcpAlone) {
  for (int answers = 0; answers < 10; ++answers) EXPECT_FALSE(is_called_late(50ms));
  EXPECT_TRUE(is_called_late(150ms));
}

}  // namespace
}  // namespace lh
