#include "wire/extensions.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/error.h"
#include "wire/one_of.h"

namespace lh::wire {
namespace {

struct Hint {
  static constexpr ExtensionTag kTag = may_ignore(1);
  std::uint16_t value = 0;
  LH_FIELDS(value)
  auto operator<=>(const Hint&) const = default;
};
struct Demand {
  static constexpr ExtensionTag kTag = must_understand(2);
  bool value = false;
  LH_FIELDS(value)
  auto operator<=>(const Demand&) const = default;
};

template <class T>
std::optional<T> decode_hex(std::string_view hex) {
  Bytes bytes(hex.size() / 2);
  EXPECT_TRUE(from_hex(hex, bytes));
  return decode<T>(bytes);
}

TEST(Extensions, AreSortedWhateverTheOrderOfSetting) {
  auto list = greased();
  list.set(Demand{true});
  list.set(Hint{1});
  list.set(Hint{0x0708});
  EXPECT_EQ(to_hex(encode(list)), "0c000302070800040101545500");
  EXPECT_EQ(list.get<Hint>(), Hint{0x0708});
  EXPECT_EQ(to_hex(encode(Extensions<>())), "00");
}

TEST(Extensions, AnUnknownOneIsKeptOrRefusedAsItsBitSays) {
  EXPECT_EQ(to_hex(encode(decode_hex<Extensions<>>("050003020708").value())), "050003020708");
  EXPECT_FALSE(decode_hex<Extensions<>>("0400040101"));
  EXPECT_FALSE(decode_hex<Extensions<Hint>>("0400040101"));
  EXPECT_EQ(decode_hex<Extensions<Demand>>("0400040101").value().get<Demand>(), Demand{true});

  const auto unchecked = decode_hex<UncheckedExtensions>("0400040101").value();
  EXPECT_FALSE(unchecked.understood());
  EXPECT_TRUE(unchecked.understood({Demand::kTag}));
  EXPECT_EQ(to_hex(encode(unchecked)), "0400040101");
}

TEST(Extensions, AKnownOneMustBeWellFormed) {
  EXPECT_TRUE(decode_hex<Extensions<>>("0400030107"));
  EXPECT_FALSE(decode_hex<Extensions<Hint>>("0400030107"));
}

TEST(Extensions, HaveOneEncoding) {
  EXPECT_TRUE(decode_hex<UncheckedExtensions>("06000300000500"));
  EXPECT_FALSE(decode_hex<UncheckedExtensions>("06000500000300")) << "out of order";
  EXPECT_FALSE(decode_hex<UncheckedExtensions>("06000300000300")) << "twice";
  EXPECT_FALSE(decode_hex<UncheckedExtensions>("06000200000300")) << "with either bit";
  EXPECT_FALSE(decode_hex<UncheckedExtensions>("03000100")) << "number 0";
  EXPECT_FALSE(decode_hex<UncheckedExtensions>("03000301")) << "cut short";
  EXPECT_FALSE(decode_hex<UncheckedExtensions>("0400038000")) << "a long length";
}

TEST(Extensions, AreBoundedInNumberAndSize) {
  UncheckedExtensions many;
  for (std::uint16_t number = 1; number <= 16; ++number) many.set(may_ignore(number), {});
  EXPECT_THROW(many.set(may_ignore(17), {}), Error);
  Bytes bytes = encode(many);
  EXPECT_EQ(decode<UncheckedExtensions>(bytes).value().tags().size(), kMostExtensions);
  append(bytes, Bytes{1, 1, 0});
  bytes[0] += 3;
  EXPECT_FALSE(decode<UncheckedExtensions>(bytes));

  const auto of_size = [](std::size_t size) {
    Bytes one = encode(may_ignore(1));
    append(one, encode(Bytes(size - 4)));
    return decode<UncheckedExtensions>(encode(one));
  };
  EXPECT_TRUE(of_size(kMostExtensionBytes));
  EXPECT_FALSE(of_size(kMostExtensionBytes + 1));
}

RC_GTEST_PROP(Extensions, BehaveAsAMap, ()) {
  using Settings = std::vector<std::pair<std::uint8_t, Bytes>>;
  std::map<ExtensionTag, Bytes> model;
  Extensions<> list;
  for (const auto& [number, value] : *rc::gen::resize(16, rc::gen::arbitrary<Settings>())) {
    model[may_ignore(number + 1)] = value;
    list.set(may_ignore(number + 1), value);
  }
  const auto read = decode<Extensions<>>(encode(list)).value();
  RC_ASSERT(read.tags().size() == model.size());
  for (const auto& [tag, value] : model) RC_ASSERT(copy_of(read.find(tag).value()) == value);
}

using Closed = OneOf<Kind<7, Hint>>;
using Older = OneOf<Kind<7, Hint>, LaterKinds>;
using Newer = OneOf<Kind<3, bool>, Kind<7, Hint>, Kind<130, Demand>, LaterKinds>;

TEST(OneOf, AKindKeepsItsNumberWhereverItIsListed) {
  EXPECT_EQ(to_hex(encode<Older>(Hint{1})), "070001");
  EXPECT_EQ(decode_hex<Newer>("070001"), Newer(Hint{1}));
}

TEST(OneOf, AnUnknownKindIsKeptOnlyIfItHasALengthAndTheReaderAdmitsIt) {
  EXPECT_EQ(to_hex(encode<Newer>(Demand{true})), "820101");
  EXPECT_EQ(decode_hex<Newer>("820101"), Newer(Demand{true}));
  const Older kept = decode_hex<Older>("820101").value();
  EXPECT_TRUE(std::holds_alternative<UnknownKind>(kept));
  EXPECT_EQ(to_hex(encode(kept)), "820101");
  EXPECT_LT(Older(Hint{1}), kept);
  EXPECT_FALSE(decode_hex<Closed>("820101"));
  EXPECT_FALSE(decode_hex<Older>("0300"));
}

TEST(OneOf, AMalformedKindIsNotTakenForAnUnknownOne) {
  EXPECT_FALSE(decode_hex<Newer>("820102"));
  EXPECT_FALSE(decode_hex<Newer>("82020100"));
  EXPECT_FALSE(decode_hex<Older>("820201"));
}

}  // namespace
}  // namespace lh::wire
