#include "base/bytes.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace lh {
namespace {

TEST(Bytes, IntegersAreBigEndian) {
  ByteArray<4> bytes{};
  store<std::uint32_t>(bytes, 0x010203f4);
  EXPECT_EQ(to_hex(bytes), "010203f4");
  EXPECT_EQ(load<std::uint16_t>(bytes), 0x0102);
}

RC_GTEST_PROP(Bytes, HexReadsBack, (const Bytes& bytes)) {
  Bytes read(bytes.size());
  RC_ASSERT(from_hex(to_hex(bytes), read));
  RC_ASSERT(read == bytes);
}

TEST(Bytes, HexMustBeWholeAndExact) {
  ByteArray<2> out{};
  EXPECT_TRUE(from_hex("aBcD", out));
  for (const char* text : {"", "abc", "abcdef", "abcg", "ab  ", " abc", "0xab"}) {
    EXPECT_FALSE(from_hex(text, out)) << text;
  }
}

TEST(Bytes, AllZeroSeesEveryPosition) {
  EXPECT_TRUE(all_zero({}));
  Bytes bytes(70);
  EXPECT_TRUE(all_zero(bytes));
  for (std::uint8_t& byte : bytes) {
    byte = 1;
    EXPECT_FALSE(all_zero(bytes));
    byte = 0;
  }
  EXPECT_FALSE(all_zero(Bytes(70, 1)));
}

}  // namespace
}  // namespace lh
