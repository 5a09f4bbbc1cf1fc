#include "relay/load_meter.h"

#include <gtest/gtest.h>

namespace lh {
namespace {

class LoadMeterTest : public testing::Test {
 protected:
  // The last report of a relay that beats to four authorities. The rate is in kB/s.
  std::optional<wire::LoadReport> carry(std::uint64_t rate, Duration span,
                                        RelayClass relay_class = RelayClass::kVisible) {
    std::optional<wire::LoadReport> report;
    for (const Time end = now_ + span; now_ < end;) {
      now_ += 2s;
      sent_ += 2000 * rate;
      for (int i = 0; i < 4; ++i) report = meter_.report(relay_class, now_ + i * 1ms, sent_);
    }
    return report;
  }

  Time now_{1h};
  std::uint64_t sent_ = 0;
  LoadMeter meter_{now_};
};

TEST_F(LoadMeterTest, ItTellsOneDigitOfTheLastWholeMinute) {
  EXPECT_EQ(carry(2340, 58s), std::nullopt);
  EXPECT_EQ(carry(2340, 2s), (wire::LoadReport{2000, true}));
  EXPECT_EQ(carry(770, 58s), (wire::LoadReport{2000, true}));
  EXPECT_EQ(carry(770, 2s), (wire::LoadReport{800, true}));
}

TEST_F(LoadMeterTest, OnePauseMakesAMinuteUnsteady) {
  carry(9000, 30s);
  carry(2, 2s);
  EXPECT_EQ(carry(9000, 28s), (wire::LoadReport{9000, false}));
  EXPECT_EQ(carry(50, 60s), (wire::LoadReport{50, true}));
}

TEST_F(LoadMeterTest, ARelayThatIsOrMayBecomeAPinTellsNothing) {
  EXPECT_EQ(carry(5000, 5min, RelayClass::kPinnable), std::nullopt);
  EXPECT_EQ(carry(5000, 5min, RelayClass::kNone), std::nullopt);
}

}  // namespace
}  // namespace lh
