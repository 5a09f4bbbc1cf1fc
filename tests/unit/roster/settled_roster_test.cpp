#include "roster/settled_roster.h"

#include <gtest/gtest.h>

#include "support/test_network.h"

namespace lh {
namespace {

constexpr WallTime kStart{1'800'000'000s};
constexpr auto kDelay = SettledRoster::kLongestDelay;

class SettledRosterTest : public testing::Test {
 protected:
  // A chain remembers entries only while they are smaller than its roster.
  SettledRosterTest() {
    std::vector<wire::Change> changes{old_};
    while (changes.size() < 100) changes.emplace_back(draw_relay(random_));
    network_.extend(kStart, changes);
    settled_.follow(network_.chain, kStart);
  }
  const Roster& at(WallTime now) {
    settled_.follow(network_.chain, now);
    return *settled_.current();
  }

  Random random_{1};
  TestNetwork network_{random_, 1, Parameters()};
  RelayInfo old_ = draw_relay(random_);
  SettledRoster settled_;
};

TEST_F(SettledRosterTest, AFirstRosterIsUsedAtOnce) { EXPECT_TRUE(at(kStart).up(old_.id)); }

TEST_F(SettledRosterTest, EachChangeComesAFixedTimeAfterItsOwnEntryHoweverLateThatArrives) {
  const RelayInfo newcomer = draw_relay(random_);
  RelayInfo rekeyed = old_;
  rekeyed.handshake_key = random_.draw<DhPublic>();
  network_.extend(kStart + 1s, {newcomer});
  network_.extend(kStart + 2s, {rekeyed});
  network_.extend(kStart + 3s, {wire::MarkDown{old_.id}});
  for (const auto arrival : {3s, 17s, 50s}) {
    SettledRoster late = settled_;
    const auto seen_at = [&](WallTime now) {
      late.follow(network_.chain, now);
      const Roster& roster = *late.current();
      return std::tuple(roster.up(newcomer.id),
                        roster.find(old_.id)->handshake_key == rekeyed.handshake_key,
                        !roster.up(old_.id));
    };
    EXPECT_EQ(seen_at(kStart + arrival), std::tuple(false, false, false));
    EXPECT_EQ(late.next_change(), kStart + 1s + kDelay);
    EXPECT_EQ(seen_at(kStart + kDelay + 999ms), std::tuple(false, false, false));
    EXPECT_EQ(seen_at(kStart + kDelay + 1s), std::tuple(true, false, false));
    EXPECT_EQ(seen_at(kStart + kDelay + 2s), std::tuple(true, true, false));
    EXPECT_EQ(seen_at(kStart + kDelay + 3s), std::tuple(true, true, true));
    EXPECT_EQ(late.current()->relays(), network_.chain.roster()->relays());
  }
}

TEST_F(SettledRosterTest, TellsWhichRelaysHaveChangedSinceAVersionUnlessThatIsLongAgo) {
  const NodeId other = std::ranges::find_if(at(kStart).relays(), [&](const RelayInfo& relay) {
                         return relay.id != old_.id;
                       })->id;
  const std::size_t first = settled_.version();
  WallTime now = kStart;
  const auto settle = [&](const wire::Change& change) {
    network_.extend(now += 1s, {change});
    at(now += kDelay);
  };
  settle(wire::MarkDown{old_.id});
  settle(draw_relay(random_));
  EXPECT_TRUE(settled_.has_changed(old_.id, first));
  EXPECT_FALSE(settled_.has_changed(old_.id, first + 1));
  EXPECT_FALSE(settled_.has_changed(other, first));
  for (int count = 0; count < 100; ++count) settle(draw_relay(random_));
  EXPECT_TRUE(settled_.has_changed(old_.id, first));
}

TEST_F(SettledRosterTest, ASeatChangesHandsAFixedTimeAfterItsEntry) {
  const Period period{5};
  network_.extend(kStart + 1s, {wire::BeginDraw{{period}}, wire::EndDraw{}});
  network_.extend(kStart + 2s);
  network_.extend(kStart + 3s, {wire::RemoveMembers{period, {old_.id}}});
  EXPECT_TRUE(at(kStart + kDelay + 2s).ring(period)->has(old_.id));
  EXPECT_EQ(at(kStart + kDelay + 3s).ring(period), network_.chain.roster()->ring(period));
}

TEST_F(SettledRosterTest, WithNoWayToVisitItOffersTheRelaysThatAreDownButNotBarred) {
  std::vector<NodeId> visible;
  for (const RelayInfo& relay : network_.chain.roster()->relays()) {
    if (usable(relay, Purpose::kMeeting)) visible.push_back(relay.id);
  }
  std::vector<wire::Change> marks{Ruling{.id = visible.back(), .barred = true}};
  for (const NodeId& id : std::span(visible).subspan(2)) marks.emplace_back(wire::MarkDown{id});
  network_.extend(kStart + 1s, marks);
  at(kStart + 1s);
  network_.extend(kStart + 2s, {wire::MarkDown{visible.front()}});
  EXPECT_EQ(at(kStart + kDelay + 1s).count(Purpose::kMeeting), 2U);
  EXPECT_EQ(at(kStart + kDelay + 2s).count(Purpose::kMeeting), visible.size() - 1);
  EXPECT_FALSE(settled_.current()->up(visible.back()));
}

TEST_F(SettledRosterTest, GoesOnAfterARecoveryEntrySetsTimeBack) {
  for (const auto ahead : {24h + 0s, 24h + 10s}) {
    network_.extend(kStart + ahead, {draw_relay(random_)});
    at(kStart + ahead);
  }
  network_.recover(1, kStart + 5min);
  at(kStart + 5min);
  const RelayInfo newcomer = draw_relay(random_);
  network_.extend(kStart + 6min, {newcomer});
  EXPECT_FALSE(at(kStart + 6min).up(newcomer.id));
  EXPECT_TRUE(at(kStart + 6min + kDelay).up(newcomer.id));
}

TEST_F(SettledRosterTest, ASnapshotIsNoWayRoundTheDelayUnlessTheNodeHasBeenAway) {
  network_.extend(kStart + 10s, {wire::MarkDown{old_.id}});
  Chain by_snapshot(network_.file);
  by_snapshot.adopt(network_.chain.update_from(0));
  SettledRoster away = settled_;
  settled_.follow(by_snapshot, kStart + 10s);
  EXPECT_TRUE(settled_.current()->up(old_.id));
  settled_.follow(by_snapshot, kStart + 10s + kDelay);
  EXPECT_FALSE(settled_.current()->up(old_.id));

  network_.extend(kStart + 1h);
  by_snapshot.adopt(network_.chain.update_from(0));
  away.follow(by_snapshot, kStart + 1h);
  EXPECT_FALSE(away.current()->up(old_.id));
}

}  // namespace
}  // namespace lh
