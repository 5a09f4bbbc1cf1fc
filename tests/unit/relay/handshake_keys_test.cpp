#include "relay/handshake_keys.h"

#include <gtest/gtest.h>

#include "support/manual_scheduler.h"
#include "support/temp_folder.h"
#include "wire/hop.h"

namespace lh {
namespace {

TEST(HandshakeKeys, SurviveARestartAreReplacedDailyAndThenErased) {
  const TempFolder folder;
  const Path file = folder / "keys";
  ManualScheduler scheduler;
  const DhPublic first = HandshakeKeys(scheduler, file).current();
  HandshakeKeys keys(scheduler, file);
  ASSERT_EQ(keys.current(), first);
  const Secret secret = keys.find(wire::key_hint(first))->secret();
  const auto on_disk = [&] {
    const Bytes content = read_file(file).value_or(Bytes());
    return text_of(content).find(text_of(secret.bytes)) != std::string_view::npos;
  };

  scheduler.advance(24h + 2min);
  EXPECT_NE(keys.current(), first);
  EXPECT_NE(keys.find(wire::key_hint(first)), nullptr);
  EXPECT_TRUE(on_disk());
  scheduler.advance(1h);
  EXPECT_EQ(keys.find(wire::key_hint(first)), nullptr);
  EXPECT_FALSE(on_disk());
}

TEST(HandshakeKeys, RefuseAnyOfTheLast32768EphemeralKeysAndNoOther) {
  const TempFolder folder;
  ManualScheduler scheduler;
  HandshakeKeys keys(scheduler, folder / "keys");
  const auto first_use = [&](int number) {
    DhPublic key;
    store(key.bytes, number);
    return keys.first_use(key);
  };
  for (int number = 0; number < 100'000; ++number) {
    ASSERT_TRUE(first_use(number));
    ASSERT_FALSE(first_use(number));
    ASSERT_FALSE(first_use(std::max(number - 32'767, 0)));
  }
}

}  // namespace
}  // namespace lh
