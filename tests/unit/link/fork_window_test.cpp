#include "link/fork_window.h"

#include <gtest/gtest.h>

#include <list>

namespace lh {
namespace {

constexpr Duration kQuickest = 200ms;
constexpr std::size_t kPlenty = 400;

class ForkWindowTest : public testing::Test {
 protected:
  // Fills the window, and answers all: so many in each eight late. Returns how many fitted.
  std::size_t round(std::size_t late_in_eight, bool by_refusal = false) {
    std::list<ForkWindow::Place> places;
    while (!window_->full() && places.size() < kPlenty) places.emplace_back(window_, now_);
    const Time timely = now_ + kQuickest + ForkWindow::kLate;
    now_ = timely + 1ms;
    std::size_t count = 0;
    for (ForkWindow::Place& place : places) {
      const bool late = count++ % 8 < late_in_eight;
      place.answered(late && !by_refusal ? now_ : timely, kQuickest, late && by_refusal);
    }
    return count;
  }

  std::shared_ptr<ForkWindow> window_ = std::make_shared<ForkWindow>();
  Time now_{1h};
};

TEST_F(ForkWindowTest, HalfOfTheVanguardsCannotShrinkIt) {
  for (int i = 0; i < 10; ++i) EXPECT_EQ(round(4, i % 2 == 0), kPlenty);
}

TEST_F(ForkWindowTest, ItHalvesOnceARoundAndAlwaysHasRoomForAVisit) {
  EXPECT_EQ(round(5), kPlenty);
  EXPECT_EQ(round(5, true), kPlenty / 2);
  EXPECT_EQ(round(8), kPlenty / 4);
  for (int i = 0; i < 10; ++i) round(8);
  EXPECT_EQ(round(8), 8);
}

TEST_F(ForkWindowTest, ItOpensAgainWhenAnswersAreTimely) {
  for (int i = 0; i < 10; ++i) round(8);
  for (int i = 0; i < 25; ++i) round(1);
  EXPECT_EQ(round(0), kPlenty);
}

}  // namespace
}  // namespace lh
