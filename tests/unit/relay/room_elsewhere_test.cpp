#include "relay/room_elsewhere.h"

#include <gtest/gtest.h>

#include "support/manual_scheduler.h"

namespace lh {
namespace {

class RoomElsewhereTest : public testing::Test {
 protected:
  void answer(int count, Duration queue) {
    for (int i = 0; i < count; ++i) room_.hear({.queue = queue, .late = 1s, .answered = true});
  }

  ManualScheduler clock_;
  int asked_ = 0;
  RoomElsewhere room_{clock_, [this] { ++asked_; }};
};

TEST_F(RoomElsewhereTest, NeedsTheWordOfFiveMiddlesInSix) {
  answer(4, 0s);
  room_.hear({.answered = false});
  EXPECT_FALSE(room_.exists());
  answer(1, 0s);
  EXPECT_TRUE(room_.exists());
  answer(1, 50ms);
  EXPECT_TRUE(room_.exists());
  answer(1, 50ms);
  EXPECT_FALSE(room_.exists());
}

TEST_F(RoomElsewhereTest, NeitherPollsNorFindsRoomInALullAfterHalfHadNone) {
  answer(3, 50ms);
  clock_.advance(55s);
  answer(6, 0s);
  EXPECT_FALSE(room_.exists());
  EXPECT_EQ(asked_, 0);
  clock_.advance(5s);
  EXPECT_TRUE(room_.exists());
}

TEST_F(RoomElsewhereTest, ForgetsOldAnswers) {
  answer(6, 0s);
  clock_.advance(10s);
  EXPECT_FALSE(room_.exists());
}

TEST_F(RoomElsewhereTest, PollsTwiceASecondAtMostAndOnlyWhileItIsAsked) {
  for (int i = 0; i < 1000; ++i, clock_.advance(10ms)) EXPECT_FALSE(room_.exists());
  EXPECT_EQ(asked_, 6 + 19);
  clock_.advance(1min);
  EXPECT_EQ(asked_, 6 + 19);
}

}  // namespace
}  // namespace lh
