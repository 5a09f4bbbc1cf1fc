#include <gtest/gtest-spi.h>

#include <set>

#include "scene.h"

namespace lh {
namespace {

using Kind = World::Kind;
using Outcome = LookupResult::Outcome;

// A service that has published for one period, and perhaps for the next, which has just begun.
void cross_rollover(Scene& scene, bool publishes_again) {
  scene.published();
  if (!publishes_again) scene.kill_service();
  scene.run_signed(26s);
  scene.announce(next(scene.period()));
  scene.run_signed(31s);
  scene.kill_service();
}

TEST(Lookup, AVisitAsksFourSeatsOnce) {
  Scene scene;
  EXPECT_EQ(scene.outcome(scene.visit()), Outcome::kNotFound);
  scene.published();
  const auto& seen = scene.visit();
  EXPECT_EQ(scene.outcome(seen), Outcome::kFound);
  EXPECT_EQ(seen.took, 20ms);
  EXPECT_EQ(seen.hints.size(), 1U);
  EXPECT_EQ(scene.sent[Kind::kGet], 8U);
  EXPECT_EQ(seen.result->seats.size(), 7U);
  EXPECT_EQ(seen.result->found.expires, scene.calendar().end(scene.period()) + 30min);
}

void expect_hint_from_few_and_absence_from_a_quorum(Lookup::Purpose purpose, std::size_t few) {
  Scene scene;
  const LookupRequest request{scene.identity.public_key(), purpose};
  std::size_t answering = 3;
  scene.fate = [&](const World::Message& message) {
    const auto seats = scene.seats();
    return World::Fate{.held = std::count(seats.begin() + answering, seats.end(), message.to) > 0};
  };
  EXPECT_EQ(scene.outcome(scene.look_up(request)), Outcome::kNoQuorum);
  answering = 7;
  EXPECT_EQ(scene.outcome(scene.look_up(request)), Outcome::kNotFound);
  scene.published();
  answering = few;
  const auto& seen = scene.look_up(request);
  EXPECT_EQ(scene.outcome(seen), Outcome::kNoQuorum);
  EXPECT_EQ(seen.hints.size(), 1U);
  EXPECT_EQ(seen.seconded.size(), few - 1);
  EXPECT_LE(seen.took, 1020ms);
}

TEST(Lookup, AHintNeedsOneSeatButAbsenceAQuorum) {
  expect_hint_from_few_and_absence_from_a_quorum(Lookup::Purpose::kPoll, 1);
}

TEST(Lookup, AFirstVisitNeedsTwoSeatsButAbsenceAQuorum) {
  expect_hint_from_few_and_absence_from_a_quorum(Lookup::Purpose::kHint, 2);
}

TEST(Lookup, SkipsSeatsThatAreMarkedDown) {
  Scene scene;
  scene.published();
  scene.kill(scene.seats()[0]);
  scene.kill(scene.seats()[3]);
  for (int i = 0; i < 10; ++i) EXPECT_EQ(scene.outcome(scene.visit()), Outcome::kFound);
  EXPECT_EQ(scene.sent[Kind::kGet], 40U);
}

TEST(Lookup, GoesRoundSilentSeats) {
  Scene scene;
  scene.published();
  const auto seats = scene.seats();
  scene.fate = [&](const World::Message& message) {
    return World::Fate{.held = message.to == seats[0] || message.to == seats[2]};
  };
  for (int i = 0; i < 10; ++i) {
    const auto& seen = scene.visit();
    EXPECT_EQ(scene.outcome(seen), Outcome::kFound);
    EXPECT_LE(seen.took, 1020ms);
  }
}

TEST(Lookup, WithoutAQuorumGivesAHintAndAnError) {
  Scene scene;
  scene.published();
  scene.kill_service();
  for (std::size_t i = 0; i < 6; ++i) scene.crash(scene.seats()[i]);
  const auto& seen = scene.visit();
  scene.run(40ms);
  EXPECT_EQ(seen.hints.size(), 1U);
  EXPECT_EQ(scene.outcome(seen), Outcome::kNoQuorum);
}

TEST(Lookup, RefusesForgeriesAndTakesTheHonestAnswer) {
  Scene scene;
  scene.published();
  const Period period = scene.period();
  const auto seal = [&](const Delegation& delegation) {
    return seal_descriptor(scene.identity.public_key(), delegation, 99, {}, {}, scene.random);
  };
  Bytes changed = seal(scene.delegation(period));
  changed[400] ^= 1;
  // Certified by the identity key itself, in its own name and in the blinded key's.
  Delegation unblinded = scene.delegation(period);
  unblinded.signing_seed = scene.identity.seed();
  Delegation self_certified = unblinded;
  self_certified.certificate.signer.bytes = scene.identity.public_key().bytes;
  Delegation renamed = self_certified;
  renamed.certificate.blinded.bytes = scene.identity.public_key().bytes;

  for (const Bytes& forged : {changed, seal(delegate(IdentityKey(Secret::generate()), period, 4h)),
                              seal(scene.delegation(previous(period))), seal(unblinded),
                              seal(self_certified), seal(renamed), Bytes(3)}) {
    for (const std::size_t honest : {0, 1, 4}) {
      scene.tamper = [&](World::Node relay, wire::DirectoryReply& reply) {
        const auto seats = scene.seats();
        if (std::count(seats.begin(), seats.begin() + honest, relay) > 0) return;
        std::get<wire::Shown>(reply).descriptor = forged;
      };
      const auto& seen = scene.visit();
      EXPECT_EQ(scene.outcome(seen), honest == 0   ? Outcome::kBadDescriptor
                                     : honest == 1 ? Outcome::kNoQuorum
                                                   : Outcome::kFound);
      ASSERT_EQ(seen.hints.size(), honest == 0 ? 0U : 1U);
      for (const Fetched& hint : seen.hints) EXPECT_EQ(count_of(hint.revision), 1U);
    }
  }
}

TEST(Lookup, NeverGoesBelowWhatItHasSeen) {
  Scene scene;
  scene.published();
  const auto seats = scene.seats();
  std::vector<World::Node> reachable{seats[0]};
  scene.fate = [&](const World::Message& message) {
    return World::Fate{.held = std::ranges::count(reachable, message.to) == 0};
  };
  scene.published();
  scene.kill_service();
  reachable = {seats.begin(), seats.begin() + 5};
  const auto& seen = scene.fetch();
  ASSERT_EQ(scene.outcome(seen), Outcome::kFound);
  ASSERT_EQ(count_of(seen.result->found.revision), 2U);

  reachable = {seats.begin() + 2, seats.end()};
  const auto& again = scene.look_up(
      {scene.identity.public_key(), Lookup::Purpose::kFetch, {}, {}, seen.result->found});
  ASSERT_EQ(scene.outcome(again), Outcome::kFound);
  EXPECT_EQ(again.result->found.digest, seen.result->found.digest);
  for (const Fetched& hint : again.hints) EXPECT_EQ(count_of(hint.revision), 2U);
}

TEST(Lookup, UpdatesARosterWhoseSeatsAreAllGone) {
  Scene scene({.relays = 14});
  scene.spread = [&] {
    for (World::Node relay = 0; relay < 14; ++relay) scene.teach(relay, scene.newest());
  };
  scene.published();
  scene.kill_service();
  for (const auto seat : scene.seats()) {
    scene.crash(seat);
    ASSERT_TRUE(scene.remove(seat));
    scene.spread();
    scene.run(2s);
  }
  EXPECT_EQ(scene.outcome(scene.fetch()), Outcome::kFound);
}

TEST(Lookup, AVisitGoesBySeatsOfALaterGenerationButAFetchDoesNot) {
  Scene scene({.relays = 14});
  scene.refreshes = false;
  scene.spread = [&] {
    for (World::Node relay = 0; relay < 14; ++relay) scene.teach(relay, scene.newest());
  };
  const auto seat = scene.seats()[0];
  scene.crash(seat);
  ASSERT_TRUE(scene.remove(seat));
  scene.spread();
  scene.run(5s);
  EXPECT_EQ(scene.outcome(scene.visit()), Outcome::kNotFound);
  EXPECT_EQ(scene.outcome(scene.fetch()), Outcome::kNoQuorum);
}

// Or a seat that is new, or back, would see which clients had the entry early.
TEST(Lookup, AVisitKeepsToTheSettledSeatsAndMarksUnlessTooFewAnswer) {
  Scene scene({.relays = 14});
  const auto old = scene.seats();
  scene.mark_down(old[0], scene.scheduler.wall());
  const Roster settled = scene.roster();
  scene.mark_down(old[0], std::nullopt);
  scene.crash(old[1]);
  ASSERT_TRUE(scene.remove(old[1]));
  scene.teach_all();
  scene.run(10s);
  scene.rings(scene.client).settle([&]() -> const Roster& { return settled; });
  std::set<World::Node> asked;
  std::vector<World::Node> silent;
  scene.fate = [&](const World::Message& message) {
    if (message.from == scene.client) asked.insert(message.to);
    return World::Fate{.held = std::ranges::count(silent, message.to) > 0};
  };
  for (int i = 0; i < 20; ++i) EXPECT_EQ(scene.outcome(scene.visit()), Outcome::kNotFound);
  EXPECT_EQ(asked, std::set(old.begin() + 1, old.end()));
  silent = {old[2], old[3], old[4]};
  EXPECT_EQ(scene.outcome(scene.visit()), Outcome::kNotFound);
  EXPECT_TRUE(asked.contains(old[0]));
}

TEST(Lookup, FetchesADeadServiceUntilItsDescriptorExpires) {
  Scene scene({.period = 60s, .into_period = 1s});
  scene.published();
  scene.kill_service();
  const Period period = scene.period();
  scene.run_signed(26s);
  scene.announce(next(period));
  scene.run_signed(40s);
  const auto& seen = scene.fetch();
  ASSERT_EQ(scene.outcome(seen), Outcome::kFound);
  EXPECT_EQ(seen.result->found.period, period);
  scene.run_signed(15s);
  EXPECT_EQ(scene.outcome(scene.fetch()), Outcome::kNotFound);
  EXPECT_EQ(scene.stored(), 0U);
}

TEST(Lookup, FetchesADeadServiceWhileTheNextPeriodHasNoQuorum) {
  Scene scene({.relays = 40, .period = 60s, .into_period = 1s});
  const Period period = scene.period();
  cross_rollover(scene, false);
  const auto holders = scene.seats(period);
  for (const World::Node seat : scene.seats()) {
    if (std::ranges::count(holders, seat) == 0) scene.crash(seat);
  }
  const auto& seen = scene.fetch();
  ASSERT_EQ(scene.outcome(seen), Outcome::kFound);
  EXPECT_EQ(seen.result->found.period, period);
  EXPECT_TRUE(seen.result->later_unknown);
}

TEST(Lookup, WaitsForThePresentPeriodWhileItCanHaveAQuorum) {
  Scene scene({.relays = 40, .period = 60s, .into_period = 1s});
  cross_rollover(scene, true);
  const auto seats = scene.seats();
  scene.crash(seats[0]);
  scene.crash(seats[1]);
  scene.fate = [&](const World::Message& message) {
    return World::Fate{.there = std::ranges::count(seats, message.to) > 0 ? 3s : 10ms};
  };
  const auto& seen = scene.fetch();
  ASSERT_EQ(scene.outcome(seen), Outcome::kFound);
  EXPECT_EQ(seen.result->found.period, scene.period());
  EXPECT_FALSE(seen.result->later_unknown);
}

TEST(Lookup, AFetchOutlastsPathsThatFailAtOnce) {
  for (const Duration broken_for : {2s, 9s, 20s}) {
    Scene scene({.relays = 40, .period = 60s, .into_period = 1s});
    cross_rollover(scene, true);
    const auto seats = scene.seats();
    const Time mended = scene.scheduler.now() + broken_for;
    scene.fate = [&](const World::Message& message) {
      const bool cut = std::count(seats.begin(), seats.begin() + 3, message.to) > 0;
      return World::Fate{.request_lost = cut && scene.scheduler.now() < mended};
    };
    const auto& seen = scene.fetch();
    ASSERT_EQ(scene.outcome(seen), Outcome::kFound);
    EXPECT_EQ(seen.result->found.period, scene.period());
    EXPECT_FALSE(seen.result->later_unknown);
  }
}

TEST(Lookup, AFetchBacksOffAndEndsInTime) {
  Scene scene;
  scene.fate = [](const World::Message&) { return World::Fate{.request_lost = true}; };
  const auto& seen = scene.fetch();
  EXPECT_EQ(scene.outcome(seen), Outcome::kNoQuorum);
  EXPECT_EQ(seen.took, 25s);
  // Thirteen times each seat, and seven spares.
  EXPECT_LE(scene.sent[Kind::kGet], 98U);
}

TEST(Lookup, AsksSparesForSlownessOnlyWhenItMayHedge) {
  Scene scene;
  scene.fate = [](const World::Message&) { return World::Fate{.held = true}; };
  bool may_hedge = false;
  scene.look_up({.service = scene.identity.public_key(), .may_hedge = [&] { return may_hedge; }});
  // The other seats are asked after its patience and 6 s more.
  scene.run(6900ms);
  EXPECT_EQ(scene.sent[Kind::kGet], 4U);
  scene.run(200ms);
  EXPECT_EQ(scene.sent[Kind::kGet], 7U);
  scene.run(1400ms);
  EXPECT_EQ(scene.sent[Kind::kGet], 7U);
  may_hedge = true;
  scene.run(1s);
  EXPECT_EQ(scene.sent[Kind::kGet], 10U);
}

TEST(Lookup, AVisitFindsAServiceThatIsLateForThePeriod) {
  Scene scene({.relays = 40, .period = 60s, .into_period = 1s});
  cross_rollover(scene, false);
  const auto& seen = scene.visit();
  EXPECT_EQ(scene.outcome(seen), Outcome::kFound);
  ASSERT_EQ(seen.hints.size(), 1U);
  EXPECT_EQ(seen.hints[0].period, previous(scene.period()));

  scene.run_signed(15s);
  scene.sent.clear();
  EXPECT_EQ(scene.outcome(scene.visit()), Outcome::kNotFound);
  EXPECT_EQ(scene.sent[Kind::kGet], 5U);
}

TEST(Lookup, AFetchStopsWaitingForAPeriodThatHasExpired) {
  Scene scene({.relays = 40, .period = 60s, .into_period = 1s});
  cross_rollover(scene, false);
  scene.run(scene.calendar().expiry(previous(scene.period())) - scene.scheduler.wall() - 5ms);
  const auto& seen = scene.fetch();
  EXPECT_EQ(scene.outcome(seen), Outcome::kNotFound);
  EXPECT_LT(seen.took, 1s);
}

TEST(Lookup, AndThenLooksAgainInTheNewOne) {
  Scene scene({.relays = 40, .period = 60s, .into_period = 1s});
  cross_rollover(scene, false);
  const Period last = previous(scene.period());
  scene.run(scene.calendar().expiry(last) - scene.scheduler.wall() - 5s);
  const auto present = scene.seats();
  for (const World::Node seat : scene.seats(last)) {
    if (std::ranges::count(present, seat) == 0) scene.crash(seat);
  }
  const auto& seen = scene.fetch();
  scene.run(1s);
  ASSERT_EQ(count_of(scene.published().revision), 1U);
  ASSERT_FALSE(seen.result);
  ASSERT_EQ(scene.outcome(seen), Outcome::kFound);
  EXPECT_EQ(seen.result->found.period, scene.period());
}

TEST(Lookup, AFetchThatIsStillWaitingTakesUpANewPeriod) {
  Scene scene({.relays = 40, .period = 60s, .into_period = 1s});
  scene.published();
  scene.run_signed(26s);
  const Period coming = next(scene.period());
  scene.announce(coming);
  scene.run_signed(scene.calendar().start(coming) - scene.scheduler.wall() - 1s);
  const auto holders = scene.seats(coming);
  for (const World::Node seat : scene.seats()) {
    if (std::ranges::count(holders, seat) == 0) scene.crash(seat);
  }
  const auto& seen = scene.fetch();
  ASSERT_EQ(scene.outcome(seen), Outcome::kFound);
  EXPECT_EQ(seen.result->found.period, coming);
  EXPECT_LT(seen.took, 3s);
}

TEST(Lookup, ANewClientFetchesTheNewPeriodThoughItsTimeLags) {
  Scene scene({.relays = 40, .period = 60s, .into_period = 1s});
  scene.published();
  scene.run_signed(26s);
  const Period coming = next(scene.period());
  scene.announce(coming);
  scene.run_signed(scene.calendar().start(coming) - scene.scheduler.wall() - 7s);
  scene.kill_service();
  for (const auto& [wait, period] : {std::pair(6s, previous(coming)), std::pair(2s, coming)}) {
    scene.run(wait);
    scene.restart_client(scene.newest());
    const auto& seen = scene.fetch();
    ASSERT_EQ(scene.outcome(seen), Outcome::kFound);
    EXPECT_EQ(seen.result->found.period, period);
  }
}

// The authorities stop before a rollover. After it, a client starts with a slow clock.
TEST(Lookup, AFetchWithASlowClockGetsThePresentPeriodOrSaysThatItCannot) {
  for (const bool has_ring : {true, false}) {
    Scene scene({.relays = 40, .period = 600s, .into_period = 250s});
    scene.published();
    const Period coming = next(scene.period());
    const std::size_t before_ring = scene.newest();
    scene.run_signed(50s);
    scene.announce(coming);
    scene.run_signed(scene.calendar().start(coming) - scene.scheduler.wall() - 100s);
    scene.authorities_work = scene.refreshes = false;
    scene.run(110s);
    ASSERT_GT(scene.acknowledged(coming), 0U);
    scene.restart_client(has_ring ? scene.newest() : before_ring, -1h);
    const auto& seen = scene.fetch();
    ASSERT_EQ(scene.outcome(seen), Outcome::kFound);
    EXPECT_EQ(seen.result->found.period, has_ring ? coming : previous(coming));
    EXPECT_EQ(seen.result->later_unknown, !has_ring);
  }
}

// Every node restarts from its last entry, and the authorities stay down.
TEST(Lookup, AFetchGivesADescriptorAfterABlackoutOnlyUntilItExpires) {
  for (const Duration past_expiry : {-60s, 1s}) {
    for (const std::chrono::seconds skew : {-1h, 0h, 1h}) {
      Scene scene({.period = 600s, .into_period = 250s});
      scene.published();
      const Period period = scene.period();
      const auto seats = scene.seats();
      scene.kill_service();
      scene.authorities_work = scene.refreshes = false;
      scene.run(scene.calendar().expiry(period) + past_expiry - 10s - scene.scheduler.wall());
      for (const World::Node seat : seats) scene.restart(seat, scene.newest());
      scene.restart_client(scene.newest(), skew);
      scene.run(10s);
      EXPECT_EQ(scene.outcome(scene.fetch()),
                past_expiry > 0s ? Outcome::kNoQuorum : Outcome::kFound);
    }
  }
}

TEST(Lookup, OnlyKDirectoriesMakeADescriptorSeemExpiredAndOnlyToAFetchWhoseTimeIsUnconfirmed) {
  Scene scene({.period = 600s, .into_period = 250s});
  scene.published();
  auto liars = scene.seats();
  scene.tamper = [&](World::Node relay, wire::DirectoryReply& reply) {
    auto* shown = std::get_if<wire::Shown>(&reply);
    if (shown != nullptr && std::ranges::count(liars, relay) > 0)
      shown->extensions.set(wire::kSeemsExpired, {});
  };
  scene.run_signed(10s);
  EXPECT_EQ(scene.outcome(scene.fetch()), Outcome::kFound);
  scene.authorities_work = scene.refreshes = false;
  scene.restart_client(scene.newest(), -1h);
  EXPECT_EQ(scene.outcome(scene.fetch()), Outcome::kNoQuorum);
  EXPECT_EQ(scene.outcome(scene.visit()), Outcome::kFound);
  liars.resize(2);
  EXPECT_EQ(scene.outcome(scene.fetch()), Outcome::kFound);
}

TEST(Lookup, FewerThanKDirectoriesCannotMoveOnAFetchWhoseTimeIsUnconfirmed) {
  Scene scene({.relays = 40, .period = 600s, .into_period = 500s});
  scene.published();
  scene.restart_client(scene.newest(), -1h);
  const auto seats = scene.seats();
  scene.tamper = [&](World::Node relay, wire::DirectoryReply& reply) {
    auto* shown = std::get_if<wire::Shown>(&reply);
    if (shown != nullptr) shown->standing.period_over = relay == seats[0] || relay == seats[1];
  };
  const auto& seen = scene.fetch();
  ASSERT_EQ(scene.outcome(seen), Outcome::kFound);
  EXPECT_EQ(seen.result->found.period, scene.period());
  EXPECT_FALSE(seen.result->later_unknown);
}

TEST(Lookup, ADirectoryCannotMoveAFetchOnByMoreThanAClientMayLag) {
  Scene scene({.relays = 40, .period = 600s, .into_period = 500s});
  scene.published();
  scene.tamper = [](World::Node, wire::DirectoryReply& reply) {
    if (auto* shown = std::get_if<wire::Shown>(&reply)) shown->standing.period_over = true;
  };
  const auto& seen = scene.fetch();
  ASSERT_EQ(scene.outcome(seen), Outcome::kFound);
  EXPECT_EQ(seen.result->found.period, scene.period());
}

TEST(Lookup, DirectoriesCannotSendAClientThatKnowsTheTimeToAnotherPeriod) {
  Scene scene({.relays = 40, .period = 600s, .into_period = 1s});
  scene.published();
  scene.run_signed(200s);
  ASSERT_EQ(scene.outcome(scene.visit()), Outcome::kFound);
  scene.tamper = [](World::Node, wire::DirectoryReply& reply) { reply = wire::Declined::kBusy; };
  const auto questions = [&] {
    scene.sent.clear();
    EXPECT_EQ(scene.outcome(scene.visit()), Outcome::kNoQuorum);
    return scene.sent[Kind::kGet];
  };
  const auto usual = questions();
  scene.tamper = [&](World::Node, wire::DirectoryReply& reply) {
    reply = wire::Expired{next(next(scene.period()))};
  };
  EXPECT_EQ(questions(), usual);
}

TEST(Lookup, AVisitLeavesTheLastPeriodAloneWhenThisOneHasTheDescriptor) {
  Scene scene({.relays = 40, .period = 60s, .into_period = 1s});
  cross_rollover(scene, true);
  EXPECT_EQ(scene.outcome(scene.visit()), Outcome::kFound);
  EXPECT_EQ(scene.sent[Kind::kGet], 5U);
}

// The authorities were away, and have announced a period's ring just after it began.
class LateRing : public testing::TestWithParam<Lookup::Purpose> {
 protected:
  void lose_authorities(bool publishes_again) {
    scene_.published();
    scene_.run_signed(26s);
    scene_.announce(last_);
    old_roster_ = scene_.newest();
    scene_.run_signed(31s);
    if (!publishes_again) scene_.kill_service();
    scene_.run(60s);
    scene_.kill_service();
    scene_.announce(next(last_));
    scene_.teach_all();
    scene_.run(1s);
  }
  const World::Seen& look_up() {
    return scene_.look_up({scene_.identity.public_key(), GetParam()});
  }

