#include "crypto/dh.h"

#include <gtest/gtest.h>
#include <sodium.h>

#include "base/random.h"

namespace lh {
namespace {

TEST(DhKey, MatchesThePublishedExample) {
  const DhKey alice(
      *parse_hex<Secret>("77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a"));
  const auto bob =
      parse_hex<DhPublic>("de9edb7d7b7dc1b4d35b61c2ece435373f8343c85b78674dadfc7e146f882b4f");
  EXPECT_EQ(to_hex(alice.public_key().bytes),
            "8520f0098930a754748b7ddcb43ef75a0dbf3a0d26381af4eba4a98eaa9b4e6a");
  EXPECT_EQ(to_hex(alice.agree(*bob).value().bytes),
            "4a5d9d5ba4ce2de1728e3bf480350f25e07e21c947d19e3376f09b3c1e161742");
}

TEST(DhKey, RefusesEveryFormOfEveryPointOfSmallOrder) {
  const DhKey key = DhKey::generate();
  for (const char* hex : {"0000000000000000000000000000000000000000000000000000000000000000",
                          "0100000000000000000000000000000000000000000000000000000000000000",
                          "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
                          "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
                          "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
                          "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
                          "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"}) {
    DhPublic weak;
    ASSERT_TRUE(from_hex(hex, weak.bytes));
    EXPECT_FALSE(key.agree(weak)) << hex;
    weak.bytes.back() |= 0x80;
    EXPECT_FALSE(key.agree(weak)) << hex;
  }
}

using Number = ByteArray<32>;

// Bits `from` up to `to` are set.
Number run_of_ones(std::size_t from, std::size_t to, Number number = {}) {
  for (std::size_t bit = from; bit < std::min<std::size_t>(to, 256); ++bit) {
    number.at(bit / 8) |= 1U << bit % 8;
  }
  return number;
}

// Numbers that make carries run far, as random ones almost never do.
std::vector<Number> structured_numbers() {
  std::vector<Number> numbers;
  for (std::size_t bit = 0; bit < 256; ++bit) {
    numbers.push_back(run_of_ones(bit, bit + 1));
    numbers.push_back(run_of_ones(0, bit));
    numbers.push_back(run_of_ones(bit, 255));
    numbers.push_back(run_of_ones(0, bit, run_of_ones(bit + 1, 256)));
  }
  // Around 0, the prime and 2^256, so that every encoding which is not reduced is among them.
  for (Number number : {Number{}, run_of_ones(0, 255), run_of_ones(0, 256)}) {
    for (unsigned low = 0; low < 256; ++low) {
      number.front() = low;
      numbers.push_back(number);
    }
  }
  // Limbs of each width in use, that are empty, full or one short of full.
  Random random(1);
  for (const std::size_t width : {26, 32, 51, 52, 64}) {
    for (int count = 0; count < 200; ++count) {
      Number number{};
      for (std::size_t limb = 0; limb < 256; limb += width) {
        if (random.below(3) > 0) number = run_of_ones(limb + random.below(2), limb + width, number);
      }
      numbers.push_back(number);
    }
  }
  return numbers;
}

testing::AssertionResult same_as_libsodium(const Number& scalar, const Number& point) {
  Secret secret;
  std::ranges::copy(scalar, secret.bytes.begin());
  const DhKey key(secret);
  DhPublic public_key;
  crypto_scalarmult_base(public_key.bytes.data(), scalar.data());
  std::optional<Secret> shared = Secret();
  if (crypto_scalarmult(shared->bytes.data(), scalar.data(), point.data()) != 0) shared.reset();
  if (key.public_key() == public_key && key.agree({point}) == shared) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << to_hex(scalar) << " times " << to_hex(point);
}

TEST(DhKey, AgreesWithLibsodiumOnStructuredAndRandomKeys) {
  Random random(2);
  const auto any = [&] { return random.draw<DhPublic>().bytes; };
  const std::vector<Number> numbers = structured_numbers();
  for (const Number& number : numbers) {
    ASSERT_TRUE(same_as_libsodium(any(), number));
    ASSERT_TRUE(same_as_libsodium(number, any()));
    ASSERT_TRUE(same_as_libsodium(numbers[random.below(numbers.size())], number));
    ASSERT_TRUE(same_as_libsodium(any(), any()));
  }
}

// RFC 7748, section 5.2.
TEST(DhKey, MatchesThePublishedThousandIterations) {
  Secret scalar;
  scalar.bytes.front() = 9;
  DhPublic point{{9}};
  for (int round = 0; round < 1000; ++round) {
    const Secret product = DhKey(scalar).agree(point).value();
    point.bytes = std::exchange(scalar, product).bytes;
  }
  EXPECT_EQ(to_hex(scalar.bytes),
            "684cf59ba83309552800ef566f2f4d3c1c3887c49360e3875f2eb94d99532c51");
}

}  // namespace
}  // namespace lh
