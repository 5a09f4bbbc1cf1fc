#include <gmock/gmock.h>

#include <regex>

#include "base/error.h"
#include "support/test_network.h"

namespace lh {
namespace {

using testing::HasSubstr;

class File : public testing::Test {
 protected:
  std::string edited(const char* pattern, const char* replacement) const {
    return std::regex_replace(network_.file.to_toml(), std::regex(pattern), replacement);
  }
  std::string complaint(const char* pattern, const char* replacement) const {
    try {
      NetworkFile::parse(edited(pattern, replacement), "net.toml");
    } catch (const UsageError& error) {
      return error.what();
    }
    return "";
  }

  Random random_{1};
  TestNetwork network_{random_, 4, test_parameters(24, 90s)};
};

TEST_F(File, SurvivesTheWaysThatPeopleSaveIt) {
  const std::string text = "\xEF\xBB\xBF" + edited("\n", "  \r\n");
  EXPECT_EQ(NetworkFile::parse(text, "").id(), network_.file.id());
  EXPECT_EQ(NetworkFile::parse(edited("90s", " 90 S"), "").id(), network_.file.id());
  EXPECT_NE(NetworkFile::parse(edited("90s", "91s"), "").id(), network_.file.id());
}

TEST_F(File, NamesWhatIsWrong) {
  EXPECT_THAT(complaint("period", "perod"), HasSubstr("net.toml:4: 'perod' is not a key"));
  EXPECT_THAT(complaint("90s", "soon"), HasSubstr("net.toml:4: 'period' must be a length of time"));
  EXPECT_THAT(complaint("id = \"..", "id = \""), HasSubstr("64 hexadecimal digits"));
  EXPECT_THAT(complaint("version = 1", "version = 2"), HasSubstr("newer release"));
  EXPECT_THAT(complaint(":2\"", ":1\""), HasSubstr("127.0.0.1:1 is given twice"));
  EXPECT_THAT(complaint("private_addresses = true", ""), HasSubstr("not a public address"));
  EXPECT_THAT(complaint("relays = 24", "relays = 4"), HasSubstr("needs from 5 to"));
}

TEST_F(File, RefusesWhatWouldCrashTheTomlLibrary) {
  EXPECT_THAT(complaint("period", "[=]"), HasSubstr("net.toml:4: "));
  EXPECT_THAT(complaint("period", "p\u00cbriod"), HasSubstr("net.toml:4: "));
  std::string deep;
  while (deep.size() < 400'000) deep += "a.";
  EXPECT_THAT(complaint("period", (deep + "a").c_str()), HasSubstr("net.toml:4: a line may hold"));
}

TEST(Quorum, IsMoreThanTwoThirds) {
  EXPECT_EQ(describe_quorum(1), "needs 1 of 1, survives 0");
  EXPECT_EQ(describe_quorum(3), "needs 3 of 3, survives 0");
  EXPECT_EQ(describe_quorum(4), "needs 3 of 4, survives 1");
  EXPECT_EQ(describe_quorum(7), "needs 5 of 7, survives 2");
}

}  // namespace
}  // namespace lh
