// Whom an origin dials when nothing answers, on a clock that the test moves.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "circuit/origin.h"
#include "circuit/visit_circuits.h"
#include "guard/pins_file.h"
#include "support/cut_off_loop.h"
#include "support/temp_folder.h"
#include "support/test_network.h"

namespace lh {
namespace {

class SeclusionTest : public testing::Test {
 protected:
  SeclusionTest() {
    std::vector<wire::Change> changes;
    for (std::uint16_t port = 1000; port < 1100; ++port) {
      RelayInfo relay = draw_relay(random_);
      relay.id = draw_key(random_).public_key();
      relay.addresses = {loopback(port)};
      relay.handshake_key = DhKey::generate().public_key();
      changes.emplace_back(relay);
    }
    changes.emplace_back(wire::BeginDraw{{Calendar(Parameters()).period_at(loop_.wall())}});
    changes.emplace_back(wire::EndDraw{});
    network_.found(loop_.wall(), changes);
    make_private_folder(state_);
  }
  void start(Origin::Kind kind, bool new_addresses = false) {
    origin_.reset();
    origin_.emplace(loop_, Origin::Options{.kind = kind,
                                           .network = network_.file,
                                           .state = state_,
                                           .pin_third_hop = kind == Origin::Kind::kHost,
                                           .chain = std::make_shared<Chain>(network_.chain),
                                           .new_addresses = new_addresses});
  }
  Pins stored() const { return restore_pins(state_ / "guards", network_.chain.network()).value(); }
  Bytes stored_bytes() const { return read_file(state_ / "guards").value(); }
  // Over that span, how many addresses it dials that are not those of its stored guards.
  std::size_t others_dialled_in(Duration span) {
    loop_.dialled.clear();
    loop_.advance(span);
    const Pins pins = stored();
    for (const PinnedRelays& guards : pins.guards) {
      for (const auto& pin : guards.pins) loop_.dialled.erase(pin.addresses.at(0));
    }
    return loop_.dialled.size();
  }

  bool is_guard(const Endpoint& address) const {
    return std::ranges::any_of(stored().guards, [&](const PinnedRelays& guards) {
      return std::ranges::count(guards.pins, std::vector{address}, &PinnedRelays::Pin::addresses) >
             0;
    });
  }
  // Each dial of such an address, and how long after the start of the span it came.
  std::vector<std::pair<Duration, Endpoint>> outsiders_in(Duration span) {
    const Time began = loop_.now();
    loop_.dials.clear();
    loop_.advance(span);
    std::vector<std::pair<Duration, Endpoint>> found;
    for (const auto& [time, address] : loop_.dials) {
      if (!is_guard(address)) found.emplace_back(time - began, address);
    }
    return found;
  }
  void stop_host_for(Duration absence) {
    start(Origin::Kind::kHost);
    loop_.advance(1s);
    origin_.reset();
    loop_.advance(absence);
  }
  void restart_client_after(Duration absence) {
    start(Origin::Kind::kClient);
    loop_.advance(1s);
    origin_.reset();
    loop_.advance(absence);
    start(Origin::Kind::kClient);
  }

