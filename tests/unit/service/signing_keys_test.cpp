#include "service/signing_keys.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "support/temp_folder.h"

namespace lh {
namespace {

using testing::HasSubstr;
using testing::Optional;

struct Signing : testing::Test {
  static constexpr auto kDay = 24h;
  const IdentityKey identity{Secret::generate()};
  // In period 125,000.
  const WallTime now{1'800'000'000s + 1h};
  const SigningKeys keys = SigningKeys::make(identity, 4h, now, 90 * kDay);
};

TEST_F(Signing, CoverTheirPeriodsAndNoOthers) {
  for (const Period period : {Period{124'999}, Period{125'000}, Period{125'540}}) {
    EXPECT_EQ(keys.find(period).value().certificate, delegate(identity, period, 4h).certificate);
  }
  EXPECT_FALSE(keys.find(Period{124'998}));
  EXPECT_FALSE(keys.find(Period{125'541}));
  EXPECT_THROW(SigningKeys::make(identity, 1min, now, 90 * kDay), UsageError);
  EXPECT_THROW(SigningKeys::make(identity, 4h, now, 6min), UsageError);
}

TEST_F(Signing, WarnAMonthAhead) {
  EXPECT_EQ(keys.warning(now + 59 * kDay), std::nullopt);
  EXPECT_THAT(keys.warning(now + 61 * kDay),
              Optional(HasSubstr("run out at 2027-04-15 12:00 UTC")));
  EXPECT_THAT(keys.warning(now + 91 * kDay), Optional(HasSubstr("ran out")));
  EXPECT_THAT(keys.warning(now - kDay), Optional(HasSubstr("clock")));
  const auto brief = SigningKeys::make(identity, 4h, now, 8 * kDay);
  EXPECT_FALSE(brief.warning(now + 3 * kDay));
  EXPECT_TRUE(brief.warning(now + 5 * kDay));
}

TEST_F(Signing, TheFileLacksTheIdentityAndIsNeverOverwritten) {
  const TempFolder folder;
  const Path file = folder.path() / "a.signing";
  keys.save(file);
  EXPECT_THROW(keys.save(file), UsageError);
  EXPECT_EQ(SigningKeys::load(file).value().end(), keys.end());
  Bytes bytes = read_file(file).value();
  EXPECT_EQ(text_of(bytes).find(text_of(identity.seed().bytes)), std::string_view::npos);
  bytes.pop_back();
  replace_file(file, bytes);
  EXPECT_THROW(SigningKeys::load(file), UsageError);
}

}  // namespace
}  // namespace lh
