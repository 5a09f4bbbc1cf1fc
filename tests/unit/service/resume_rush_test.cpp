#include "service/resume_rush.h"

#include <gtest/gtest.h>

namespace lh {
namespace {

constexpr Time kBefore = Time{} + 1min;
constexpr Time kLost = Time{} + 1h;

TEST(ResumeRush, VisitorsCanNeitherBeginNorLengthenOne) {
  for (const Time lost : {Time::min(), kLost}) {
    ResumeRush rush;
    for (Time now = kLost; now < kLost + 2min; now += 1s) {
      rush.note_resume(now, kBefore, lost);
      rush.note_turned_away(now);
      EXPECT_EQ(rush.refuses(now), now < lost + 45s);
    }
  }
}

TEST(ResumeRush, AHostWithRoomForAllHasNone) {
  ResumeRush rush;
  rush.note_resume(kLost, kBefore, kLost);
  EXPECT_FALSE(rush.refuses(kLost));
}

TEST(ResumeRush, ItEndsWhenResumesStopComing) {
  ResumeRush rush;
  rush.note_resume(kLost, kBefore, kLost);
  rush.note_turned_away(kLost + 4s);
  EXPECT_TRUE(rush.refuses(kLost + 4s));
  EXPECT_FALSE(rush.refuses(kLost + 5s));
}

TEST(ResumeRush, ASessionCountsOnceAndOnlyIfItIsFromBeforeTheLoss) {
  for (const Time began : {kBefore, kLost + 1s}) {
    ResumeRush rush;
    std::size_t refused = 0;
    Time previous = began;
    for (Time now = kLost + 2s; now < kLost + 45s; now += 100ms) {
      rush.note_resume(now, std::exchange(previous, now), kLost);
      rush.note_turned_away(now);
      refused += rush.refuses(now) ? 1 : 0;
    }
    EXPECT_EQ(refused, began < kLost ? ResumeRush::kRefusalsForSession : 0);
  }
}

}  // namespace
}  // namespace lh