  CutOffLoop loop_;
  Random random_{1};
  const TempFolder folder_;
  const Path state_ = folder_ / "state";
  TestNetwork network_{random_, 1, test_parameters(5, Parameters().period)};
  std::optional<Origin> origin_;
};

TEST_F(SeclusionTest, AHostKeepsToItsGuardsForTwoHours) {
  start(Origin::Kind::kHost);
  loop_.advance(1s);
  EXPECT_EQ(others_dialled_in(119min), 0);
  EXPECT_GT(others_dialled_in(4h), 0);
}

// A known issue: the promise is expected to fail. Only another relay can say that they have left.
TEST_F(SeclusionTest, AHostWhoseGuardsLeftWhileItWasOffCanStayOfflineForHours) {
  stop_host_for(48h);
  start(Origin::Kind::kHost);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(others_dialled_in(1h), 0U), "others_dialled_in");
}

TEST_F(SeclusionTest, AfterItsWaitAHostAsksThreeRelaysAndAnAuthorityWithinMinutes) {
  start(Origin::Kind::kHost);
  loop_.advance(1s);
  auto asked = outsiders_in(5h);
  ASSERT_GE(asked.size(), 5U);
  EXPECT_EQ(asked[3].second, network_.file.authorities.at(0).addresses.at(0));
  EXPECT_LE(asked[3].first - asked[0].first, 3min);
  EXPECT_GE(asked[4].first - asked[3].first, 9min);
}

TEST_F(SeclusionTest, NeitherAShorterAbsenceNorAClockSetForwardInAnOutageShortensTheWait) {
  stop_host_for(11h);
  start(Origin::Kind::kHost);
  EXPECT_EQ(others_dialled_in(40min), 0);
  loop_.wall_at_start += 48h;
  EXPECT_EQ(others_dialled_in(39min), 0);
  start(Origin::Kind::kHost);
  EXPECT_EQ(others_dialled_in(40min), 0);
}

TEST_F(SeclusionTest, AClientAsksAnOutsiderWithinSecondsAndThenEverMoreRarely) {
  restart_client_after(10min);
  const auto asked = outsiders_in(5min);
  ASSERT_GE(asked.size(), 6U);
  EXPECT_LE(asked.size(), 9U);
  EXPECT_LT(asked[0].first, 12s);
  for (std::size_t i = 2; i < 6; ++i)
    EXPECT_GT(asked[i].first - asked[i - 1].first, asked[i - 1].first - asked[i - 2].first);
}

// Its guards cannot all have left, and every other client may be starting too.
TEST_F(SeclusionTest, AClientThatHasJustBeenOnAsksAnOutsiderWithinSecondsOnlyForAVisit) {
  restart_client_after(1min);
  EXPECT_TRUE(outsiders_in(2min).empty());
  EXPECT_FALSE(outsiders_in(70s).empty());

  restart_client_after(1min);
  loop_.advance(5s);
  bool asked = false;
  for (int second = 0; second < 25 && !asked; ++second) {
    origin_->hurry(Colour::kAmber);
    asked = !outsiders_in(1s).empty();
  }
  EXPECT_TRUE(asked);
}

TEST_F(SeclusionTest, EveryGuardIsBeingDialledWheneverAnOutsiderIs) {
  restart_client_after(48h);
  ASSERT_GT(outsiders_in(10min).size(), 32U);
  std::map<Endpoint, Time> last;
  for (const auto& [time, address] : loop_.dials) {
    if (is_guard(address)) {
      last[address] = time;
      continue;
    }
    ASSERT_EQ(last.size(), 6U);
    // A dial lasts 4 s, and may have failed during the head start.
    for (const auto& [guard, dialled] : last) ASSERT_LE(time - dialled, 4500ms);
  }
}

// If 5% leave each hour, one in twelve is left.
TEST_F(SeclusionTest, AfterTwoDaysAClientSoonAsksEnoughToFindOneAliveAndAnAuthorityOnlyThen) {
  restart_client_after(48h);
  const auto asked = outsiders_in(30s);
  ASSERT_GE(asked.size(), 36U);
  EXPECT_LT(asked[11].first, 14s);
  const Endpoint authority = network_.file.authorities.at(0).addresses.at(0);
  for (std::size_t i = 0; i < 36; ++i) EXPECT_EQ(asked[i].second == authority, i == 35) << i;
}

TEST_F(SeclusionTest, NoOutageOrRestartRedrawsTheOutsidersAndNoneIsAVanguard) {
  std::set<Endpoint> all;
  std::set<Endpoint> firsts;
  for (int run = 0; run < 5; ++run) {
    restart_client_after(20h);
    const auto asked = outsiders_in(20min);
    firsts.insert(asked.at(0).second);
    for (const auto& [time, address] : asked) all.insert(address);
  }
  EXPECT_EQ(firsts.size(), 1U);
  EXPECT_EQ(all.size(), 32U + 1);
  for (const auto& pin : stored().vanguards.pins) EXPECT_FALSE(all.contains(pin.addresses.at(0)));

  for (int other = 0; other < 5; ++other) {
    origin_.reset();
    remove_file(state_ / "guards");
    restart_client_after(1h);
    firsts.insert(outsiders_in(1min).at(0).second);
  }
  EXPECT_GT(firsts.size(), 1U);
}

TEST_F(SeclusionTest, AHostThatNobodyKnowsOfYetAsksAsAClientDoesAndSaysSo) {
  start(Origin::Kind::kHost, true);
  loop_.advance(1s);
  EXPECT_GT(others_dialled_in(20s), 0);
  EXPECT_NE(origin_->trouble().value_or("").find("asks other relays"), std::string::npos);
}

TEST_F(SeclusionTest, AnOperatorSkipsAHostsWaitForOneTryAlone) {
  start(Origin::Kind::kHost);
  loop_.advance(1min);
  EXPECT_NE(origin_->trouble().value_or("").find("lanternhouse rejoin"), std::string::npos);
  int failures = 0;
  origin_->rejoin([&](const auto& source) { failures += source ? 0 : 1; });
  EXPECT_GT(others_dialled_in(5s), 0);
  loop_.advance(46s);
  EXPECT_EQ(failures, 1);
  EXPECT_EQ(others_dialled_in(110min), 0);
}

TEST_F(SeclusionTest, ASleepOfMonthsChangesNoPinAndEndsNoSeclusion) {
  start(Origin::Kind::kHost);
  loop_.advance(1s);
  origin_->roster().adopt(
      network_.extend(loop_.wall(), {wire::MarkDown{stored().guards[0].pins[0].id}}));
  loop_.advance(1min);
  const Bytes before = stored_bytes();
  for (const Duration sleep : {2h, 48h, 200 * 24h}) {
    loop_.stall(sleep);
    EXPECT_EQ(others_dialled_in(5min), 0);
    EXPECT_EQ(stored_bytes(), before);
  }
}

TEST_F(SeclusionTest, RestartsKeepTheTimeSpentTryingAndAddNone) {
  start(Origin::Kind::kHost);
  std::size_t others = 0;
  for (int run = 0; run < 12; ++run) {
    others += others_dialled_in(35min);
    EXPECT_TRUE(run >= 3 || others == 0);
    origin_.reset();
    loop_.advance(24h);
    start(Origin::Kind::kHost);
  }
  EXPECT_GT(others, 0);
}

TEST_F(SeclusionTest, WhoeverTakesTheRoutesToItsGuardsAwayMustWaitOutTheSeclusion) {
  start(Origin::Kind::kHost);
  loop_.advance(1s);
  const Pins pins = stored();
  const Bytes before = stored_bytes();
  for (const PinnedRelays& guards : pins.guards) {
    for (const auto& pin : guards.pins) loop_.unrouted.insert(pin.addresses.at(0));
  }
  start(Origin::Kind::kHost);
  EXPECT_EQ(others_dialled_in(119min), 0);
  EXPECT_EQ(stored_bytes(), before);
  loop_.advance(123min);
  for (const PinnedRelays& guards : stored().guards) EXPECT_EQ(guards.pins.size(), 4U);
}

TEST_F(SeclusionTest, WhoeverHandsOutRoutesCannotPickTheGuards) {
  for (std::uint16_t port = 1010; port < 1100; ++port) loop_.unrouted.insert(loopback(port));
  start(Origin::Kind::kHost);
  loop_.advance(1min);
  for (const PinnedRelays& guards : stored().guards) EXPECT_TRUE(guards.pins.empty());
  loop_.unrouted.clear();
  loop_.advance(1min);
  for (const PinnedRelays& guards : stored().guards) EXPECT_EQ(guards.pins.size(), 3U);
}

TEST_F(SeclusionTest, NorThoseOfOneColour) {
  int left = 3;
  for (const RelayInfo& relay : network_.chain.roster()->relays()) {
    const bool blue = relay.guard && relay.colour == Colour::kBlue;
    if (blue && left-- <= 0) loop_.unrouted.insert(relay.addresses.at(0));
  }
  start(Origin::Kind::kHost);
  loop_.advance(1min);
  EXPECT_TRUE(stored().guards.at(static_cast<std::size_t>(Colour::kBlue)).pins.empty());
}

// A known issue: the promise is expected to fail. Each relay that is left out of the draw raises
// the chance of the attacker's own.
TEST_F(SeclusionTest, WhoeverHandsOutRoutesCanNarrowTheDrawOfGuards) {
  std::map<Colour, int> seen;
  for (const RelayInfo& relay : network_.chain.roster()->relays()) {
    if (relay.guard && ++seen[relay.colour] % 3 == 0) loop_.unrouted.insert(relay.addresses.at(0));
  }
  ASSERT_FALSE(loop_.unrouted.empty());
  start(Origin::Kind::kHost);
  loop_.advance(1min);
  const std::size_t drawn = stored().guards.at(0).pins.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(drawn, 0U), "drawn");
}

