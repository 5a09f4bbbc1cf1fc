#include "wire/codec.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/time.h"

namespace lh::wire {
namespace {

enum class Shade : std::uint8_t { kDark, kLight, kMaxValue = kLight };

struct Nothing {
  bool operator==(const Nothing&) const = default;
};

struct Sample {
  std::uint16_t number = 0;
  bool flag = false;
  Shade shade{};
  std::optional<std::int32_t> maybe;
  std::vector<std::string> words;
  std::variant<Nothing, Bytes, ByteArray<2>> choice;
  WallTime when;
  LH_FIELDS(number, flag, shade, maybe, words, choice, when)
  bool operator==(const Sample&) const = default;
};

std::size_t pick(std::size_t bound) {
  return *rc::gen::resize(100, rc::gen::inRange<std::size_t>(0, bound));
}

Sample any_sample() {
  using rc::gen::arbitrary;
  Sample sample{*arbitrary<std::uint16_t>(), *arbitrary<bool>(), static_cast<Shade>(pick(2))};
  if (*arbitrary<bool>()) sample.maybe = *arbitrary<std::int32_t>();
  sample.words = *rc::gen::resize(4, arbitrary<std::vector<std::string>>());
  if (*arbitrary<bool>()) sample.choice = Bytes(pick(200), 1);
  if (*arbitrary<bool>()) sample.choice = *arbitrary<ByteArray<2>>();
  sample.when += 1s * *arbitrary<std::uint32_t>();
  return sample;
}

TEST(Codec, LaysOutEachKindOfValueAsDocumented) {
  const Sample sample{0x0102, true, Shade::kLight, -2, {"a", ""}, ByteArray<2>{7, 8}, WallTime(1s)};
  EXPECT_EQ(to_hex(encode(sample)),
            "0102010101fffffffe02016100020708"
            "00000000000003e8");
}

TEST(Codec, CountsTakeTheFewestDigits) {
  for (const auto& [size, digits] :
       {std::pair(127, "7f"), {128, "8001"}, {16383, "ff7f"}, {16384, "808001"}}) {
    const Bytes encoded = encode(Bytes(size));
    EXPECT_EQ(to_hex(ByteSpan(encoded).first(encoded.size() - size)), digits);
    EXPECT_EQ(decode<Bytes>(encoded), Bytes(size));
  }
  EXPECT_FALSE(decode<Bytes>(Bytes{0x80, 0}));
  EXPECT_FALSE(decode<Bytes>(Bytes{0x81, 0, 9}));
}

TEST(Codec, RefusesValuesOutOfRange) {
  EXPECT_FALSE(decode<bool>(Bytes{2}));
  EXPECT_FALSE(decode<Shade>(Bytes{2}));
  EXPECT_FALSE(decode<decltype(Sample::choice)>(Bytes{3}));
  EXPECT_FALSE(decode<WallTime>(encode<std::int64_t>(-1)));
  EXPECT_FALSE(decode<WallTime>(encode<std::int64_t>(INT64_MAX)));
  EXPECT_FALSE(decode<std::vector<Sample>>(Bytes{0xff, 0xff, 0xff, 0x7f}));
  EXPECT_FALSE(decode<Bytes>(Bytes(20, 0xff)));
}

RC_GTEST_PROP(Codec, ReadsBackExactlyWhatItWrote, ()) {
  const Sample sample = any_sample();
  Bytes bytes = encode(sample);
  RC_ASSERT(decode<Sample>(bytes) == std::optional(sample));
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    RC_ASSERT(!decode<Sample>(ByteSpan(bytes).first(size)));
  }
  bytes.push_back(0);
  RC_ASSERT(!decode<Sample>(bytes));
}

RC_GTEST_PROP(Codec, NoValueHasASecondEncoding, ()) {
  const Bytes original = encode(any_sample());
  for (std::size_t at = 0; at < original.size(); ++at) {
    for (const std::uint8_t value : {0, 1, 2, 3, 0x7f, 0x80, 0xff}) {
      Bytes changed = original;
      changed[at] = value;
      if (const auto decoded = decode<Sample>(changed)) RC_ASSERT(encode(*decoded) == changed);
    }
  }
}

RC_GTEST_PROP(Codec, PaddingIsTheFewestZerosAndCarriesNothing, ()) {
  const Sample sample = any_sample();
  const std::size_t unit = 1 + pick(100);
  Bytes padded = encode_padded(sample, unit);
  RC_ASSERT(padded.size() % unit == 0U);
  RC_ASSERT(padded.size() - encode(sample).size() < unit);
  RC_ASSERT(decode_padded<Sample>(padded) == std::optional(sample));
  padded.push_back(1);
  RC_ASSERT(!decode_padded<Sample>(padded));
}

}  // namespace
}  // namespace lh::wire
