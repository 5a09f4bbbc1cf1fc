#include "link/channel_table.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"
#include "link/channel.h"

namespace lh {
namespace {

// With the larger steps, many ids or all of them share a slot.
TEST(ChannelTable, FindsWhatAMapDoesAsItGrowsAndShrinks) {
  Random random(1);
  for (const std::uint32_t step : {1U, 2U, 64U, 1U << 20}) {
    ChannelTable table;
    std::map<std::uint32_t, Channel> model;
    const auto any_id = [&] { return static_cast<std::uint32_t>(random.below(200)) * step; };
    for (int turn = 0; turn < 20'000; ++turn) {
      const std::uint32_t id = any_id();
      if (turn / 2000 % 2 == 1) {
        table.erase(id);
        model.erase(id);
      } else if (const auto [added, is_new] = model.try_emplace(id, nullptr, id, std::nullopt);
                 is_new) {
        table.add(id, added->second);
      }
      for (const std::uint32_t sought : {id, any_id()}) {
        ASSERT_EQ(table.find(sought), model.contains(sought) ? &model.at(sought) : nullptr);
      }
      ASSERT_EQ(table.size(), model.size());
    }
  }
}

}  // namespace
}  // namespace lh