TEST_F(SeclusionTest, AHostWhoseGuardsAreAllBarredDialsNoAuthority) {
  start(Origin::Kind::kHost);
  for (int round = 0; round < 6; ++round) {
    loop_.advance(5s);
    std::vector<wire::Change> bars;
    for (const PinnedRelays& guards : stored().guards) {
      for (const auto& pin : guards.pins) {
        bars.emplace_back(Ruling{.id = pin.id, .barred = true});
        if (network_.chain.roster()->up(pin.id)) bars.emplace_back(wire::MarkDown{pin.id});
      }
    }
    network_.extend(loop_.wall(), bars);
    start(Origin::Kind::kHost);
  }
  loop_.advance(5s);
  start(Origin::Kind::kHost);
  EXPECT_EQ(others_dialled_in(10min), 0U);
}

TEST_F(SeclusionTest, ABarOutlastsTheRosterThatBroughtIt) {
  start(Origin::Kind::kHost);
  loop_.advance(1s);
  const Bytes before = stored_bytes();
  const PinnedRelays::Pin barred = stored().guards[0].pins[0];
  // No draft can take these names, so neither file changes.
  for (const Path draft : {"guards.draft", "roster.draft"})
    make_private_folder(state_ / draft / "x");
  TestNetwork later = network_;
  origin_->roster().adopt(later.extend(loop_.wall(), {Ruling{.id = barred.id, .barred = true}}));
  loop_.advance(1s);
  start(Origin::Kind::kHost);
  ASSERT_EQ(stored_bytes(), before);
  loop_.dialled.clear();
  loop_.advance(10min);
  EXPECT_FALSE(loop_.dialled.contains(barred.addresses.at(0)));

  later.extend(loop_.wall(), {Ruling{.id = barred.id}});
  origin_->roster().adopt(later.chain.update_from(0));
  loop_.advance(1min);
  EXPECT_TRUE(loop_.dialled.contains(barred.addresses.at(0)));
}

