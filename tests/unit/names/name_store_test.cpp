#include "names/name_store.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "support.h"
#include "support/manual_scheduler.h"
#include "support/temp_folder.h"

namespace lh {
namespace {

using testing::HasSubstr;
using testing::Not;
using Kind = NameStore::Kind;

class Names : public testing::Test {
 protected:
  std::optional<ServiceKey> at(const std::string& stem) const {
    return store_->resolve(parse_name(stem + ".lantern").value());
  }
  void restart() { store_ = std::make_unique<NameStore>(scheduler_, state_.path()); }
  bool put(const NameList& list) { return store_->put_list("paper", service(1), list, stored_); }

  ManualScheduler scheduler_;
  TempFolder state_;
  Logged log_;
  std::unique_ptr<NameStore> store_ = std::make_unique<NameStore>(scheduler_, state_.path());
  DiskDone stored_ = [](const auto& failure) { EXPECT_EQ(failure, std::nullopt); };
};

TEST_F(Names, LeadWhereTheyWereToldAcrossARestartUntilRemoved) {
  store_->add("wiki", service(3), stored_);
  ASSERT_TRUE(put(tips_at(2, 1)));
  restart();
  EXPECT_EQ(at("wiki"), service(3));
  EXPECT_EQ(at("www.wiki"), service(3));
  EXPECT_EQ(at("tips.paper"), service(2));
  EXPECT_EQ(at("www.tips.paper"), service(2));
  EXPECT_FALSE(at("tips") || at("paper") || at("wiki.paper") || at("tips.other"));

  store_->remove("wiki", Kind::kOwn, stored_);
  store_->remove("paper", Kind::kList, stored_);
  restart();
  EXPECT_FALSE(at("wiki") || at("tips.paper"));
  EXPECT_LT(read_file(state_ / "keys/names").value().size(), 64) << "no address is left";
}

TEST_F(Names, AnOwnNameAndALabelNeverHideEachOther) {
  store_->add("wiki", service(3), stored_);
  ASSERT_TRUE(put(tips_at(2, 1)));
  EXPECT_THROW(store_->add("paper", service(3), stored_), Error);
  EXPECT_THROW(std::ignore = store_->put_list("wiki", service(4), {}, stored_), Error);
  EXPECT_THROW(store_->remove("paper", Kind::kOwn, stored_), Error);
  EXPECT_THROW(store_->remove("nothing", Kind::kOwn, stored_), Error);
  EXPECT_THROW(store_->add("tips.paper", service(3), stored_), UsageError);
  EXPECT_EQ(at("wiki"), service(3));
  EXPECT_EQ(at("tips.paper"), service(2));
}

TEST_F(Names, AnOlderListIsRefusedAfterARestartAndUnderAnotherLabel) {
  ASSERT_TRUE(put(tips_at(2, 10)));
  restart();
  EXPECT_FALSE(put(tips_at(3, 9)));
  EXPECT_FALSE(put(tips_at(3, 10))) << "another list of the same serial";
  EXPECT_FALSE(store_->put_list("again", service(1), tips_at(3, 9), stored_));
  EXPECT_TRUE(put(tips_at(2, 10)));
  EXPECT_EQ(at("tips.paper"), service(2));
  EXPECT_TRUE(store_->put_list("paper", service(4), tips_at(3, 1), stored_)) << "a new publisher";
}

TEST_F(Names, EachChangeIsLoggedWithoutAnAddress) {
  store_->add("wiki", service(3), stored_);
  ASSERT_TRUE(put({1, {{"gone", service(5)}, {"same", service(6)}, {"tips", service(2)}}}));
  store_->add("wiki", service(3), stored_);
  EXPECT_EQ(log_.text, "");
  store_->add("wiki", service(4), stored_);
  ASSERT_TRUE(put({2, {{"new", service(5)}, {"same", service(6)}, {"tips", service(7)}}}));
  EXPECT_THAT(log_.text, HasSubstr("the address of wiki.lantern has changed"));
  EXPECT_THAT(log_.text, HasSubstr("the address of tips.paper.lantern has changed"));
  EXPECT_THAT(log_.text, HasSubstr("gone.paper.lantern is no longer listed"));
  EXPECT_THAT(log_.text, HasSubstr("new.paper.lantern is now listed"));
  EXPECT_THAT(log_.text, Not(HasSubstr("same")));
  EXPECT_THAT(log_.text, Not(testing::ContainsRegex("[a-z0-9]{20}")));
}

TEST_F(Names, NeitherALookupNorAnUnchangedListIsWritten) {
  ASSERT_TRUE(put(tips_at(2, 1)));
  scheduler_.advance(1s);
  remove_file(state_ / "keys/names");
  EXPECT_TRUE(at("tips.paper") && put(tips_at(2, 1)));
  scheduler_.advance(24h);
  EXPECT_FALSE(exists(state_ / "keys/names"));
}

TEST_F(Names, AListedKeyThatIsNoAddressLeadsNowhere) {
  ASSERT_TRUE(put({1, {{"tips", ServiceKey{}}}}));
  EXPECT_FALSE(at("tips.paper"));
}

TEST_F(Names, ADamagedFileIsKeptAndRefusesChanges) {
  store_->add("wiki", service(3), stored_);
  Bytes damaged = read_file(state_ / "keys/names").value();
  damaged.back() ^= 1;
  replace_file(state_ / "keys/names", damaged);
  restart();
  EXPECT_THAT(log_.text, HasSubstr("damaged"));
  EXPECT_FALSE(at("wiki"));
  EXPECT_THROW(store_->add("other", service(3), stored_), Error);
  EXPECT_EQ(read_file(state_ / "keys/names"), damaged);
}

TEST_F(Names, AFailedWriteIsReportedAndRepeated) {
  replace_file(state_ / "keys", {});
  std::optional<std::string> failure;
  store_->add("wiki", service(3), [&](const auto& why) { failure = why; });
  scheduler_.advance(0s);
  EXPECT_TRUE(failure);
  remove_file(state_ / "keys");
  scheduler_.advance(10min);
  EXPECT_TRUE(exists(state_ / "keys/names"));
}

TEST_F(Names, ListsAreFew) {
  for (std::size_t i = 0; i < NameStore::kMostLists; ++i) {
    ASSERT_TRUE(store_->put_list(std::to_string(i), service(1), {}, stored_));
  }
  EXPECT_THROW(put({}), Error);
  EXPECT_TRUE(store_->put_list("0", service(1), tips_at(2, 1), stored_));
}

}  // namespace
}  // namespace lh
