#include "system/reader_pace.h"

#include <gtest/gtest.h>

namespace lh {
namespace {

TEST(SendCounts, NothingUnsentCountsAsDeliveredHoweverRepeatsAreCounted) {
  for (const bool counts_repeats : {false, true}) {
    const auto after = [&](std::uint64_t arrived, bool window_has_room) {
      return has_more_to_send({.written = 1000,
                               .sent = arrived + (counts_repeats ? 300 : 0),
                               .repeated = 300,
                               .window_has_room = window_has_room});
    };
    EXPECT_TRUE(after(600, false));
    EXPECT_TRUE(after(999, false));
    EXPECT_FALSE(after(1000, true));
  }
  EXPECT_FALSE(has_more_to_send({.written = 1000, .sent = 1000}));
  EXPECT_TRUE(has_more_to_send({.written = 1, .sent = 1, .in_flight = 1, .window_has_room = true}));
}

TEST(ReaderPace, ASlowerReaderIsGivenLongerButNotForEver) {
  const Time start{1h};
  EXPECT_FALSE(ReaderPace().may_be_reading(start));
  for (const auto& [wait, patience] :
       {std::pair<Duration, Duration>{0s, 2s}, {10s, 40s}, {1h, ReaderPace::kMostPatience}}) {
    ReaderPace pace;
    pace.is_behind(start);
    pace.took(start + wait);
    pace.took(start + wait + 1h);
    EXPECT_TRUE(pace.may_be_reading(start + wait + 1h + patience - 1ms));
    EXPECT_FALSE(pace.may_be_reading(start + wait + 1h + patience));
  }
}

}  // namespace
}  // namespace lh
