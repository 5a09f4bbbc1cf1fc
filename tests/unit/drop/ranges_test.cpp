#include "drop/ranges.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "drop/tagged_name.h"

namespace lh::drop {
namespace {

TEST(Ranges, EveryFormIsRead) {
  const std::vector<std::pair<std::string, std::vector<Range>>> cases{
      {"bytes=0-", {{0, 100}}},
      {"bytes=0-0", {{0, 1}}},
      {"Bytes=10-19", {{10, 20}}},
      {"bytes=90-99999999999999999999999", {{90, 100}}},
      {"bytes=-10", {{90, 100}}},
      {"bytes=-1000", {{0, 100}}},
      {"bytes= 50-59 ,, 0-9,200-, -1", {{50, 60}, {0, 10}, {99, 100}}}};
  for (const auto& [header, parts] : cases) {
    EXPECT_EQ(Ranges::parse(header, 100).value().parts, parts) << header;
  }
  for (const std::string bad :
       {"", "-", "5", "9-5", "-0", "100-", "a-b", "1--2", "+1-2", "0-1,x"}) {
    EXPECT_TRUE(Ranges::parse("bytes=" + bad, 100).value().parts.empty()) << bad;
  }
}

TEST(Ranges, SomeAreAnsweredWithTheWholeFile) {
  std::string many = "bytes=";
  for (std::size_t count = 0; count < Ranges::kMost; ++count) many += "0-0,";
  EXPECT_TRUE(Ranges::parse(many, 1000));
  for (const std::string& header : {many + "0-0", {"bytes=0-,1-"}, {"lines=1-2"}, {}}) {
    EXPECT_FALSE(Ranges::parse(header, 1000)) << header;
  }
  EXPECT_FALSE(Ranges::parse("bytes=0-", 0));
  EXPECT_TRUE(Ranges::parse("bytes=3-", 0).value().resumes);
}

RC_GTEST_PROP(Ranges, NoHeaderGetsMoreThanTheFileHas, (std::uint8_t size)) {
  const auto text = *rc::gen::resize(
      12, rc::gen::container<std::string>(rc::gen::elementOf(std::string("0159--, "))));
  const Ranges asked = Ranges::parse("bytes=" + text, size).value_or(Ranges{});
  std::uint64_t sum = 0;
  for (const Range& part : asked.parts) {
    RC_ASSERT(part.begin < part.end && part.end <= size);
    sum += part.end - part.begin;
  }
  RC_ASSERT(sum <= size);
}

TEST(TaggedName, ItKeepsTheExtensionAndIsReadBack) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"report.pdf", "report.0123456789ab.pdf"},
      {"README", "README.0123456789ab"},
      {".profile", ".profile.0123456789ab"},
      {"v1.2.tar.gz", "v1.2.0123456789ab.tar.gz"},
      {"a.ffffffffffff.pdf", "a.ffffffffffff.0123456789ab.pdf"},
      {"a.ffffffffffff", "a.0123456789ab.ffffffffffff"}};
  for (const auto& [name, text] : cases) {
    EXPECT_EQ((TaggedName{name, "0123456789ab"}.text()), text);
    EXPECT_EQ(TaggedName::parse(text).value().name, name);
  }
  for (const char* text :
       {"report.pdf", ".0123456789ab", "a.0123456789xy.pdf", "a.0123456789abc"}) {
    EXPECT_FALSE(TaggedName::parse(text)) << text;
  }
}

}  // namespace
}  // namespace lh::drop
