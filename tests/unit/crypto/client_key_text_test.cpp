#include "crypto/client_key_text.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace lh {
namespace {

// Of the 15 wrong digits in each place.
std::size_t slips_accepted(const std::string& right) {
  std::size_t accepted = 0;
  for (std::size_t at = 0; at < right.size(); ++at) {
    for (const char digit : std::string_view("0123456789abcdef")) {
      std::string wrong = right;
      wrong[at] = digit;
      accepted += wrong != right && parse_client_key(wrong) ? 1 : 0;
    }
  }
  return accepted;
}

TEST(ClientKeyText, OneWrongDigitIsCaughtAndMostlyWithoutTheChecksumToo) {
  Random random(1);
  for (int i = 0; i < 3; ++i) {
    Secret secret;
    random.fill(secret.bytes);
    const DhPublic key = DhKey(secret).public_key();
    const std::string text = format_client_key(key);
    EXPECT_EQ(parse_client_key(" " + text + "\r\n"), key);
    EXPECT_EQ(parse_client_key(text.substr(0, 64)), key);
    EXPECT_FALSE(parse_client_key(text.substr(0, 71)));
    EXPECT_EQ(slips_accepted(text), 0U);
    EXPECT_LT(slips_accepted(text.substr(0, 64)), 64U * 15 / 10);
  }
  EXPECT_FALSE(parse_client_key(std::string(64, '0')));
}

}  // namespace
}  // namespace lh
