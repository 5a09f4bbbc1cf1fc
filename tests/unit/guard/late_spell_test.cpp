#include "guard/late_spell.h"

#include <gtest/gtest.h>

namespace lh {
namespace {

constexpr Time kStart = Time{} + 1h;

TEST(LateSpell, IsNoLongerForAQueueThatDrainsSlowly) {
  LateSpell spell;
  for (Duration now = 100ms; now < 3s; now += 100ms)
    spell.note(kStart + std::min<Duration>(now - 100ms, 1s), kStart + now);
  EXPECT_EQ(spell.length(kStart + 3s), 1s);
}

TEST(LateSpell, OutlastsAShortCalmAndBeginsAgainAfterALongOne) {
  LateSpell spell;
  spell.note(kStart, kStart + 100ms);
  spell.note(kStart + 600ms, kStart + 700ms);
  EXPECT_EQ(spell.length(kStart + 700ms), 600ms);
  EXPECT_FALSE(spell.is_on(kStart + 2s));
  spell.note(kStart + 2s, kStart + 2100ms);
  EXPECT_EQ(spell.length(kStart + 2100ms), 0s);
}

}  // namespace
}  // namespace lh