  Scene scene_{{.relays = 40, .period = 60s, .into_period = 1s}};
  const Period last_ = next(scene_.period());
  std::size_t old_roster_ = 0;
};

TEST_P(LateRing, DoesNotHideTheLastPeriod) {
  lose_authorities(false);
  const auto& seen = look_up();
  ASSERT_EQ(scene_.outcome(seen), Outcome::kFound);
  EXPECT_EQ(seen.result->found.period, last_);
}

TEST_P(LateRing, NorDoesATimeThatJumpsOverIt) {
  lose_authorities(true);
  for (const Duration delay : {1ms, 15ms, 30ms}) {
    scene_.restart_client(old_roster_);
    const auto& seen = look_up();
    scene_.run(delay);
    scene_.teach_all();
    ASSERT_EQ(scene_.outcome(seen), Outcome::kFound);
    EXPECT_EQ(seen.result->found.period, last_);
  }
}

INSTANTIATE_TEST_SUITE_P(Lookup, LateRing,
                         testing::Values(Lookup::Purpose::kVisit, Lookup::Purpose::kFetch));

TEST(Lookup, FindsHintsAcrossRolloversWithTheAuthoritiesDown) {
  Scene scene({.period = 60s, .into_period = 1s});
  scene.published();
  for (int i = 0; i < 40; ++i) {
    scene.run(7s);
    const auto& seen = scene.visit();
    scene.outcome(seen);
    ASSERT_FALSE(seen.hints.empty()) << i;
    EXPECT_TRUE(scene.publisher()->status().findable) << i;
  }
  EXPECT_EQ(scene.outcome(scene.fetch()), Outcome::kNoQuorum);

  // They come back, and the client hears of the late ring before the service does.
  scene.announce(scene.period());
  for (World::Node node = 0; node <= scene.client; ++node) {
    if (node != scene.service) scene.teach(node, scene.newest());
  }
  scene.run(0s);
  const auto& seen = scene.visit();
  EXPECT_NE(scene.outcome(seen), Outcome::kNotFound);
  EXPECT_FALSE(seen.hints.empty());
  scene.teach_all();
  scene.run(1s);
  EXPECT_EQ(scene.outcome(scene.fetch()), Outcome::kFound);
}

TEST(Lookup, ARingFromBeforeARecoveryCannotCallAServiceNotFound) {
  Scene scene;
  EXPECT_EQ(scene.outcome(scene.fetch()), Scene::Outcome::kNotFound);
  scene.recover(scene.newest());
  scene.teach_all();
  scene.run_signed(10s);
  for (const auto seat : scene.seats()) ASSERT_TRUE(scene.sure(seat, scene.period()));
  EXPECT_EQ(scene.outcome(scene.fetch()), Scene::Outcome::kNoQuorum);
}

TEST(Lookup, AFetchDoesNotGiveWhatItRemembersIfTheSeatsHaveNothing) {
  Scene scene;
  const auto& seen = scene.look_up({.service = scene.identity.public_key(),
                                    .purpose = Lookup::Purpose::kFetch,
                                    .floor = Fetched{scene.period(), 7}});
  EXPECT_EQ(scene.outcome(seen), Outcome::kNoQuorum);
}

// A known issue: the promise is expected to fail.
TEST(Lookup, AServiceThatAnOverloadKeepsFromPublishingCanBeNotFound) {
  Scene scene;
  scene.fate = [](const World::Message& message) {
    return World::Fate{.request_lost = message.kind == Kind::kPut};
  };
  scene.published();
  const bool not_found = scene.outcome(scene.fetch()) == Outcome::kNotFound;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(not_found), "not_found");
}

TEST(Lookup, UnsureSeatsCanMakeAQuorumOnlyWhileNoRingIsAnnounced) {
  Scene scene({.relays = 40, .period = 600s, .into_period = 290s});
  scene.run(400s);
  scene.published();
  scene.kill_service();
  const LookupRequest request{.service = scene.identity.public_key(), .takes_unsure = true};
  EXPECT_EQ(scene.outcome(scene.visit()), Outcome::kNoQuorum);
  EXPECT_EQ(scene.outcome(scene.look_up(request)), Outcome::kFound);

  const std::size_t old_roster = scene.newest();
  scene.announce(scene.period());
  scene.teach_all();
  const Revision acknowledged = scene.published().revision;
  scene.restart_client(old_roster);
  const auto& seen = scene.look_up(request);
  ASSERT_EQ(scene.outcome(seen), Outcome::kFound);
  EXPECT_TRUE(seen.result->found.announced);
  EXPECT_EQ(seen.result->found.revision, acknowledged);
}

TEST(Lookup, ALateRingsDescriptorOutranksAHigherRevisionOnTheDerivedOne) {
  Scene scene({.relays = 40, .period = 600s, .into_period = 290s});
  scene.run(400s);
  for (int i = 0; i < 3; ++i) scene.published();
  scene.kill_service();
  scene.announce(scene.period());
  scene.teach_all();
  ASSERT_EQ(count_of(scene.published().revision), 1U);
  const auto& seen = scene.visit();
  ASSERT_EQ(scene.outcome(seen), Outcome::kFound);
  EXPECT_EQ(seen.hints.back().digest, seen.result->found.digest);
}

}  // namespace
}  // namespace lh
