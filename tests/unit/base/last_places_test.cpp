#include "base/last_places.h"

#include <gtest/gtest.h>

#include <vector>

namespace lh {
namespace {

struct LastPlacesTest : testing::Test {
  std::size_t fill(const std::string& owner) {
    const std::size_t before = held.size();
    while (auto place = last.take(owner, kAll - held.size(), kAll)) held.push_back(place);
    return held.size() - before;
  }

  static constexpr std::size_t kAll = 1024;
  LastPlaces last;
  std::vector<std::shared_ptr<void>> held;
};

TEST_F(LastPlacesTest, EachOwnerLeavesHalfOfThem) {
  EXPECT_EQ(fill("a"), 896U + 64);
  EXPECT_EQ(fill("b"), 32U);
  EXPECT_EQ(fill("c"), 16U);
  EXPECT_EQ(fill("a"), 0U);
}

TEST_F(LastPlacesTest, OneThatIsGivenBackCountsNoMore) {
  fill("a");
  fill("b");
  held.resize(held.size() - 32);
  EXPECT_EQ(fill("b"), 32U);
}

TEST_F(LastPlacesTest, WhatWasTakenInCalmDoesNotShow) {
  for (int i = 0; i < 20; ++i) held.push_back(last.take("secret", kAll - held.size(), kAll));
  fill("a");
  EXPECT_EQ(fill("secret"), 32U);
}

TEST_F(LastPlacesTest, ManyOwnersCanUseThemAll) {
  for (std::size_t owner = 0; owner < kAll; ++owner) fill(std::to_string(owner));
  EXPECT_EQ(held.size(), kAll);
}

}  // namespace
}  // namespace lh
