#include "crypto/address.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>
#include <sodium.h>

#include "base/error.h"
#include "crypto/base32.h"
#include "crypto/blinding.h"
#include "crypto/hash.h"
#include "vectors.h"

namespace lh {
namespace {

using Parsed = std::variant<ServiceKey, AddressError>;

ServiceKey key_numbered(int number) {
  Secret seed;
  store(seed.bytes, number);
  return IdentityKey(seed).public_key();
}

void expect_invalid(const ServiceKey& key) {
  EXPECT_EQ(parse_address(format_address(key)), Parsed(AddressError::kKey)) << to_hex(key.bytes);
  EXPECT_FALSE(blind(key, Period{1}, std::chrono::hours(4))) << to_hex(key.bytes);
}

class AddressTest : public testing::Test {
 protected:
  ServiceKey key_ = key_numbered(1);
  std::string address_ = format_address(key_);
  std::string name_ = address_.substr(0, 56);
};

TEST_F(AddressTest, AcceptsTheWaysThatPeopleWriteOne) {
  std::string upper = address_;
  for (char& letter : upper) letter = static_cast<char>(std::toupper(letter));
  for (const std::string& text :
       {name_ + ".lantern", upper, "www." + address_, "a.b-c." + upper + ".",
        " \t" + address_ + "\r\n", "\xEF\xBB\xBF" + address_}) {
    EXPECT_EQ(parse_address(text), Parsed(key_)) << text;
  }
}

TEST_F(AddressTest, TellsOtherNamesFromMistypedAddresses) {
  for (const std::string& text :
       {std::string(), std::string("."), std::string("127.0.0.1"), name_, name_ + ".onion",
        name_ + "lantern", address_ + ".example.com", address_ + "..", address_ + '\0'}) {
    EXPECT_EQ(parse_address(text), Parsed(AddressError::kNotLantern)) << text;
  }
  for (const std::string& text :
       {std::string(".lantern"), address_.substr(1), "a" + address_, name_ + ".www.lantern"}) {
    EXPECT_EQ(parse_address(text), Parsed(AddressError::kLength)) << text;
  }
  EXPECT_EQ(parse_address("0" + address_.substr(1)), Parsed(AddressError::kCharacter));
  EXPECT_THAT([&] { require_address(address_.substr(1)); },
              testing::ThrowsMessage<UsageError>(testing::HasSubstr("56 characters")));
}

TEST_F(AddressTest, CatchesEverySingleWrongCharacterOfThisOne) {
  for (std::size_t at = 0; at < name_.size(); ++at) {
    for (const char letter : std::string_view("abcdefghijklmnopqrstuvwxyz234567")) {
      std::string typed = address_;
      if (std::exchange(typed[at], letter) == letter) continue;
      ASSERT_EQ(parse_address(typed), Parsed(AddressError::kChecksum)) << typed;
    }
  }
}

TEST_F(AddressTest, NamesALaterVersion) {
  const Digest checksum = hash("address checksum", {key_.bytes, ByteArray<1>{2}});
  Bytes packed = copy_of(key_.bytes);
  append(packed, ByteArray<3>{checksum.bytes[0], checksum.bytes[1], 2});
  EXPECT_EQ(parse_address(to_base32(packed) + ".lantern"), Parsed(AddressError::kVersion));
}

// libsodium once let through a key plus the point of order 2 (CVE-2025-69277).
TEST(Address, RefusesAKeyWithAnyTorsion) {
  const auto order_8 =
      unhex_as<ServiceKey>("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05");
  const auto step = [&order_8](ServiceKey& key) {
    ASSERT_EQ(crypto_core_ed25519_add(key.bytes.data(), key.bytes.data(), order_8.bytes.data()), 0);
  };
  const ServiceKey neutral{{1}};
  expect_invalid(neutral);
  for (const ServiceKey& start : {neutral, key_numbered(1), key_numbered(2), key_numbered(3)}) {
    ServiceKey key = start;
    for (int multiple = 1; multiple < 8; ++multiple) {
      step(key);
      expect_invalid(key);
    }
    step(key);
    EXPECT_EQ(key, start);
  }
}

TEST(Address, RefusesEveryNonCanonicalKeyAndOneOffTheCurve) {
  for (int low = 0xed; low <= 0xff; ++low) {
    for (const std::uint8_t high : {0x7f, 0xff}) {
      ServiceKey key;
      key.bytes.fill(0xff);
      key.bytes.front() = low;
      key.bytes.back() = high;
      expect_invalid(key);
    }
  }
  expect_invalid(ServiceKey{{2}});
}

TEST(Address, SpellsKeysAsTorDoes) {
  const Json file = read_vectors("onion_v3_addresses.json");
  if (file.is_null()) GTEST_SKIP() << "no vectors";
  ASSERT_EQ(file["addresses"].size(), 4);
  for (const Json& vector : file["addresses"]) {
    const auto key = unhex_as<ServiceKey>(vector["public_key"]);
    const std::string onion = vector["address"];
    // The first 51 characters hold only the key.
    EXPECT_EQ(format_address(key).substr(0, 51), onion.substr(0, 51));
    EXPECT_EQ(require_address(format_address(key)), key);
    EXPECT_EQ(parse_address(onion.substr(0, 56) + ".lantern"), Parsed(AddressError::kChecksum));
  }
}

RC_GTEST_PROP(Address, ReadsBackWhatItWrites, (int number)) {
  RC_ASSERT(require_address(format_address(key_numbered(number))).bytes ==
            key_numbered(number).bytes);
}

RC_GTEST_PROP(Address, RefusesArbitraryText, (const std::string& text)) {
  RC_ASSERT(std::holds_alternative<AddressError>(parse_address(text + ".lantern")));
}

TEST(Colour, SplitsServicesEvenly) {
  int amber = 0;
  for (int number = 0; number < 1000; ++number) {
    const Colour colour = colour_of(key_numbered(number));
    EXPECT_NE(other(colour), colour);
    if (colour == Colour::kAmber) ++amber;
  }
  EXPECT_NEAR(amber, 500, 60);
}

}  // namespace
}  // namespace lh
