#include "relay/handshake_keys.h"

#include <gtest/gtest.h>

#include "support/manual_scheduler.h"
#include "support/temp_folder.h"
#include "wire/hop.h"

namespace lh {
namespace {

class HandshakeKeysTest : public testing::Test {
 protected:
  HandshakeKeysTest() {
    make_private_folder(folder_ / "state");
    restart();
    first_ = *keys_->find(wire::key_hint(keys_->current()));
    run(1min, true);
  }
  void restart() {
    keys_.reset();
    keys_.emplace(scheduler_, file_, [this](const DhPublic& key) { return key == listed_; });
  }
  void run(Duration span, bool authorities) {
    for (; span > 0s; span -= 1min) {
      if (authorities) listed_ = keys_->current();
      scheduler_.advance(1min);
    }
  }
  bool holds(const DhPublic& key) const { return keys_->find(wire::key_hint(key)) != nullptr; }
  bool first_is_on_disk() const {
    const Bytes content = read_file(file_).value_or(Bytes());
    return text_of(content).find(text_of(first_.secret().bytes)) != std::string_view::npos;
  }

  const TempFolder folder_;
  const Path file_ = folder_ / "state" / "keys";
  ManualScheduler scheduler_;
  DhPublic listed_;
  DhKey first_ = DhKey::generate();
  std::optional<HandshakeKeys> keys_;
};

TEST_F(HandshakeKeysTest, SurviveARestartAreReplacedDailyAndThenErased) {
  restart();
  ASSERT_EQ(keys_->current(), first_.public_key());
  run(24h + 2min, true);
  EXPECT_NE(keys_->current(), first_.public_key());
  EXPECT_TRUE(holds(first_.public_key()));
  EXPECT_TRUE(first_is_on_disk());
  run(1h, true);
  EXPECT_FALSE(holds(first_.public_key()));
  EXPECT_FALSE(first_is_on_disk());
}

TEST_F(HandshakeKeysTest, RestartsDoNotPutOffTheErasure) {
  run(24h + 2min, true);
  for (int times = 0; times < 2; ++times) {
    restart();
    run(40min, true);
  }
  EXPECT_FALSE(first_is_on_disk());
}

TEST_F(HandshakeKeysTest, TheListedOneLastsAWeekWithoutTheAuthoritiesAndNoLonger) {
  run(24h - 5min, true);
  for (int day = 0; day < 7; ++day) {
    run(24h, false);
    restart();
    ASSERT_TRUE(holds(first_.public_key())) << day;
  }
  run(10min, false);
  EXPECT_FALSE(holds(first_.public_key()));
  EXPECT_FALSE(first_is_on_disk());
}

TEST_F(HandshakeKeysTest, AfterAnOutageTheOldOneServesForAnotherHour) {
  run(72h, false);
  run(59min, true);
  EXPECT_TRUE(holds(first_.public_key()));
  const DhPublic second = keys_->current();
  run(5min, true);
  EXPECT_FALSE(holds(first_.public_key()));
  EXPECT_TRUE(holds(second));
}

TEST_F(HandshakeKeysTest, ADiskThatRefusesAndARestartDoNotLoseTheListedOne) {
  rename(folder_ / "state", folder_ / "moved");
  replace_file(folder_ / "state", {});
  run(30h, true);
  remove_file(folder_ / "state");
  rename(folder_ / "moved", folder_ / "state");
  restart();
  EXPECT_TRUE(holds(listed_));
  run(70min, true);
  EXPECT_FALSE(first_is_on_disk());
}

TEST_F(HandshakeKeysTest, RefuseAnyOfTheLast32768EphemeralKeysAndNoOther) {
  const auto first_use = [&](int number) {
    DhPublic key;
    store(key.bytes, number);
    return keys_->first_use(key);
  };
  for (int number = 0; number < 100'000; ++number) {
    ASSERT_TRUE(first_use(number));
    ASSERT_FALSE(first_use(number));
    ASSERT_FALSE(first_use(std::max(number - 32'767, 0)));
  }
}

}  // namespace
}  // namespace lh
