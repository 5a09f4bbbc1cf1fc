#include "crypto/key_file.h"

#include <gmock/gmock.h>

#include <future>

#include "base/error.h"
#include "support/temp_folder.h"

namespace lh {
namespace {

using std::filesystem::perms;

class KeyFileTest : public testing::Test {
 protected:
  std::string text() const { return std::string(text_of(read_file(path_).value())); }

  void expect_refused(const std::string& content, const std::string& cause) {
    replace_file(path_, bytes_of(content));
    EXPECT_THAT([&] { load_or_create_key(path_, "relay"); },
                testing::ThrowsMessage<UsageError>(testing::AllOf(
                    testing::HasSubstr(cause), testing::HasSubstr(path_),
                    testing::Not(testing::HasSubstr(to_hex(key_.bytes).substr(20, 12))))));
    EXPECT_EQ(text(), content);
  }

  TempFolder folder_;
  Path path_ = folder_ / "keys/relay.key";
  Secret key_ = load_or_create_key(path_, "relay");
};

TEST_F(KeyFileTest, IsPrivateAndNeverOverwritten) {
  EXPECT_EQ(status(path_).permissions(), perms::owner_read | perms::owner_write);
  EXPECT_EQ(status(path_.parent_path()).permissions(), perms::owner_all);
  EXPECT_FALSE(create_key(path_, "relay", Secret::generate()));
  EXPECT_EQ(load_or_create_key(path_, "relay"), key_);
  EXPECT_FALSE(load_key(folder_ / "absent", "relay"));
}

TEST_F(KeyFileTest, SurvivesAnEditor) {
  std::string edited = "\xEF\xBB\xBF ";
  for (const char letter : text()) {
    if (letter == ' ' || letter == '\n') edited += " \r\n";
    edited += static_cast<char>(std::toupper(letter));
  }
  replace_file(path_, bytes_of(edited));
  EXPECT_EQ(load_key(path_, "relay"), key_);
}

TEST_F(KeyFileTest, NamesWhatIsWrongAndLeavesTheFileAlone) {
  const std::string good = text();
  const std::size_t digits = good.find(to_hex(key_.bytes));
  expect_refused("", "not a Lanternhouse key file");
  expect_refused(std::string(good).replace(good.find(" 1 "), 3, " 2 "), "version");
  expect_refused(std::string(good).replace(digits, 1, good[digits] == '0' ? "1" : "0"), "damaged");
  expect_refused(good.substr(0, digits + 40), "damaged");
  expect_refused(good + good, "damaged");
  remove(path_);
  ASSERT_TRUE(create_key(path_, "service", key_));
  expect_refused(text(), R"("service", not "relay")");
}

TEST_F(KeyFileTest, RacingCreatorsAgree) {
  const auto create = [this] { return load_or_create_key(folder_ / "new/key", "relay"); };
  std::vector<std::future<Secret>> racers(8);
  for (auto& racer : racers) racer = std::async(std::launch::async, create);
  for (auto& racer : racers) EXPECT_EQ(racer.get(), create());
}

TEST_F(KeyFileTest, ALinkToAnUnmountedKeyIsAnErrorAndNotANewIdentity) {
  create_symlink(folder_ / "unmounted/key", folder_ / "link");
  EXPECT_THROW(load_or_create_key(folder_ / "link", "relay"), Error);
}

TEST(PublicKeyText, ReadsBackWithStraySpace) {
  const NodeId id = NodeKey(Secret::generate()).public_key();
  EXPECT_EQ(parse_key<NodeId>(" " + to_text(id) + "\r\n"), id);
  EXPECT_FALSE(parse_key<NodeId>(to_text(id) + "00"));
}

}  // namespace
}  // namespace lh