// A known issue: the promise is expected to fail.
TEST_F(SeclusionTest, ADiskThatRecordsNothingCanForgetABar) {
  start(Origin::Kind::kHost);
  loop_.advance(1s);
  const PinnedRelays::Pin barred = stored().guards[0].pins[0];
  const TempFolder before;
  std::filesystem::copy(state_ / "", before.path());
  TestNetwork later = network_;
  origin_->roster().adopt(later.extend(loop_.wall(), {Ruling{.id = barred.id, .barred = true}}));
  loop_.advance(1s);
  origin_.reset();
  std::filesystem::remove_all(state_ / "");
  std::filesystem::copy(before.path(), state_ / "");
  loop_.dialled.clear();
  start(Origin::Kind::kHost);
  loop_.advance(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(loop_.dialled.contains(barred.addresses.at(0))), "barred");
}

// A known issue: the promise is expected to fail.
TEST_F(SeclusionTest, WhoeverBlocksAClientsGuardsCanSoonMakeItDialOthers) {
  restart_client_after(10min);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(outsiders_in(3min).empty()), "outsiders_in");
}

using VisitCircuitsTest = SeclusionTest;

TEST_F(VisitCircuitsTest, AServiceThatKeepsAVisitAndItsResumesTryingIsShownFiveMiddles) {
  start(Origin::Kind::kClient);
  loop_.advance(1ms);
  const auto offered = std::make_shared<Offered>();
  const NodeId point = origin_->settled().pick(random_, Purpose::kMeeting)->id;
  std::set<NodeId> middles;
  for (int resume = 0; resume < 4; ++resume) {
    VisitCircuits circuits(*origin_, Colour::kAmber, offered);
    middles.insert(circuits.lookup_stem({})->path().at(2));
    for (int attempt = 0; attempt < 12; ++attempt) {
      ASSERT_TRUE(circuits.rendezvous().circuit);
      middles.insert(circuits.connect(point, wire::ToIntroPoint{})->path().at(2));
    }
  }
  EXPECT_LE(middles.size(), 5U);
  EXPECT_GE(middles.size(), 4U);
}

TEST_F(SeclusionTest, NoGuardIsDialledUntilItIsStored) {
  start(Origin::Kind::kHost);
  rename(state_, folder_ / "moved");
  replace_file(state_, {});
  loop_.advance(1min);
  EXPECT_EQ(loop_.dialled, std::set{network_.file.authorities.at(0).addresses.at(0)});

  remove_file(state_);
  rename(folder_ / "moved", state_);
  loop_.advance(1min);
  EXPECT_GT(loop_.dialled.size(), 1);
}

}  // namespace
}  // namespace lh
