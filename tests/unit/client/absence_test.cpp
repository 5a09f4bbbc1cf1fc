#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "mock_network.h"

namespace lh {
namespace {

struct PausedHost : testing::Test, MockNetwork {
  PausedHost() { becomes(0s, Fate::kHeld); }
  void becomes(Duration when, Fate next) {
    after(when, [=, this] { fate = [next](int, int) { return next; }; });
  }
};

TEST_F(PausedHost, IsMetWhenItWakes) {
  becomes(14s, Fate::kMeets);
  run();
  EXPECT_TRUE(met());
}

TEST_F(PausedHost, HasTimeToClearItsBacklog) {
  becomes(11s, Fate::kBusy);
  becomes(13s, Fate::kMeets);
  run();
  EXPECT_TRUE(met());
}

TEST_F(PausedHost, IsBusyIfThatLasts) {
  becomes(11s, Fate::kBusy);
  run();
  EXPECT_EQ(fault(), Fault::kBusy);
  EXPECT_LT(took, 17s);
}

// A known issue: the promise is expected to fail.
TEST_F(PausedHost, CanFailAVisitIfItsCircuitsBreak) {
  short_leases = false;
  becomes(1ms, Fate::kAway);
  becomes(11s, Fate::kMeets);
  run();
  const bool served = met();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(served), "served");
}

// A known issue: the promise is expected to fail.
TEST_F(PausedHost, CanKeepAVisitWaitingForOverEightSeconds) {
  run();
  ASSERT_EQ(fault(), Fault::kTimeout);
  const bool told_in_time = took <= 8s;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(told_in_time), "told_in_time");
}

TEST(Visit, OneWhoseRequestHasLeftIsNotGivenUpForRefusals) {
  using Fate = MockNetwork::Fate;
  MockNetwork network;
  network.overloaded = network.request_sent = true;
  network.fate = [](int, int) { return Fate::kBreaks; };
  network.after(10s, [&] { network.fate = [](int, int) { return Fate::kMeets; }; });
  network.run();
  EXPECT_TRUE(network.met());
}

// A known issue: the promise is expected to fail.
TEST(Visit, InAnOverloadASilentHostsErrorCanComeLate) {
  MockNetwork network;
  network.overloaded = true;
  network.fate = [](int, int) { return MockNetwork::Fate::kStalls; };
  network.run();
  ASSERT_EQ(network.fault(), Fault::kOverloaded);
  const bool in_time = network.took <= 8s;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(in_time), "in_time");
}

}  // namespace
}  // namespace lh
