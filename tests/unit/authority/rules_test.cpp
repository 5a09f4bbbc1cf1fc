// The census and the drafting of entries together, against relays that a test controls.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <set>

#include "authority/census.h"
#include "authority/decide.h"
#include "authority/reports.h"
#include "authority/status.h"
#include "roster/classes.h"
#include "roster/edit.h"
#include "roster/parameters.h"
#include "support/manual_scheduler.h"
#include "support/test_network.h"
#include "wire/codec.h"

namespace lh {
namespace {

using wire::Standing;

class Rules : public testing::Test {
 protected:
  explicit Rules(const Parameters& parameters = test_parameters(12, 10min))
      : network_(random_, 4, parameters) {}

  wire::Description& join(const Endpoint& address = loopback(9), const Family& family = {}) {
    const auto id = random_.draw<NodeId>();
    relays_[id] = {id, {address}, {}, random_.draw<Incarnation>(), {}, 0, family};
    census_.enrol(relays_[id]);
    return relays_[id];
  }
  void found(std::size_t relays = 12) {
    while (relays_.size() < relays) join();
    run(5s);
  }

  std::vector<wire::SignedReport> reports(const std::vector<wire::Wish>& wishes) {
    std::vector<wire::SignedReport> all;
    all.reserve(3);
    for (std::size_t i = 0; i < 3; ++i) {
      all.push_back(write_report(network_.chain, network_.keys[i], i, clock_.wall(), wishes, {}, {},
                                 {i < know_of_050_, census_.failed_stores()}));
      if (i < reports_of_050_) all.back().report.extensions = {};
    }
    return all;
  }
  // Each second the living relays beat, and three authorities report what the census wants.
  void run(Duration span) {
    for (Duration passed{}; passed < span; passed += 1s) {
      clock_.advance(1s);
      for (const auto& [id, description] : relays_) {
        if (!silent_.contains(id)) census_.beat(id, beat_of(id));
      }
      const Decision decision = decide(roster(), next_reports());
      changes_.insert(changes_.end(), decision.changes.begin(), decision.changes.end());
      ASSERT_EQ(view_.adopt(network_.extend(decision.time, decision.changes)), Adoption::kAdopted);
    }
  }
  virtual std::vector<wire::SignedReport> next_reports() {
    return reports(census_.wishes(motions_));
  }
  virtual wire::Beat beat_of(const NodeId& id) const {
    wire::Beat beat{roster().height(), {.cannot_store = cannot_store_.contains(id)}};
    for (const RingPtr& ring : unsure_.contains(id) ? std::vector<RingPtr>() : roster().rings()) {
      for (const Arc arc : ring->arcs_of(id)) beat.seats.sure.push_back({ring->period(), arc});
    }
    return beat;
  }
  RingPtr next_ring() {
    const Period before = ring()->period();
    while (ring()->period() == before) run(1s);
    return ring();
  }
  void fail_store(const NodeId& id) {
    cannot_store_.insert(id);
    unsure_.insert(id);
  }
  // For three periods, with a store that has failed. That release reads no extension of fixes2's.
  void expect_the_entries_of_release_050() {
    found(30);
    fail_store(ring()->seats(0)[0]);
    for (Duration passed{}; passed < 30min; passed += 1s) {
      clock_.advance(1s);
      for (const auto& [id, description] : relays_) census_.beat(id, beat_of(id));
      std::vector<wire::SignedReport> three = next_reports();
      const Decision decision = decide(roster(), three);
      for (wire::SignedReport& each : three) each.report.extensions = {};
      ASSERT_EQ(wire::encode(decide(roster(), three).changes), wire::encode(decision.changes));
      ASSERT_EQ(view_.adopt(network_.extend(decision.time, decision.changes)), Adoption::kAdopted);
    }
  }
  const Roster& roster() const { return *view_.current(); }
  RingPtr ring() const { return roster().ring(roster().calendar().period_at(view_.now())); }
  NodeId some_relay(std::size_t index = 0) const { return roster().relays().at(index).id; }

