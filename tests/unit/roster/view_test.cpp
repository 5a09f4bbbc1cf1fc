#include "roster/view.h"

#include <gmock/gmock.h>

#include "support/manual_scheduler.h"
#include "support/temp_folder.h"
#include "support/test_network.h"

namespace lh {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// The network's time starts at the beginning of period `kFirst`, and a period lasts a minute.
constexpr Period kFirst{30'000'000};
constexpr Period after(std::uint64_t periods) { return Period{30'000'000 + periods}; }

class View : public testing::Test {
 protected:
  View() {
    std::vector<wire::Change> changes;
    while (changes.size() < 8) changes.emplace_back(draw_relay(random_));
    changes.insert(changes.end(), {wire::BeginDraw{{kFirst}}, wire::EndDraw{}});
    network_.extend(true_time(), changes);
  }

  WallTime true_time() const { return clock_.wall() - error_; }
  void set_clock_error(std::chrono::milliseconds error) {
    clock_.wall_at_start += error - std::exchange(error_, error);
  }
  void start() {
    view_.reset();
    view_.emplace(clock_, network_.file, state_.path());
  }
  void fetch() { view_->adopt(network_.chain.update_from((*view_)->height())); }
  void entry_after(Duration pause, const std::vector<wire::Change>& changes = {}) {
    clock_.advance(pause);
    network_.extend(true_time(), changes);
    fetch();
  }

