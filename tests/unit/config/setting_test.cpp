#include "config/setting.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace lh {
namespace {

Setting given(const std::string& text) {
  return {.value = text, .origin = "--x", .folder = "/etc"};
}

TEST(Setting, ReadsQuantitiesAsPeopleTypeThem) {
  EXPECT_EQ(given(" 42 ").number(1, 42), 42U);
  EXPECT_EQ(given("1.5 GiB").size(), 1610612736U);
  EXPECT_EQ(given("10mb").size(), 10'000'000U);
  EXPECT_EQ(given("10MB/s").rate(), 10'000'000U);
  EXPECT_EQ(given("80 Mbit/s").rate(), 10'000'000U);
  EXPECT_EQ(given("80Mbps").rate(), 10'000'000U);
  EXPECT_EQ(given("80Mb/s").rate(), 10'000'000U);
  EXPECT_EQ(given("8000kb/s").rate(), 1'000'000U);
  EXPECT_EQ(given("8Mib/s").rate(), 1U << 20U);
  EXPECT_EQ(given("10MBps").rate(), 10'000'000U);
  EXPECT_EQ(given("1TB").size(), 1'000'000'000'000U);
  EXPECT_EQ(given("10M").duration(), 10min);
}

TEST(Setting, RefusesWhatIsNotAQuantity) {
  for (const char* text : {"", "-1", "nan", "inf", "1e30", "1,5MB", "10 furlongs", "MB"}) {
    EXPECT_THROW(given(text).size(), UsageError) << text;
  }
  EXPECT_THROW(given("43").number(1, 42), UsageError);
  EXPECT_THROW(given("4.2").number(1, 42), UsageError);
}

TEST(Setting, PathsStartFromTheirFile) {
  EXPECT_EQ(given("state").path(), "/etc/state");
  EXPECT_EQ(given("/var/state").path(), "/var/state");
  EXPECT_THROW(given("").path(), UsageError);
}

TEST(Setting, ResolvesNamesButNeverGuessesAtAnAddress) {
  EXPECT_EQ(given("LocalHost:80").endpoint().to_string(), "127.0.0.1:80");
  EXPECT_EQ(given("[::1]:80").endpoint().to_string(), "[::1]:80");
  for (const char* text : {"127.1:80", "::1:80", "80", ":80", "localhost", "http://localhost:80"}) {
    EXPECT_THROW(given(text).endpoint(), UsageError) << text;
  }
}

}  // namespace
}  // namespace lh