  ManualScheduler clock_;
  Random random_{1};
  TestNetwork network_;
  RosterView view_{clock_, network_.file};
  std::set<Endpoint> blocked_;
  std::size_t dials_ = 0;
  Census census_{clock_, view_, [this](const NodeId&, const Endpoint& address, const auto& done) {
                   ++dials_;
                   clock_.defer([done, open = !blocked_.contains(address)] { done(open); });
                 }};
  std::map<NodeId, wire::Description> relays_;
  std::set<NodeId> silent_;
  std::set<NodeId> unsure_;
  std::vector<wire::Motion> motions_;
  std::vector<wire::Change> changes_;
  std::set<NodeId> cannot_store_;
  std::size_t reports_of_050_ = 0;
  std::size_t know_of_050_ = 0;
};

class PublicRules : public Rules {
 protected:
  PublicRules()
      : Rules({.period = 10min, .first_ring_relays = 16, .settling = 20s, .probation = 1min}) {}
  static Endpoint at(int subnet, int host = 1) {
    return Endpoint::parse("11." + std::to_string(subnet) + ".0." + std::to_string(host) + ":9")
        .value_or(Endpoint());
  }
  void found_apart() {
    for (int subnet = 0; subnet < 16; ++subnet) join(at(subnet));
    run(5s);
  }
};

class LongRules : public Rules {
 protected:
  LongRules() : Rules(test_parameters(12, 4h)) {}
  std::size_t live_seats(const Ring& ring, Arc arc) const {
    return std::ranges::count_if(ring.seats(arc),
                                 [this](const NodeId& id) { return !silent_.contains(id); });
  }
};

TEST_F(Rules, TheFirstRingWaitsForItsRelaysAndColoursAreEven) {
  found(11);
  EXPECT_TRUE(roster().rings().empty());
  found(12);
  ASSERT_TRUE(ring());
  EXPECT_EQ(ring()->arcs(), 6);
  EXPECT_EQ(roster().count(Purpose::kGuard), 6);
  EXPECT_EQ(std::ranges::count(roster().relays(), Colour::kBlue, &RelayInfo::colour), 3);
}

TEST_F(Rules, RingsComeHalfAPeriodAheadAndGoWhenTheyExpire) {
  reports_of_050_ = 3;
  found();
  const Calendar calendar = roster().calendar();
  const Period first = ring()->period();
  // One for each colour, and then a visible one.
  found(14);
  const NodeId newcomer = join().id;
  run(calendar.announcement(next(first)) - view_.now() - 1s);
  EXPECT_FALSE(roster().ring(next(first)));
  EXPECT_FALSE(ring()->has(newcomer));
  run(4s);
  ASSERT_TRUE(roster().ring(next(first)));
  EXPECT_TRUE(roster().ring(next(first))->has(newcomer));
  run(calendar.expiry(first) - view_.now() - 1s);
  EXPECT_TRUE(roster().ring(first));
  run(2s);
  EXPECT_FALSE(roster().ring(first));
}

TEST_F(Rules, ARingIsKeptForNotesUntilAPeriodAfterTheNextWasAnnounced) {
  found();
  const Calendar calendar = roster().calendar();
  const Period first = ring()->period();
  run(calendar.expiry(first) - view_.now() + 1s);
  const WallTime announced = roster().ring(next(first))->record().announced;
  run(announced + calendar.length() - view_.now() - 1s);
  EXPECT_TRUE(roster().ring(first));
  run(1s);
  EXPECT_FALSE(roster().ring(first));
}

TEST_F(Rules, TheSeedComesAfterTheMembersFromMoreThanOneAuthority) {
  for (int i = 0; i < 12; ++i) join();
  while (!roster().state().draw) run(1s);
  EXPECT_TRUE(roster().rings().empty());
  const auto seed = [&](const auto& all) -> std::optional<Digest> {
    const auto changes = decide(roster(), all).changes;
    return changes.empty() ? std::nullopt : std::optional(std::get<wire::EndDraw>(changes[0]).seed);
  };
  auto all = reports({});
  const auto honest = seed(all);
  all[0].report.share = random_.draw<Digest>();
  const auto invented = seed(all);
  all[0].report.share.reset();
  EXPECT_TRUE(honest && invented);
  EXPECT_EQ(invented, seed(all)) << "a share that was not promised must count for nothing";
  all[1].report.share.reset();
  EXPECT_FALSE(seed(all));
}

TEST_F(Rules, OneAuthorityMovesNeitherTheTimeNorALine) {
  found();
  clock_.advance(1s);
  for (const auto error : {-72h, 72h}) {
    auto all = reports({});
    all[1].report.clock += error;
    all[0].report.wishes = all[1].report.wishes = {wire::MarkDown{some_relay()}};
    const Decision decision = decide(roster(), all);
    EXPECT_EQ(decision.time, clock_.wall());
    EXPECT_TRUE(decision.changes.empty());
  }
}

TEST_F(Rules, AValueNeedsAQuorumOfDistinctSignedReports) {
  Reports judge(network_.chain);
  auto all = reports({});
  EXPECT_NE(judge.entry_of(wire::encode(all)), nullptr);
  EXPECT_EQ(judge.entry_of(wire::encode(std::vector{all[0], all[1]})), nullptr);
  EXPECT_EQ(judge.entry_of(wire::encode(std::vector{all[0], all[1], all[1]})), nullptr);
  all[2].report.clock += 1ms;
  EXPECT_EQ(judge.entry_of(wire::encode(all)), nullptr);
  const wire::Wish wish = wire::MarkDown{};
  EXPECT_EQ(judge.entry_of(wire::encode(reports({wish, wish}))), nullptr);
}

TEST_F(Rules, ASilentRelayIsMarkedDownAndARestartedOneIsListedAnew) {
  found();
  const RelayInfo before = roster().relays()[0];
  silent_ = {before.id};
  run(6s);
  EXPECT_TRUE(roster().up(before.id));
  run(1s);
  EXPECT_FALSE(roster().up(before.id));
  silent_.clear();
  relays_[before.id].incarnation = random_.draw<Incarnation>();
  census_.enrol(relays_[before.id]);
  run(1s);
  RelayInfo expected = before;
  expected.incarnation = relays_[before.id].incarnation;
  EXPECT_EQ(*roster().find(before.id), expected);
}

TEST_F(Rules, WhenManyRelaysAreSlowOnlyALongSilenceGetsAMark) {
  found();
  const auto stall = [&](std::size_t first, Duration span) {
    silent_ = {some_relay(first), some_relay(first + 1), some_relay(first + 2)};
    run(span);
    const std::size_t up = roster().count(Purpose::kAny);
    silent_.clear();
    run(1s);
    return up;
  };
  EXPECT_EQ(stall(0, 5s), 12);
  EXPECT_EQ(stall(3, 5s), 12);
  EXPECT_EQ(stall(6, 12s), 12);
  EXPECT_EQ(stall(9, 16s), 9);
  run(30s);
  EXPECT_EQ(stall(0, 7s), 9);
}

TEST_F(Rules, MissingOverAThirdButHearingMostDelaysMarksBySeconds) {
  found();
  for (std::size_t i = 0; i < 5; ++i) silent_.insert(some_relay(i));
  run(20s);
  EXPECT_TRUE(census_.doubts_itself());
  EXPECT_EQ(roster().count(Purpose::kAny), 12);
  run(6s);
  EXPECT_EQ(roster().count(Purpose::kAny), 7);
}

TEST_F(PublicRules, ProbationStartsAgainWhenTheTimeHasBeenSetBack) {
  found_apart();
  const NodeId late = join(at(99)).id;
  run(5s);
  RosterState state = roster().state();
  std::ranges::find(state.relays, late, &RelayInfo::id)->listed += std::chrono::days(365);
  const Decision decision = decide(Roster(state), reports({}));
  ASSERT_EQ(decision.changes.size(), 1);
  EXPECT_EQ(std::get<RelayInfo>(decision.changes[0]).listed, decision.time);
}

TEST_F(Rules, MissingHalfMarksNoneForAWhile) {
  found();
  for (std::size_t i = 0; i < 6; ++i) silent_.insert(some_relay(i));
  run(9min);
  EXPECT_TRUE(census_.doubts_itself());
  EXPECT_EQ(roster().count(Purpose::kAny), 12);
  run(2min);
  EXPECT_EQ(roster().count(Purpose::kAny), 6);
}

TEST_F(Rules, AMemberIsRemovedAfterAMinuteOnlyIfAQuorumIsLeftToCopy) {
  found(24);
  const auto seats = ring()->seats(0);
  const wire::RemoveMember removal{ring()->period(), seats[0]};
  silent_ = {seats[0]};
  run(50s);
  EXPECT_TRUE(decide(roster(), reports({removal})).changes.empty());
  unsure_ = {seats[1], seats[2]};
  run(40s);
  EXPECT_EQ(ring()->states(0)[0], SeatState{seats[0]});
  unsure_ = {seats[1]};
  run(1s);
  ASSERT_FALSE(ring()->has(seats[0]));
  EXPECT_EQ(ring()->states(0)[0].joined, roster().height());
}

TEST_F(Rules, SoIsOneThatCannotStore) {
  found(24);
  const auto seats = ring()->seats(0);
  cannot_store_ = {seats[0], seats[1], seats[2]};
  run(70s);
  EXPECT_EQ(ring()->seats(0), seats);
  cannot_store_ = {};
  run(1s);
  cannot_store_ = {seats[0]};
  run(58s);
  EXPECT_EQ(ring()->seats(0), seats);
  run(4s);
  EXPECT_FALSE(ring()->has(seats[0]));
}

TEST_F(Rules, TheNextRingSeatsNoneOfThreeWhoseStoresFailedOneByOne) {
  found(30);
  const auto seats = ring()->seats(0);
  for (const NodeId& failed : std::span(seats).first(3)) {
    fail_store(failed);
    run(90s);
    ASSERT_TRUE(ring()->arcs_of(failed).empty());
  }
  const RingPtr drawn = next_ring();
  EXPECT_EQ(drawn->width(), 7U);
  for (const NodeId& failed : cannot_store_) {
    EXPECT_FALSE(drawn->has(failed));
    EXPECT_TRUE(roster().up(failed));
  }
  EXPECT_EQ(drawn->arcs(), 7U);
  cannot_store_.clear();
  EXPECT_EQ(next_ring()->arcs(), 10U) << "they can store again";
}

TEST_F(Rules, ADrawLeavesOutFailedStoresOnlyWhileTheRestFillSevenSeats) {
  found(27);
  const auto members = ring()->record().members;
  ASSERT_EQ(members.size(), 9U);
  for (const RingMember& member : std::span(members).first(4)) cannot_store_.insert(member.id);
  const RingPtr drawn = next_ring();
  EXPECT_EQ(drawn->arcs(), 7U);
  EXPECT_EQ(drawn->width(), 7U);
  for (const RingMember& member : std::span(members).subspan(4)) EXPECT_TRUE(drawn->has(member.id));
}

TEST_F(Rules, ADrawLeavesOutAtMostHalfOfTheDirectories) {
  found(60);
  ASSERT_EQ(ring()->arcs(), 20U);
  for (const RingMember& member : ring()->record().members) cannot_store_.insert(member.id);
  EXPECT_EQ(next_ring()->arcs(), 10U);
}

TEST_F(Rules, FewerThanAQuorumKeepNoDirectoryOutOfADraw) {
  found(30);
  const Period coming = next(ring()->period());
  const auto drawn_if_so_many_lie = [&](std::size_t liars) {
    std::vector<wire::SignedReport> three = reports({wire::AnnounceRing{coming}});
    wire::Fixes2Report lie;
    for (wire::Place place = 0; place < 100; ++place)
      lie.failed_stores.insert(lie.failed_stores.end(), 3, place);
    for (wire::SignedReport& each : std::span(three).first(liars)) each.report.extensions.set(lie);
    RosterEdit edit(roster());
    for (const wire::Change& change : decide(roster(), three).changes) edit.apply(change);
    return edit.state.draw.value().members.size();
  };
  clock_.advance(roster().calendar().announcement(coming) - clock_.wall());
  EXPECT_EQ(drawn_if_so_many_lie(2), 10U);
  EXPECT_EQ(drawn_if_so_many_lie(3), 7U);
}

// Any authority may go back to 0.5.0 at any moment, and must then sign what the others are locked
// on.
TEST_F(Rules, EntriesAreThoseOfRelease050UntilFixes2Starts) {
  motions_ = {wire::SetParameter{kStartOfFixes2, kNever}};
  expect_the_entries_of_release_050();
}

// The fourth has not reported, and only one of the three still knows what it runs.
TEST_F(Rules, EntriesAreThoseOfRelease050WhileAnAuthorityIsKnownToRunIt) {
  know_of_050_ = 1;
  expect_the_entries_of_release_050();
}

TEST_F(Rules, SeatsThatCannotStoreStillCountTowardsAFetch) {
  found(24);
  for (const NodeId& seat : ring()->seats(0)) cannot_store_.insert(seat);
  run(2s);
  EXPECT_EQ(arcs_without_quorum(view_, &census_), 0U);
}

// Directories whose disks fill seal by a label, and never become sure of a new seat.
// The parameter picks which those are.
class FullDirectories : public LongRules, public testing::WithParamInterface<int> {
 protected:
  // In order of id.
  std::vector<NodeId> found_and_pick(std::size_t directories, std::size_t count) {
    found(3 * directories);
    std::vector<NodeId> ids;
    for (const RingMember& member : ring()->record().members) ids.push_back(member.id);
    EXPECT_EQ(ids.size(), directories);
    Random random(GetParam());
    std::ranges::shuffle(ids, random);
    ids.resize(count);
    std::ranges::sort(ids);
    return ids;
  }
  void fill(const std::vector<NodeId>& ids) { cannot_store_.insert(ids.begin(), ids.end()); }
  bool is_sure(const NodeId& id, Arc arc) const {
    return !cannot_store_.contains(id) || ring()->founding_incarnation(id, arc);
  }
  wire::Beat beat_of(const NodeId& id) const override {
    wire::Beat beat = LongRules::beat_of(id);
    if (beat.seats.cannot_store) beat.extensions.set(wire::kSealsByLabel, {});
    std::erase_if(beat.seats.sure, [&](const ArcOfPeriod& its) { return !is_sure(id, its.arc); });
    return beat;
  }
  // On the arc that has fewest.
  std::size_t seats_that(const std::function<bool(const NodeId&, Arc)>& hold) const {
    std::size_t fewest = ring()->width();
    for (std::size_t index = 0; index < ring()->arcs(); ++index) {
      const auto arc = static_cast<Arc>(index);
      const auto counts = [&](const NodeId& id) { return !silent_.contains(id) && hold(id, arc); };
      fewest = std::min<std::size_t>(fewest, std::ranges::count_if(ring()->seats(arc), counts));
    }
    return fewest;
  }
  std::size_t sure_seats() const {
    return seats_that([this](const NodeId& id, Arc arc) { return is_sure(id, arc); });
  }
  std::size_t storing_seats() const {
    return seats_that([this](const NodeId& id, Arc) { return !cannot_store_.contains(id); });
  }
  void expect_rest() {
    const Digest before = ring()->digest();
    run(70s);
    EXPECT_TRUE(ring()->digest() == before);
  }
  // That many of eight are full.
  void expect_sure_seats_with_full(std::size_t count) {
    fill(found_and_pick(8, count));
    run(90s);
    EXPECT_EQ(sure_seats(), 7U);
    expect_rest();
  }
};
INSTANTIATE_TEST_SUITE_P(Rules, FullDirectories, testing::Range(0, 8));

TEST_P(FullDirectories, FourOfEightLeaveEverySeatSure) { expect_sure_seats_with_full(4); }

TEST_P(FullDirectories, SoDoTwo) {
  expect_sure_seats_with_full(2);
  EXPECT_EQ(storing_seats(), 6U);
}

TEST_P(FullDirectories, ThreeOfEightLeaveEveryArcAWriteQuorum) {
  expect_sure_seats_with_full(3);
  EXPECT_EQ(storing_seats(), 5U);
}

TEST_P(FullDirectories, FourOfTwelveLoseEverySeat) {
  fill(found_and_pick(12, 4));
  run(90s);
  EXPECT_EQ(storing_seats(), 7U);
}

TEST_P(FullDirectories, ThoseThatJoinLaterSucceedThem) {
  fill(found_and_pick(8, 4));
  run(90s);
  found(39);
  run(90s);
  EXPECT_EQ(storing_seats(), 7U);
  expect_rest();
}

TEST_P(FullDirectories, OneWithALowerIdLeavesTheOnlySpareToADeadSeat) {
  const auto ids = found_and_pick(8, 2);
  silent_ = {ids[1]};
  while (roster().up(ids[1])) run(1s);
  fill({ids[0]});
  census_.beat(ids[0], beat_of(ids[0]));
  run(90s);
  for (const Arc arc : ring()->arcs_of(ids[1])) EXPECT_FALSE(ring()->sits_on(ids[0], arc));
  for (const Arc arc : ring()->arcs_of(ids[0])) EXPECT_TRUE(is_sure(ids[0], arc));
  expect_rest();
}

TEST_P(FullDirectories, ThoseThatMustStayKeepNoSpareFromADeadSeat) {
  auto ids = found_and_pick(9, 4);
  silent_ = {ids.back()};
  ids.pop_back();
  fill(ids);
  run(100s);
  EXPECT_EQ(storing_seats(), 5U);
  expect_rest();
}

// A known issue: the promise is expected to fail.
TEST_P(FullDirectories, FourInARowOfNineCanLeaveAnArcNoWriteQuorum) {
  found_and_pick(9, 0);
  std::vector<NodeId> row = ring()->seats(static_cast<Arc>(GetParam()));
  row.resize(4);
  fill(row);
  run(90s);
  EXPECT_EQ(sure_seats(), 7U);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(storing_seats(), 5U), "storing_seats");
}

TEST_F(Rules, NoSeatGoesToARelayThatIsDown) {
  for (const std::size_t relays : {16, 36}) {
    silent_ = {};
    found(relays);
    run(roster().calendar().end(next(ring()->period())) - clock_.wall() + 1s);
    const NodeId seat = ring()->seats(0)[0];
    const NodeId successor = roster().spares(*ring(), 0).at(0);
    silent_ = {seat};
    run(30s);
    silent_.insert(successor);
    run(45s);
    EXPECT_FALSE(ring()->sits_on(successor, 0));
    EXPECT_EQ(ring()->sits_on(seat, 0), relays == 16);
  }
}

TEST_F(Rules, ARestartIsOneSmallChange) {
  found();
  wire::Description& relay = relays_[ring()->seats(0)[0]];
  relay.incarnation = random_.draw<Incarnation>();
  census_.enrol(relay);
  changes_.clear();
  run(10s);
  ASSERT_EQ(changes_.size(), 1U);
  EXPECT_LE(wire::encode(changes_[0]).size(), 42U);
  EXPECT_EQ(roster().find(relay.id)->incarnation, relay.incarnation);
}

TEST_F(Rules, ARelayThatKeepsRestartingIsListedLessAndLessOften) {
  found();
  wire::Description& relay = relays_[some_relay()];
  std::set<Incarnation> listed;
  for (int i = 0; i < 100; ++i) {
    relay.incarnation = random_.draw<Incarnation>();
    census_.enrol(relay);
    run(1s);
    listed.insert(roster().find(relay.id)->incarnation);
  }
  EXPECT_LE(listed.size(), 10U);
  run(17s);
  EXPECT_EQ(roster().find(relay.id)->incarnation, relay.incarnation);
}

TEST_F(Rules, ARingOutlivesAllItsFoundersIfOtherDirectoriesCome) {
  found();
  const RingPtr first = ring();
  while (roster().count(Purpose::kDirectory) < 12) {
    join();
    run(1s);
  }
  for (const RingMember& founder : first->record().members) {
    silent_.insert(founder.id);
    run(70s);
    EXPECT_FALSE(roster().ring(first->period())->has(founder.id));
  }
  const RingPtr last = roster().ring(first->period());
  EXPECT_TRUE(last->full());
  EXPECT_EQ(last->record().top_ups.size(), 1U);
  const Ring rebuilt(last->record());
  for (std::size_t arc = 0; arc < last->arcs(); ++arc) {
    EXPECT_EQ(rebuilt.states(static_cast<Arc>(arc)), last->states(static_cast<Arc>(arc)));
  }
}

TEST_F(Rules, AMemberThatWasRemovedAndIsBackSucceedsAnother) {
  found(16);
  const Period period = ring()->period();
  const auto members = ring()->record().members;
  for (const RingMember& member : {members[0], members[1], members[0]}) {
    silent_ = {member.id};
    run(75s);
    EXPECT_FALSE(roster().ring(period)->has(member.id));
    EXPECT_TRUE(roster().ring(period)->full());
    silent_ = {};
    run(5s);
  }
  EXPECT_EQ(roster().ring(period)->arcs_of(members[1].id).size(), members.size());
}

TEST_F(Rules, AnArcThatHasLostKSeatsDoesNotStopTheRepairOfOthers) {
  found(36);
  const RingPtr first = ring();
  const auto stuck = first->seats(0);
  silent_ = {stuck[0], stuck[2], stuck[4]};
  run(80s);
  const Ring last(roster().ring(first->period())->record());
  EXPECT_EQ(last.states(0), first->states(0));
  const auto dead_on = [this](const Ring& ring, std::size_t arc) {
    return std::ranges::count_if(ring.seats(static_cast<Arc>(arc)),
                                 [this](const NodeId& id) { return silent_.contains(id); });
  };
  for (std::size_t arc = 0; arc < last.arcs(); ++arc) {
    EXPECT_EQ(dead_on(last, arc), dead_on(*first, arc) < 3 ? 0 : 3) << arc;
  }
  const Digest settled = last.digest();
  run(70s);
  EXPECT_EQ(roster().ring(first->period())->digest(), settled);
}

TEST_F(Rules, NoRingIsFoundedOnRelaysThatHaveAllFallenSilentAtOnce) {
  found(24);
  const Period coming = next(roster().rings().back()->period());
  run(roster().calendar().announcement(coming) - clock_.wall() - 10s);
  while (silent_.size() < 2) silent_.insert(roster().pick(random_, Purpose::kDirectory)->id);
  while (silent_.size() < 9) silent_.insert(roster().pick(random_, Purpose::kGuard)->id);
  run(1min);
  ASSERT_TRUE(roster().ring(coming));
  for (const RingMember& member : roster().ring(coming)->record().members) {
    EXPECT_FALSE(silent_.contains(member.id));
  }
}

TEST_F(Rules, ARingIsKeptForAPeriodAfterTheNextWasAnnouncedIfEveryReportSaysSo) {
  found();
  const Calendar calendar = roster().calendar();
  const Period period = next(roster().rings().back()->period());
  run(calendar.expiry(period) - clock_.wall() + 10s);
  EXPECT_TRUE(roster().ring(period));

  const auto drops = [&](const std::vector<wire::SignedReport>& value) {
    return std::ranges::any_of(decide(roster(), value).changes, [](const wire::Change& change) {
      return std::holds_alternative<wire::DropRing>(change);
    });
  };
  std::vector<wire::SignedReport> value = next_reports();
  EXPECT_FALSE(drops(value));
  value.back().report.extensions = {};
  EXPECT_TRUE(drops(value));

  run(calendar.announcement(next(next(period))) - clock_.wall() + 10s);
  EXPECT_FALSE(roster().ring(period));
}

TEST_F(Rules, NoArcIsFoundedOnRelaysThatCrashedSecondsBefore) {
  found(45);
  const Period coming = next(roster().rings().back()->period());
  run(roster().calendar().announcement(coming) - clock_.wall() - 2s);
  while (silent_.size() < 7) silent_.insert(roster().pick(random_, Purpose::kDirectory)->id);
  run(2min);
  const RingPtr drawn = roster().ring(coming);
  ASSERT_TRUE(drawn);
  for (const NodeId& id : silent_) EXPECT_FALSE(drawn->has(id));
}

TEST_F(LongRules, ADerivedRingHasSpareHoldersThoughEveryFounderHasLeft) {
  found();
  const RingPtr first = roster().rings().back();
  while (roster().count(Purpose::kDirectory) < 12) {
    join();
    run(1s);
  }
  for (const RingMember& founder : first->record().members) {
    silent_.insert(founder.id);
    run(70s);
  }
  const RingPtr last = roster().rings().back();
  ASSERT_EQ(last->period(), first->period());
  ASSERT_EQ(live_seats(*last, 0), last->width());
  const Ring derived = last->derive(next(last->period()));
  EXPECT_EQ(derived.seats(0), first->derive(derived.period()).seats(0));
  EXPECT_GE(roster().spares(derived, 0).size(), last->width());
}

TEST_F(LongRules, ARecoveryThatTurnsTimeBackIsFollowedByARingThoughDirectoriesAreDown) {
  found();
  while (silent_.size() < 2) silent_.insert(roster().pick(random_, Purpose::kDirectory)->id);
  run(30s);
  ASSERT_TRUE(ring());
  ASSERT_EQ(view_.adopt(network_.extend(clock_.wall() + 10min)), Adoption::kAdopted);
  ASSERT_EQ(view_.adopt(network_.recover(1, clock_.wall())), Adoption::kAdopted);
  run(2min);
  ASSERT_TRUE(ring());
  EXPECT_EQ(live_seats(*ring(), Arc{}), 4);
  for (const NodeId& id : silent_)
    EXPECT_LT(roster().find(id)->down_since.value(), ring()->record().announced - 10s);
}

// A known issue: the promise is expected to fail.
TEST_F(LongRules, RelaysCanStayListedAsUpIfHalfFallSilentAtOnce) {
  found(24);
  while (silent_.size() < 12) silent_.insert(some_relay(silent_.size()));
  run(45s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(roster().up(some_relay())), "some_relay");
  run(10min);
  EXPECT_FALSE(roster().up(some_relay()));
}

TEST_F(PublicRules, NoRemovalLeavesFewerThanNFamilies) {
  found_apart();
  for (std::size_t i = 0; i < 4; ++i) {
    silent_.insert(ring()->record().members[i].id);
    run(70s);
  }
  EXPECT_EQ(ring()->record().removed.size(), 1);
  EXPECT_TRUE(ring()->full());
}

TEST_F(PublicRules, ANewcomerNeedsProbationAndApprovalForARole) {
  found_apart();
  const NodeId approved = join(at(20)).id;
  const NodeId stranger = join(at(21)).id;
  motions_ = {wire::ApproveRelay{approved}};
  run(55s);
  EXPECT_TRUE(usable(*roster().find(approved), Purpose::kMiddle));
  EXPECT_FALSE(has_role(*roster().find(approved)));
  run(10s);
  EXPECT_TRUE(has_role(*roster().find(approved)));
  run(10min);
  EXPECT_FALSE(has_role(*roster().find(stranger)) || roster().find(stranger)->meeting_point);
  motions_ = {wire::SetAdmission{RelayAdmission::kAll}};
  run(2s);
  EXPECT_TRUE(has_role(*roster().find(stranger)));
}

TEST_F(PublicRules, AFounderThatWasDroppedGetsItsClassBack) {
  found_apart();
  for (const Colour colour : {Colour::kAmber, Colour::kBlue}) {
    const auto has_colour = [&](const RelayInfo& relay) { return relay.colour == colour; };
    const RelayInfo before = *roster().pick(random_, Purpose::kGuard, has_colour);
    silent_ = {before.id};
    run(21min);
    ASSERT_EQ(roster().find(before.id), nullptr);
    silent_.clear();
    run(5s);
    const RelayInfo* after = roster().find(before.id);
    EXPECT_TRUE(after != nullptr && after->guard && after->colour == before.colour);
    motions_ = {wire::SetAdmission{RelayAdmission::kAll}};
  }
}

TEST_F(PublicRules, StrangersThatFallSilentTogetherStopNoMark) {
  found_apart();
  const NodeId founder = some_relay();
  for (int subnet = 20; subnet < 60; ++subnet) join(at(subnet));
  run(5s);
  for (const RelayInfo& relay : roster().relays()) {
    if (!has_role(relay) || relay.id == founder) silent_.insert(relay.id);
  }
  run(10s);
  EXPECT_FALSE(roster().up(founder));
}

TEST_F(PublicRules, RelativesHaveOneClassAndOneColour) {
  motions_ = {wire::SetAdmission{RelayAdmission::kAll}};
  found_apart();
  for (int i = 0; i < 40; ++i) {
    join(at(random_.below(15), i + 2), Family{{static_cast<std::uint8_t>(random_.below(15))}});
  }
  run(2min);
  const auto placed = std::ranges::count_if(roster().relays(), has_role);
  EXPECT_GT(placed, 24);
  EXPECT_LT(placed, 56) << "no relay linked two classes or colours";
  for (const RelayInfo& a : roster().relays()) {
    for (const RelayInfo& b : roster().relays()) {
      if (!a.guard || !same_family(a, b)) continue;
      EXPECT_FALSE(b.directory || (b.guard && a.colour != b.colour));
    }
  }
}

TEST_F(PublicRules, StrangersCannotFillASubnetOfEitherVersion) {
  found_apart();
  const auto six = [](int net) {
    return Endpoint::parse("[2a00:1:" + std::to_string(net) + "::1]:9").value_or(Endpoint());
  };
  const auto join_six = [&](int net) {
    wire::Description& relay = join(at(100 + net));
    relay.addresses.push_back(six(net));
    census_.enrol(relay);
    return relay.id;
  };
  const auto count = [&](const Roster::Filter& fits) {
    return std::ranges::count_if(roster().relays(), fits);
  };
  const auto has_six = [](const RelayInfo& relay) { return relay.kin.subnet6 != 0; };
  for (int i = 1; i <= 70; ++i) {
    join(at(50, i));
    join_six(i);
  }
  run(5s);
  const Kin first = subnets_of({at(50)}, roster().parameters());
  EXPECT_EQ(count([&](const RelayInfo& relay) { return related(relay.kin, first); }), 64);
  EXPECT_EQ(count(has_six), 64);
  motions_ = {wire::ApproveRelay{join_six(99)}};
  run(5s);
  EXPECT_EQ(count(has_six), 65);
}

TEST_F(PublicRules, ARelayNeedsTheNetworksCommonIpVersion) {
  found_apart();
  const Endpoint six = Endpoint::parse("[2a00:1::1]:9").value();
  const NodeId stranger = join(six).id;
  wire::Description& mover = join(at(100));
  run(5s);
  EXPECT_EQ(roster().find(stranger), nullptr);
  ASSERT_TRUE(roster().up(mover.id));
  mover.addresses = {six};
  census_.enrol(mover);
  run(5s);
  EXPECT_FALSE(roster().up(mover.id));

  const std::vector<AuthorityCard> founders{{.addresses = {six}}};
  EXPECT_TRUE(has_common_version(six, founders));
  EXPECT_FALSE(has_common_version(at(1), founders));
}

TEST_F(PublicRules, PrivateUnreachableAndCrowdedAddressesAreNotListed) {
  const NodeId hidden = join(loopback(22)).id;
  run(3s);
  EXPECT_EQ(census_.standing(hidden), Standing::kPrivateAddress);
  EXPECT_EQ(dials_, 0);
  blocked_ = {at(1)};
  const NodeId walled = join(at(1)).id;
  for (int i = 0; i < 10; ++i) join(at(2));
  run(3s);
  EXPECT_EQ(census_.standing(walled), Standing::kUnreachable);
  EXPECT_EQ(roster().relays().size(), 8);
}

TEST_F(PublicRules, ASecondAddressIsListedOnlyOnceItAnswers) {
  wire::Description& relay = join(at(1));
  relay.addresses.push_back(Endpoint::parse("[2001:db8::1]:9").value_or(Endpoint()));
  blocked_ = {relay.addresses[1]};
  census_.enrol(relay);
  run(3s);
  EXPECT_EQ(roster().find(relay.id)->addresses.size(), 1);
  EXPECT_EQ(census_.standing(relay.id), Standing::kSecondUnreachable);
  blocked_.clear();
  run(10s);
  EXPECT_EQ(roster().find(relay.id)->addresses, relay.addresses);
}

TEST_F(PublicRules, AGuardWithTwoAddressesKeepsItsRoleAtAnyBandwidth) {
  found_apart();
  const NodeId id = roster().pick(random_, Purpose::kGuard)->id;
  wire::Description& guard = relays_.at(id);
  guard.addresses.push_back(Endpoint::parse("[2001:db8::1]:9").value_or(Endpoint()));
  census_.enrol(guard);
  run(3s);
  ASSERT_EQ(roster().find(id)->addresses.size(), 2);
  guard.bandwidth = 1;
  census_.enrol(guard);
  run(3s);
  EXPECT_EQ(roster().find(id)->declared, 1);
  EXPECT_TRUE(roster().find(id)->guard);
}

TEST_F(PublicRules, ASlowGuardKeepsItsRoleWhenItMoves) {
  found_apart();
  wire::Description& guard = relays_.at(roster().pick(random_, Purpose::kGuard)->id);
  guard.bandwidth = 1;
  guard.addresses = {at(99)};
  census_.enrol(guard);
  run(3s);
  ASSERT_EQ(roster().find(guard.id)->addresses, guard.addresses);
  EXPECT_TRUE(roster().find(guard.id)->guard);
}

TEST_F(Rules, MotionsBarApproveAndSetFamilies) {
  found();
  const Family family{{7}};
  motions_ = {wire::BarRelay{some_relay(0)}, wire::SetFamily{some_relay(1), family}};
  run(3s);
  EXPECT_FALSE(roster().up(some_relay(0)));
  EXPECT_EQ(census_.standing(some_relay(0)), Standing::kBarred);
  EXPECT_EQ(roster().find(some_relay(1))->kin.family, family);
  motions_ = {wire::BarRelay{some_relay(0), false}, wire::ApproveRelay{some_relay(0)},
              wire::SetAdmission{RelayAdmission::kApprovedOnly}};
  run(3s);
  EXPECT_TRUE(roster().up(some_relay(0)));
  EXPECT_EQ(roster().count(Purpose::kAny), 1);
  EXPECT_FALSE(applicable(roster().state(), motions_[1]));
}

TEST_F(Rules, ABarTakesEffectWhileSilenceMarksNobodyDown) {
  found();
  for (const RelayInfo& relay : roster().relays()) silent_.insert(relay.id);
  run(30s);
  motions_ = {wire::BarRelay{some_relay(0)}};
  run(3s);
  EXPECT_FALSE(roster().up(some_relay(0)));
  EXPECT_TRUE(roster().up(some_relay(1)));
}

TEST_F(Rules, AnAuthorityIsReplacedByMotion) {
  const NodeId leaving = network_.keys[3].public_key();
  const AuthorityCard joining{random_.draw<NodeId>(), {loopback(7)}};
  motions_ = {wire::ReplaceAuthority{leaving, joining}};
  run(1s);
  EXPECT_EQ(find_by_id(roster().authorities(), leaving), nullptr);
  EXPECT_NE(find_by_id(roster().authorities(), joining.id), nullptr);
}

TEST_F(Rules, MoreRelaysThanOneEntryHoldsAreAllListed) {
  found(wire::kMostWishes + 200);
  EXPECT_EQ(roster().count(Purpose::kAny), wire::kMostWishes + 200);
}

TEST_F(LongRules, ARelayThatReturnsToALargeNetworkWaitsOnceThoughItsBeatsAreDelayed) {
  for (int i = 0; i < 80; ++i) join(loopback(100 + i));
  run(60s);
  const NodeId id = some_relay();
  const auto silence = [&](Duration span) {
    silent_.insert(id);
    run(span);
    silent_.erase(id);
  };
  silence(10s);
  run(10s);
  EXPECT_FALSE(roster().up(id));
  silence(5s);
  run(10s);
  EXPECT_TRUE(roster().up(id));
}

}  // namespace
}  // namespace lh