  ManualScheduler clock_;
  std::chrono::milliseconds error_{};
  Random random_{1};
  TestNetwork network_{random_, 1, test_parameters(5, 60s)};
  TempFolder state_;
  std::optional<RosterView> view_;
};

TEST_F(View, AWrongClockNeverPicksThePeriodWhileEntriesCome) {
  set_clock_error(72h);
  start();
  fetch();
  EXPECT_EQ(view_->periods().front(), kFirst);
  for (const auto error : {72h, -72h}) {
    set_clock_error(error);
    entry_after(8s);
    EXPECT_EQ(view_->now(), true_time());
    EXPECT_THAT(view_->periods(), ElementsAre(kFirst));
    EXPECT_THAT(view_->clock_complaint().value_or(""), HasSubstr("clock is 3 days"));
  }
  set_clock_error(30min);
  EXPECT_FALSE(view_->clock_complaint());
}

TEST_F(View, TimeGoesOnWithoutEntriesAndALateEntryDoesNotHoldIt) {
  start();
  fetch();
  network_.extend(true_time() + 8s);
  clock_.advance(1h);
  EXPECT_THAT(view_->periods(), ElementsAre(after(60)));
  EXPECT_TRUE(view_->stale());
  EXPECT_TRUE(view_->ring(after(60))->hint_only());
  fetch();
  EXPECT_EQ(view_->now(), true_time());
  clock_.advance(1min);
  EXPECT_LT(true_time() - view_->now(), 4s);
}

TEST_F(View, AFastLocalClockDoesNotRunAway) {
  start();
  fetch();
  WallTime signed_time = true_time();
  WallTime last = view_->now();
  for (int i = 0; i < 500; ++i) {
    clock_.advance(8004ms);
    view_->adopt(network_.extend(signed_time += 8s));
    ASSERT_GT(view_->now(), std::exchange(last, view_->now() - 1ms));
  }
  EXPECT_LT(view_->now() - signed_time, 20ms);
}

TEST_F(View, ARestartWithTheAuthoritiesDownUsesBothPeriods) {
  set_clock_error(-30min);
  start();
  fetch();
  entry_after(8s);
  view_.reset();
  clock_.advance(10min);
  start();
  EXPECT_THAT(view_->periods(), ElementsAre(kFirst, after(10)));
  EXPECT_TRUE(view_->in_season(after(10)));
  entry_after(1s);
  entry_after(8s);
  EXPECT_THAT(view_->periods(), ElementsAre(after(10)));
}

TEST_F(View, AFirstEntryFromALaggingSourceDoesNotHideTheRollover) {
  clock_.advance(40s);
  network_.extend(true_time());
  clock_.advance(40s);
  start();
  fetch();
  EXPECT_THAT(view_->periods(), ElementsAre(kFirst, after(1)));
}

TEST_F(View, AClockSetFarAheadDuringARestartLeavesNoTrace) {
  start();
  fetch();
  view_.reset();
  set_clock_error(24h * 400);
  start();
  entry_after(1s);
  EXPECT_EQ(view_->now(), true_time());
}

TEST_F(View, ServicesOverlapPeriodsAndFallBackOnDerivedRings) {
  start();
  fetch();
  int calls = 0;
  auto subscription = view_->subscribe([&] { ++calls; });
  entry_after(30s, {wire::BeginDraw{{after(1)}}, wire::EndDraw{}});
  EXPECT_THAT(view_->publishing_periods(), ElementsAre(kFirst, after(1)));
  clock_.advance(44s);
  EXPECT_TRUE(view_->in_season(kFirst));
  calls = 0;
  clock_.advance(1s);
  EXPECT_EQ(calls, 1);
  EXPECT_FALSE(view_->in_season(kFirst));
  EXPECT_THAT(view_->publishing_periods(), ElementsAre(after(1)));
  subscription.reset();
  clock_.advance(23s);
  EXPECT_EQ(calls, 1);
  EXPECT_THAT(view_->publishing_periods(), ElementsAre(after(1), after(2)));
  EXPECT_TRUE(view_->ring(after(7 * 24 * 60)));
  EXPECT_FALSE(view_->ring(after(7 * 24 * 60 + 2)));
  EXPECT_FALSE(view_->ring(Period{UINT64_MAX}));
}

TEST_F(View, EachNewRingOutlivesACrash) {
  start();
  fetch();
  entry_after(30s, {wire::BeginDraw{{after(1)}}, wire::EndDraw{}});
  clock_.advance(0s);
  EXPECT_TRUE(RosterView(clock_, network_.file, state_.path())->ring(after(1)));
}

TEST_F(View, ARelayStoresEachChangeOfSeatsOrOfTheirAddresses) {
  start();
  view_->store_with_seats();
  RelayInfo relay = network_.chain.roster()->relays()[1];
  relay.relay_class = RelayClass::kVisible;
  const auto outlives_crash = [&](const wire::Change& change) {
    entry_after(1s, {change});
    clock_.advance(0s);
    return RosterView(clock_, network_.file, state_.path())->height() == (*view_)->height();
  };
  entry_after(1s, {relay});
  const RingPtr ring = (*view_)->ring(kFirst);
  EXPECT_TRUE(outlives_crash(wire::ReplaceSeats{kFirst, ring->seats(0)[0], {0}}));
  EXPECT_TRUE(outlives_crash(wire::RemoveMembers{kFirst, {ring->seats(0)[0]}}));
  relay.addresses = {loopback(77)};
  EXPECT_TRUE(outlives_crash(relay));
  EXPECT_FALSE(outlives_crash(wire::MarkDown{relay.id}));
}

TEST_F(View, ACrashBringsNoExpiredPeriodBack) {
  start();
  fetch();
  clock_.advance(70s);
  EXPECT_TRUE(RosterView(clock_, network_.file, state_.path()).in_season(kFirst));
  clock_.advance(10s);
  EXPECT_FALSE(RosterView(clock_, network_.file, state_.path()).in_season(kFirst));
}

TEST_F(View, RingsAreStoredOnDemandAndADamagedFileIsIgnored) {
  start();
  fetch();
  entry_after(1s, {wire::RemoveMembers{kFirst, {(*view_)->relays()[0].id}}});
  ASSERT_TRUE(view_->store());
  EXPECT_EQ(RosterView(clock_, network_.file, state_.path())->height(), 2);
  replace_file(state_ / "roster", bytes_of("lanternhouse roster 2\nrubbish"));
  EXPECT_EQ(RosterView(clock_, network_.file, state_.path())->height(), 0);

  RosterView homeless(clock_, network_.file, state_ / "roster");
  homeless.adopt(network_.chain.update_from(0));
  EXPECT_FALSE(homeless.store());
}

TEST_F(View, TimeThatABootClockRanAheadFallsAtTheNextEntry) {
  start();
  fetch();
  clock_.stall(24h);
  clock_.wall_at_start -= 24h;
  EXPECT_THAT(view_->trouble().value_or(""), HasSubstr("in doubt"));
  EXPECT_LE(view_->oldest_unexpired(), kFirst);
  EXPECT_GT(view_->oldest_by_estimate(), kFirst);
  entry_after(1s);
  EXPECT_EQ(view_->now(), true_time());
  EXPECT_THAT(view_->periods(), ElementsAre(kFirst));
  EXPECT_EQ(view_->trouble(), std::nullopt);
  entry_after(8s);
  EXPECT_EQ(view_->now(), true_time());
}

TEST_F(View, TimeStaysInDoubtWhileTheWallClockIsAheadTooAndARebootMendsIt) {
  start();
  fetch();
  clock_.stall(24h);
  error_ = 24h;
  entry_after(1s);
  entry_after(8s);
  EXPECT_GT(view_->now(), true_time() + 23h);
  EXPECT_THAT(view_->trouble().value_or(""), HasSubstr("in doubt"));
  set_clock_error(0s);
  start();
  EXPECT_TRUE(view_->trouble());
  entry_after(1s);
  EXPECT_EQ(view_->now(), true_time());
  EXPECT_EQ(view_->trouble(), std::nullopt);
}

TEST_F(View, AReplayedEntryNeverTurnsTimeBackPastTheWallClock) {
  start();
  fetch();
  network_.extend(true_time() + 8s);
  clock_.advance(3h);
  set_clock_error(-1h);
  fetch();
  EXPECT_EQ(view_->now(), clock_.wall());
}

TEST_F(View, AnOutageCastsNoDoubtOnAClockThatWasAlwaysWrong) {
  set_clock_error(-72h);
  start();
  fetch();
  EXPECT_EQ(view_->trouble(), std::nullopt);
  entry_after(8s);
  clock_.advance(1h);
  EXPECT_EQ(view_->trouble(), std::nullopt);
}

TEST_F(View, AForkAndItsRecoveryEachOutliveACrash) {
  TestNetwork other = network_;
  start();
  entry_after(1s);
  int calls = 0;
  clock_.advance(0s);
  const auto subscription = view_->subscribe([&] { ++calls; });
  ASSERT_EQ(view_->adopt(other.extend(true_time() + 1s)), Adoption::kForked);
  clock_.advance(0s);
  EXPECT_EQ(calls, 1);
  EXPECT_THAT(RosterView(clock_, network_.file, state_.path()).trouble().value_or(""),
              HasSubstr("forked"));
  ASSERT_EQ(view_->adopt(other.recover(1, true_time())), Adoption::kAdopted);
  clock_.advance(0s);
  EXPECT_EQ(RosterView(clock_, network_.file, state_.path())->height(), first_height(1));
  EXPECT_TRUE(view_->redrawn(kFirst));
  EXPECT_FALSE(view_->redrawn(after(1)));
}

TEST_F(View, ALongRestIsNoSignOfTrouble) {
  start();
  fetch();
  view_->expect_rests_of(45s);
  entry_after(8s);
  clock_.advance(60s);
  EXPECT_TRUE(view_->time_confirmed());
  EXPECT_FALSE(view_->stale());
  clock_.advance(11s);
  EXPECT_FALSE(view_->time_confirmed());
  EXPECT_TRUE(view_->stale());
}

}  // namespace
}  // namespace lh
