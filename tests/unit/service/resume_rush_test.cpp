#include "service/resume_rush.h"

#include <gtest/gtest.h>

namespace lh {
namespace {

constexpr Time kLost = Time{} + 1h;

TEST(ResumeRush, VisitorsCanNeitherBeginNorLengthenOne) {
  ResumeRush rush;
  for (Time now = kLost; now < kLost + 2min; now += 1s) {
    rush.note_resume(now);
    rush.note_turned_away(now);
    EXPECT_FALSE(rush.is_on(now, Time::min()));
    EXPECT_EQ(rush.is_on(now, kLost), now < kLost + 45s);
  }
}

TEST(ResumeRush, AHostWithRoomForAllHasNone) {
  ResumeRush rush;
  rush.note_resume(kLost);
  EXPECT_FALSE(rush.is_on(kLost, kLost));
}

TEST(ResumeRush, ItEndsWhenResumesStopComing) {
  ResumeRush rush;
  rush.note_resume(kLost);
  rush.note_turned_away(kLost + 4s);
  EXPECT_TRUE(rush.is_on(kLost + 4s, kLost));
  EXPECT_FALSE(rush.is_on(kLost + 5s, kLost));
}

}  // namespace
}  // namespace lh
