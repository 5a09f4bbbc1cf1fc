#include "link/congestion_window.h"

#include <gtest/gtest.h>

#include "support/manual_scheduler.h"

namespace lh {
namespace {

// Links with a round trip of 50 ms, behind one queue that takes `cost_` for each packet.
class CongestionWindowTest : public testing::Test {
 protected:
  struct Peer final : CongestionWindow::Member {
    explicit Peer(CongestionWindowTest& world) : test(world) {}
    Duration quickest() const override { return claimed; }
    std::optional<Duration> overdue(Duration age) const override {
      if (!dead && test.clock_.now() >= acknowledged) return std::nullopt;
      return age - round_trip;
    }
    void on_admitted() override {
      const Time now = test.clock_.now();
      test.queue_ends_ = std::max(test.queue_ends_, now) + test.cost_;
      acknowledged = test.queue_ends_ + 50ms + test.foreign_queue_;
      round_trip += (acknowledged - now - round_trip) / 8;
      test.longest_queue_ = std::max(test.longest_queue_, test.queue_ends_ - now);
      test.longest_hold_ = std::max(test.longest_hold_, now - asked);
      ++test.sent_;
      waiting = false;
    }

    CongestionWindowTest& test;
    bool dead = false;
    bool waiting = false;
    Duration round_trip = 50ms;
    Duration claimed = 50ms;
    Time asked;
    Time acknowledged;
  };

  CongestionWindowTest() {
    for (int i = 0; i < 3000; ++i) peers_.push_back(std::make_shared<Peer>(*this));
  }

  void send(const std::shared_ptr<Peer>& peer,
            CongestionWindow::Kind kind = CongestionWindow::Kind::kRelay) {
    if (!std::exchange(peer->waiting, true)) peer->asked = clock_.now();
    if (shared_window_.admit(peer, kind)) peer->on_admitted();
  }
  // The figures then cover this time alone.
  void offer(int a_second, Duration lasting) {
    longest_queue_ = longest_hold_ = 0s;
    sent_ = 0;
    for (const Time end = clock_.now() + lasting; clock_.now() < end;) {
      send(peers_[next_++ % peers_.size()]);
      clock_.advance(Duration(1s) / a_second);
    }
  }

  ManualScheduler clock_;
  CongestionWindow shared_window_{clock_};
  std::vector<std::shared_ptr<Peer>> peers_;
  std::size_t next_ = 0;
  Duration cost_{};
  Duration foreign_queue_{};
  Time queue_ends_;
  Duration longest_queue_{};
  Duration longest_hold_{};
  int sent_ = 0;
};

TEST_F(CongestionWindowTest, AQuietRelayIsNeverHeld) {
  offer(100, 1min);
  EXPECT_EQ(longest_hold_, 0s);
}

TEST_F(CongestionWindowTest, TheWindowFollowsASuddenCrowd) {
  offer(5000, 2s);
  EXPECT_LT(longest_hold_, 400ms);
  offer(5000, 1min);
  EXPECT_LT(longest_hold_, 50ms);
}

TEST_F(CongestionWindowTest, AnExcessWaitsHereAndTheWayOutStaysBusy) {
  cost_ = 5ms;
  offer(150, 10s);
  offer(400, 2s);
  EXPECT_GT(shared_window_.wait(), 700ms);
  // Without the window it would be 2 s.
  EXPECT_LT(longest_queue_, 400ms);
  EXPECT_GE(sent_, 400);
  offer(100, 5s);
  EXPECT_EQ(shared_window_.wait(), 0s);
}

TEST_F(CongestionWindowTest, NoLinkIsHeldUntilItsPeerWouldCloseIt) {
  cost_ = 100ms;
  offer(100, 20s);
  EXPECT_GE(longest_hold_, CongestionWindow::kLongestHold);
  EXPECT_LT(longest_hold_, CongestionWindow::kLongestHold + 20ms);
}

TEST_F(CongestionWindowTest, DeadPeersDoNotHoldUpTheRest) {
  offer(500, 10s);
  for (std::size_t i = 0; i < peers_.size(); i += 4) peers_[i]->dead = true;
  offer(500, 20s);
  EXPECT_LT(longest_hold_, 400ms);
  EXPECT_GT(sent_, 9900);
}

TEST_F(CongestionWindowTest, AnotherProgramsQueueHoldsNothingOnceTheLinksHaveLearnedIt) {
  peers_.resize(100);
  foreign_queue_ = 300ms;
  offer(40, 1min);
  offer(40, 1min);
  EXPECT_LT(longest_hold_, 100ms);
}

TEST_F(CongestionWindowTest, GuestsShareALittleOfTheWaitAndTakeNoPlace) {
  for (std::size_t i = 0; i < 100; ++i) {
    peers_[i]->dead = true;
    send(peers_[i], CongestionWindow::Kind::kGuest);
  }
  next_ = 100;
  offer(100, 1s);
  EXPECT_EQ(longest_hold_, 0s);

  cost_ = 20ms;
  offer(200, 2s);
  send(peers_[0], CongestionWindow::Kind::kGuest);
  clock_.advance(CongestionWindow::kLongestGuestHold - 20ms);
  EXPECT_TRUE(peers_[0]->waiting);
  clock_.advance(40ms);
  EXPECT_FALSE(peers_[0]->waiting);
}

TEST_F(CongestionWindowTest, APeerCannotKeepItsPlaceByClaimingALongRoundTrip) {
  for (const auto& peer : peers_) peer->claimed = 10s;
  offer(40, 20s);
  EXPECT_LT(longest_hold_, 300ms);
}

TEST_F(CongestionWindowTest, ALinkThatClosesLeavesItsPlace) {
  for (std::size_t i = 0; i < 100; ++i) send(peers_[i]);
  for (std::size_t i = 0; i < 99; ++i) peers_[i].reset();
  clock_.advance(10ms);
  EXPECT_FALSE(peers_[99]->waiting);
}

}  // namespace
}  // namespace lh
