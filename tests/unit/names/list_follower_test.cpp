#include "names/list_follower.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <set>

#include "support.h"
#include "support/manual_scheduler.h"
#include "support/temp_folder.h"

namespace lh {
namespace {

// A client, and a publisher whose answer takes a second.
struct Reader {
  Reader() { start(); }

  void start() {
    lists.reset();
    store = std::make_unique<NameStore>(scheduler, state.path());
    const auto download = [this](const ServiceKey& /*publisher*/, const auto& done) {
      fetches.push_back(scheduler.now());
      auto timer = std::make_shared<Timer>(scheduler);
      timer->start(takes, [done, given = answer] { done(given); });
      return timer;
    };
    lists = std::make_unique<ListFollower>(scheduler, random, *store, download, 1h);
  }
  void publish(std::uint8_t number, std::uint64_t serial) {
    answer = sign_list(identity(1), tips_at(number, serial));
  }
  // The error, or "ok".
  std::string follow() {
    outcome.clear();
    lists->follow("paper", service(1),
                  [&](const auto& failure) { outcome = failure ? failure->error : "ok"; });
    scheduler.advance(1s);
    return outcome;
  }
  std::optional<ServiceKey> tips() const { return store->resolve({"tips", "paper"}); }

  ManualScheduler scheduler;
  Random random{1};
  TempFolder state;
  Duration takes = 1s;
  std::string outcome;
  std::variant<Bytes, ListFailure> answer = sign_list(identity(1), tips_at(2, 10));
  std::vector<Time> fetches;
  std::unique_ptr<NameStore> store;
  std::unique_ptr<ListFollower> lists;
};

void ignore(const std::optional<std::string>& /*failure*/) {}

TEST(ListFollower, AnUpdateArrivesByItselfAndAtEachStart) {
  Reader reader;
  ASSERT_EQ(reader.follow(), "ok");
  EXPECT_EQ(reader.tips(), service(2));
  reader.publish(3, 11);
  reader.scheduler.advance(91min);
  EXPECT_EQ(reader.tips(), service(3));

  reader.publish(4, 12);
  reader.start();
  std::optional<ServiceKey> seen;
  reader.lists->after_next_try("paper", [&] { seen = reader.tips(); });
  EXPECT_EQ(reader.tips(), service(3));
  reader.scheduler.advance(1s);
  EXPECT_EQ(seen, service(4));
}

TEST(ListFollower, AStoredListStaysUncheckedUntilATryHasLeftTheClient) {
  Reader reader;
  ASSERT_EQ(reader.follow(), "ok");
  EXPECT_FALSE(reader.lists->is_unchecked("paper"));

  reader.answer = ListFailure{.error = "timeout", .is_cut_off = true};
  reader.start();
  reader.scheduler.advance(1h);
  ASSERT_TRUE(reader.lists->is_unchecked("paper"));
  bool is_told = false;
  reader.lists->after_next_try("paper", [&] { is_told = true; });
  reader.scheduler.advance(3s);
  EXPECT_TRUE(is_told);

  reader.answer = ListFailure{"offline"};
  reader.scheduler.advance(4s);
  EXPECT_FALSE(reader.lists->is_unchecked("paper"));
  const std::size_t tries = reader.fetches.size();
  reader.scheduler.advance(24h);
  EXPECT_LT(reader.fetches.size() - tries, 50);
}

// The publisher fails from now on for that long, and then has 45 s.
bool recovers_from(Reader& reader, Duration outage) {
  reader.answer = ListFailure{"offline"};
  reader.scheduler.advance(outage);
  reader.publish(3, 11);
  reader.scheduler.advance(45s);
  return !reader.lists->is_stale("paper");
}

TEST(ListFollower, NamesReturnSoonAfterAShortOutageAtAStartOrAReturn) {
  for (Duration outage = 2s; outage <= 50s; outage += 4s) {
    Reader reader;
    ASSERT_EQ(reader.follow(), "ok");
    reader.answer = ListFailure{"offline"};
    reader.start();
    EXPECT_TRUE(recovers_from(reader, outage));

    reader.answer = ListFailure{.error = "asleep", .is_cut_off = true};
    reader.scheduler.advance(24h);
    reader.lists->restart_checks();
    EXPECT_TRUE(recovers_from(reader, outage));
  }
}

TEST(ListFollower, NamesCanStayOutLongAfterALongOutage) {
  Reader reader;
  ASSERT_EQ(reader.follow(), "ok");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(recovers_from(reader, 5h)), "recovers_from");
}

TEST(ListFollower, OnlyThePublishersFirstTryKeepsNamesWaiting) {
  Reader reader;
  ASSERT_EQ(reader.follow(), "ok");
  reader.answer = ListFailure{"timeout"};
  reader.takes = 60s;
  reader.start();
  EXPECT_TRUE(reader.lists->is_unchecked("paper"));
  reader.scheduler.advance(60s);
  for (int step = 0; step < 60; ++step) {
    reader.scheduler.advance(10s);
    ASSERT_FALSE(reader.lists->is_unchecked("paper"));
  }
  EXPECT_GT(reader.fetches.size(), 3);
}

TEST(ListFollower, AListIsStaleUnlessAFetchHasVouchedForItLately) {
  Reader reader;
  ASSERT_EQ(reader.follow(), "ok");
  for (int minute = 0; minute < 24 * 60; ++minute) {
    reader.scheduler.advance(1min);
    ASSERT_FALSE(reader.lists->is_stale("paper"));
  }
  reader.lists->refresh([] {});
  reader.answer = ListFailure{"offline"};
  reader.scheduler.advance(119min);
  EXPECT_FALSE(reader.lists->is_stale("paper"));
  reader.scheduler.advance(2min);
  EXPECT_TRUE(reader.lists->is_stale("paper"));

  reader.publish(3, 11);
  reader.scheduler.advance(91min);
  EXPECT_FALSE(reader.lists->is_stale("paper"));
  reader.answer = ListFailure{"offline"};
  reader.start();
  reader.scheduler.advance(1min);
  EXPECT_TRUE(reader.lists->is_stale("paper"));
  EXPECT_FALSE(reader.lists->is_stale("wiki"));
}

TEST(ListFollower, AListThatWentStaleWhileTheClientWasAwayIsFetchedAsItReturns) {
  Reader reader;
  ASSERT_EQ(reader.follow(), "ok");
  reader.answer = ListFailure{.error = "asleep", .is_cut_off = true};
  reader.scheduler.advance(24h);
  EXPECT_LT(reader.fetches.size(), 40);
  reader.publish(3, 11);
  reader.lists->restart_checks();
  reader.scheduler.advance(1ms);
  std::optional<ServiceKey> seen;
  reader.lists->after_next_try("paper", [&] { seen = reader.tips(); });
  reader.scheduler.advance(1s);
  EXPECT_EQ(seen, service(3));
  EXPECT_FALSE(reader.lists->is_stale("paper"));
}

TEST(ListFollower, ChangesOfNetworkKeepNoNameWaiting) {
  Reader reader;
  ASSERT_EQ(reader.follow(), "ok");
  reader.takes = 8s;
  reader.start();
  bool is_told = false;
  reader.lists->after_next_try("paper", [&] { is_told = true; });
  for (int change = 0; change < 20; ++change) {
    reader.scheduler.advance(5s);
    reader.lists->restart_checks();
  }
  EXPECT_TRUE(is_told);
}

TEST(ListFollower, NobodyWaitsForAListThatIsDropped) {
  Reader reader;
  ASSERT_EQ(reader.follow(), "ok");
  reader.start();
  bool is_told = false;
  reader.lists->after_next_try("paper", [&] { is_told = true; });
  reader.lists->unfollow("paper", ignore);
  EXPECT_TRUE(is_told);
  EXPECT_FALSE(reader.lists->is_unchecked("paper"));
}

TEST(ListFollower, TheLastCommandForALabelStands) {
  Reader reader;
  reader.takes = 5s;
  reader.follow();
  reader.lists->unfollow("paper", ignore);
  reader.scheduler.advance(5s);
  EXPECT_EQ(reader.tips(), std::nullopt);

  reader.answer = sign_list(identity(5), tips_at(6, 10));
  reader.lists->follow("paper", service(5), [](const auto& /*failure*/) {});
  reader.takes = 1s;
  reader.publish(2, 10);
  EXPECT_EQ(reader.follow(), "ok");
  reader.scheduler.advance(5s);
  EXPECT_EQ(reader.tips(), service(2));
}

TEST(ListFollower, AFetchThatAnUpdateOvertookRaisesNoAlarm) {
  Reader reader;
  reader.follow();
  reader.takes = 5s;
  reader.lists->refresh([] {});
  reader.takes = 1s;
  reader.publish(3, 11);
  reader.lists->refresh([] {});
  reader.scheduler.advance(6s);
  EXPECT_EQ(reader.tips(), service(3));
  EXPECT_FALSE(reader.lists->failure("paper"));
}

TEST(ListFollower, FetchesAtTheSameTimesWhateverNamesAreUsed) {
  const auto fetches_if = [](bool uses_names) {
    Reader reader;
    reader.follow();
    for (int minute = 0; minute < 48 * 60; ++minute) {
      EXPECT_TRUE(!uses_names || (reader.tips() && !reader.store->resolve({"absent", "paper"})));
      reader.scheduler.advance(1min);
    }
    return reader.fetches;
  };
  const std::vector<Time> times = fetches_if(false);
  EXPECT_EQ(times, fetches_if(true));
  std::set<Duration> gaps;
  for (std::size_t i = 1; i < times.size(); ++i) gaps.insert(times[i] - times[i - 1]);
  ASSERT_GT(gaps.size(), 30);
  EXPECT_GE(*gaps.begin(), 30min);
  EXPECT_LE(*gaps.rbegin(), 90min + 1s);
}

TEST(ListFollower, AForgedOlderOrOversizedListChangesNothing) {
  for (const Bytes& bad : {sign_list(identity(9), tips_at(3, UINT64_MAX)),
                           sign_list(identity(1), tips_at(3, 9)), Bytes(kLargestNameList + 1)}) {
    Reader reader;
    reader.follow();
    Logged log;
    reader.answer = bad;
    reader.scheduler.advance(24h);
    EXPECT_EQ(reader.tips(), service(2));
    EXPECT_EQ(reader.lists->failure("paper").value().error, "bad_list");
    EXPECT_EQ(reader.follow(), "bad_list");
    EXPECT_EQ(std::ranges::count(log.text, '\n'), 1) << log.text;
    EXPECT_LT(reader.fetches.size(), 40);

    reader.publish(4, 11);
    reader.scheduler.advance(91min);
    EXPECT_EQ(reader.tips(), service(4));
    EXPECT_FALSE(reader.lists->failure("paper"));
  }
}

TEST(ListFollower, AFailedFetchIsSoonRepeatedButAFailedFollowIsNot) {
  Reader reader;
  reader.answer = ListFailure{"offline"};
  EXPECT_EQ(reader.follow(), "offline");
  reader.scheduler.advance(24h);
  EXPECT_EQ(reader.fetches.size(), 1);
  EXPECT_TRUE(is_empty(reader.state.path()));

  reader.publish(2, 10);
  reader.follow();
  reader.answer = ListFailure{"offline"};
  reader.start();
  reader.publish(3, 11);
  reader.scheduler.advance(3min);
  EXPECT_EQ(reader.tips(), service(3));
}

TEST(ListFollower, NoFetchUnderWayBringsBackAnUnfollowedList) {
  Reader reader;
  reader.follow();
  int answers = 0;
  reader.lists->refresh([&] { ++answers; });
  reader.lists->follow("paper", service(1),
                       [&](const auto& failure) { answers += failure ? 1 : 0; });
  reader.lists->unfollow("paper", ignore);
  reader.scheduler.advance(24h);
  EXPECT_EQ(answers, 2);
  EXPECT_EQ(reader.fetches.size(), 3);
  EXPECT_TRUE(reader.store->entries().empty());
}

TEST(ListFollower, ALabelThatIsTakenDuringTheFetchFailsTheFollow) {
  Reader reader;
  reader.scheduler.defer([&] { reader.store->add("paper", service(5), ignore); });
  EXPECT_EQ(reader.follow(), "failed");
  EXPECT_EQ(reader.tips(), service(5));
}

TEST(ListFollower, ARetiredPublishersListEndsThoughItsKeySignsAnother) {
  Reader reader;
  reader.follow();
  reader.answer = ListFailure{.error = "retired", .is_retired = true};
  reader.scheduler.advance(91min);
  EXPECT_FALSE(reader.tips());
  reader.publish(9, 11);
  reader.start();
  reader.lists->refresh([] {});
  reader.scheduler.advance(24h);
  EXPECT_FALSE(reader.tips());
  EXPECT_EQ(reader.fetches.size(), 2);
  EXPECT_EQ(reader.lists->failure("paper").value().error, "retired");
}

}  // namespace
}  // namespace lh
