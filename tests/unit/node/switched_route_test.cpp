#include "node/switched_route.h"

#include <gtest/gtest.h>

#include "access/access.h"
#include "support/run_loop.h"
#include "support/temp_folder.h"

namespace lh {
namespace {

struct SwitchedRouteTest : testing::Test {
  void open() {
    opening = route.open({}, listener.endpoint(), [this](auto made) { near = std::move(made); });
  }

  TempFolder folder;
  SystemLoop loop;
  Access access{loop, folder.path(), AccessSettings()};
  SwitchedRoute route{loop, access};
  std::unique_ptr<Socket> near;
  std::unique_ptr<Socket> far;
  Listener listener{loop, any_loopback_port(), [this](auto taken) { far = std::move(taken); }};
  Route::Opening opening;
  ByteArray<1> byte{};
};

TEST_F(SwitchedRouteTest, AllowsOnlyThePeersThatItWasLastKeptTo) {
  const auto allows = [&](const NodeId& id) { return route.allows(id, listener.endpoint()); };
  const NodeId first{{1}};
  const NodeId second{{2}};
  EXPECT_TRUE(allows(first) && allows(second));
  route.keep_to({first});
  EXPECT_TRUE(allows(first) && !allows(second));
  route.keep_to({});
  EXPECT_FALSE(allows(first) || allows(second));
}

TEST_F(SwitchedRouteTest, AConnectionIsResetAtOnceButFailsOnlyOnceTheRouteIsOnAgain) {
  open();
  ASSERT_TRUE(run_until(loop, [&] { return near && far; }));
  bool readable = false;
  near->when_readable([&] { readable = true; });
  route.switch_off();
  EXPECT_TRUE(run_until(loop, [&] { return far->read(byte).status == Transfer::kFailed; }));
  EXPECT_EQ(near->write(byte).status, Transfer::kWouldBlock);
  loop.run_ready();
  EXPECT_FALSE(readable);
  route.switch_on();
  loop.run_ready();
  EXPECT_TRUE(readable);
  EXPECT_EQ(near->read(byte).status, Transfer::kFailed);
}

TEST_F(SwitchedRouteTest, ADialWaitsUntilTheRouteIsOn) {
  route.switch_off();
  open();
  run_for(loop, 50ms);
  EXPECT_FALSE(near || far);
  route.switch_on();
  EXPECT_TRUE(run_until(loop, [&] { return near && far; }));
}

TEST(StoppedClock, HoldsBackEveryTimerThatHasADelay) {
  SystemLoop loop;
  Timer prompt(loop);
  Timer delayed(loop);
  loop.stop_clock(true);
  delayed.start(1ns, [] {});
  prompt.start(0s, [] {});
  loop.run_ready();
  EXPECT_TRUE(delayed.running() && !prompt.running());
  loop.stop_clock(false);
  EXPECT_TRUE(run_until(loop, [&] { return !delayed.running(); }));
}

}  // namespace
}  // namespace lh
