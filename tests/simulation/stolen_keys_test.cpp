// An owner takes an address back from a host that has its old signing keys.
#include "stolen_keys.h"

#include <gtest/gtest-spi.h>

#include "earlier_founders.h"

namespace lh::sim::keys {
namespace {

struct StolenKeysInShortPeriods : StolenKeys {
  StolenKeysInShortPeriods() : StolenKeys(2min) {}
};

TEST_P(StolenKeysInShortPeriods, NoFirstVisitReachesTheThiefAcrossTwoRollovers) {
  visit(0, true);
  ASSERT_EQ(at_thief.bytes, 1U);
  const auto has_published_ahead = [&] {
    const Json now = status(thief);
    return now["acknowledgements"].back()["period"] > now["period"];
  };
  ASSERT_LT(run_until(has_published_ahead), 5min);
  take_back();
  const std::uint64_t first = status(owner)["period"];
  std::uint8_t visits = 0;
  while (status(owner)["period"] < first + 3) {
    visit(++visits);
    if (visits != 60) continue;
    EXPECT_EQ(at_thief.open, 0);
    start(thief, {});
  }
  EXPECT_GT(visits, 60);
  EXPECT_EQ(at_thief.bytes, 1U);
  EXPECT_EQ(at_owner.bytes, visits);
  EXPECT_EQ(status(owner)["instances"].size(), 1U);
}

TEST_P(StolenKeys, VisitorsWhoKnewTheThiefLeaveItWithinTwoMinutes) {
  enum Who : std::uint8_t { kCached, kIdle, kStreaming };
  visit(kCached);
  run_for(Calls::kIdleLife + 1min);
  visit(kIdle);
  visit(kStreaming, true);
  ASSERT_EQ(at_thief.bytes, 3U);
  ASSERT_EQ(at_thief.open, 1);

  take_back();
  const Duration streamed = run_until([&] { return at_client.open == 0; });
  ASSERT_LT(streamed, KeyWatch::kLife);
  run_for(KeyWatch::kLife - streamed);
  ASSERT_EQ(status(thief)["sessions"], 1);
  for (const Who who : {kCached, kIdle, kStreaming}) visit(who);
  EXPECT_EQ(at_thief.bytes, 3U);
  EXPECT_EQ(at_owner.bytes, 3U);
}

TEST_P(StolenKeys, ASeatThatKeepsTheThiefsDescriptorGetsItNoByte) {
  constexpr std::uint8_t kVisitors = 50;
  seats_of(thief).at(0)->node.sabotage.ignores_descriptors = true;
  take_back();
  run_for(5s);
  for (std::uint8_t who = 0; who < kVisitors; ++who) visit(who);
  EXPECT_EQ(at_thief.bytes, 0U);
  EXPECT_EQ(at_owner.bytes, kVisitors);
}

// No seat's answer counts, though every relay is well.
TEST_P(StolenKeys, WithNoWordFromTheSeatsNoConnectionIsMadeAndNoStreamCut) {
  visit(0, true);
  client.node.sabotage.ignores_descriptors = true;
  run_for(5min);
  visit(0);
  EXPECT_EQ(at_thief.bytes, 1U);
  EXPECT_EQ(failures.size(), 1U);
  for (const Failure& failure : failures) EXPECT_EQ(failure.fault, Fault::kNoQuorum);
  EXPECT_EQ(at_client.open, 1);
  client.node.sabotage.ignores_descriptors = false;
  EXPECT_LT(visit(0), 3s);
  EXPECT_EQ(at_thief.bytes, 2U);
}

TEST_P(StolenKeysInShortPeriods, AVisitorWhoHasMetLaterKeysNeverGoesBack) {
  take_back();
  run_for(5s);
  visit(0);
  ASSERT_EQ(at_owner.bytes, 1U);
  kill(owner);
  run_for(6min);
  visit(0);
  EXPECT_EQ(at_thief.bytes, 0U);
  ASSERT_EQ(failures.size(), 1U);
  EXPECT_EQ(failures[0].fault, Fault::kBadDescriptor);
  start(owner, {{.number = 2}});
  run_for(30s);
  visit(0);
  EXPECT_EQ(at_owner.bytes, 2U);
}

// Its streams need no descriptor, so it publishes none.
TEST_P(StolenKeysInShortPeriods, AThiefsProofDoesNotOutlastTheOwnersKeys) {
  visit(0, true);
  thief.node.sabotage.spoils_descriptors = true;
  run_for(7min);
  ASSERT_EQ(at_client.open, 1);
  take_back();
  EXPECT_LT(run_until([&] { return at_client.open == 0; }), KeyWatch::kLife);
}

// A known issue: the promise is expected to fail.
TEST_P(StolenKeysInShortPeriods, KeysFromAnOldLedgerCanShutOutAReturningVisitor) {
  kill(thief);
  start(owner, {{.number = 2}});
  run_for(30s);
  visit(0);
  kill(owner);
  run_for(6min);
  take_back();
  run_for(5s);
  visit(1);
  ASSERT_EQ(at_owner.bytes, 2U);
  visit(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(at_owner.bytes, 3U), "at_owner");
}

// A known issue: the promise is expected to fail.
TEST_P(StolenKeysInShortPeriods, ANewVisitorCanReachTheThiefWhileTheOwnerIsDown) {
  take_back();
  kill(owner);
  run_for(6min);
  visit(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(at_thief.bytes, 0U), "at_thief");
}

// A known issue: the promise is expected to fail.
TEST_P(StolenKeysInShortPeriods, AVisitorCanGoBackIfRelease040MadeTheLaterKeys) {
  start(owner, {{.number = 1, .has_proofs = false}});
  run_for(30s);
  visit(0);
  ASSERT_EQ(at_owner.bytes, 1U);
  kill(owner);
  run_for(6min);
  visit(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(at_thief.bytes, 0U), "at_thief");
}

// A known issue: the promise is expected to fail.
TEST_P(StolenKeys, AStreamToTheThiefCanGoOnWhileTheSeatsAreSilent) {
  visit(0, true);
  client.node.sabotage.ignores_descriptors = true;
  take_back();
  run_for(KeyWatch::kLife + 10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(at_client.open, 0), "at_client");
}

TEST_P(StolenKeysInShortPeriods, ARetirementWithNoProofReachesThoseWhoHaveSeenOne) {
  kill(thief);
  take_back();
  run_for(5s);
  visit(0);
  start(owner, [this] {
    const Acting acting(owner.node);
    return KeyTerms{{.number = 2, .has_proofs = false}, sign_retirement(*identity, std::nullopt)};
  }());
  run_for(6min);
  visit(0);
  ASSERT_EQ(failures.size(), 1U);
  EXPECT_EQ(failures[0].fault, Fault::kRetired);
}

struct LongDrain : StolenKeysInShortPeriods {
  LongDrain() {
    thief.node.sabotage.ignores_descriptors = false;
    visit(0, true);
    drain(thief);
  }
  static void drain(Member& host) {
    host.process->defer([&host] { inside<Host>(host).drain(25min, [] {}); });
  }
};

TEST_P(LongDrain, KeepsItsStreamsAndIsOfflineForOthers) {
  run_for(8min);
  EXPECT_EQ(at_client.open, 1);
  visit(1);
  ASSERT_EQ(failures.size(), 1U);
  EXPECT_EQ(failures[0].fault, Fault::kOffline);
}

TEST_P(LongDrain, LetsASuccessorServeAndOutlastsIt) {
  run_for(4min);
  start(owner, {});
  run_for(15s);
  for (std::uint8_t who = 1; who <= 6; ++who) {
    visit(who);
    run_for(30s);
  }
  EXPECT_EQ(at_owner.bytes, 6U);
  kill(owner);
  run_for(8min);
  EXPECT_EQ(at_client.open, 1);
}

TEST_P(LongDrain, KeepsItsStreamsBesideAnother) {
  start(owner, {});
  run_for(15s);
  visit(1, true);
  drain(owner);
  run_for(8min);
  EXPECT_EQ(at_client.open, 2);
}

TEST_P(LongDrain, KeepsItsStreamsThoughItCannotPublish) {
  thief.node.sabotage.spoils_descriptors = true;
  run_for(8min);
  EXPECT_EQ(at_client.open, 1);
}

// An answer waits in the client, whose session then ends.
struct PausedReader : StolenKeysInShortPeriods {
  static constexpr std::size_t kAnswer = 50'000;

  void SetUp() override {
    at_thief.to_send = kAnswer;
    at_client.pause.emplace();
    visit(0, true);
    run_for(5s);
  }
  void expect_answer_and_reset() {
    ASSERT_EQ(at_client.open, 1);
    client.process->defer(std::exchange(at_client.pause, std::nullopt).value());
    run_for(1s);
    EXPECT_EQ(std::tuple(at_client.bytes, at_client.open), std::tuple(kAnswer, 0));
    const Acting acting(client.node);
    EXPECT_EQ(inside<Client>(client).status()["active_sessions"], 0);
  }
};

TEST_P(PausedReader, GetsItThoughTheHostIsGoneAndItsKeyExpires) {
  kill(thief);
  run_for(8min);
  expect_answer_and_reset();
}

TEST_P(PausedReader, GetsItButKeepsNoPathToSupersededKeys) {
  take_back();
  EXPECT_LT(run_until([&] { return at_thief.open == 0; }), KeyWatch::kLife);
  expect_answer_and_reset();
}

struct KeysThatRunOut : StolenKeys {
  KeysThatRunOut() : StolenKeys(2min, 1) {}
};

TEST_P(KeysThatRunOut, EndASessionThatHasAStreamOpen) {
  visit(0, true);
  ASSERT_EQ(at_client.open, 1);
  run_for(4min + 30s + KeyWatch::kLife);
  EXPECT_EQ(at_client.open, 0);
  visit(0);
  EXPECT_EQ(at_thief.bytes, 1U);
}

struct BeforeProofsStart : EarlierFounders, StolenKeys {
  BeforeProofsStart() : StolenKeys(2min) {}
};

// A known issue: the promise is expected to fail. A proof would show either end's release.
TEST_P(BeforeProofsStart, AStreamCanEndIfItsHostIsNotListed) {
  visit(0, true);
  run_for(7min);
  ASSERT_EQ(at_client.open, 1);
  thief.node.sabotage.spoils_descriptors = true;
  run_for(7min);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(at_client.open, 1), "at_client");
}

struct OwnKeys : StolenKeys {
  OwnKeys() { thief.node.sabotage.ignores_descriptors = false; }
  bool is_superseded() const { return status(thief).contains("superseded"); }
};

TEST_P(OwnKeys, AHostThatLearnsOfLaterKeysStopsUntilItIsGivenThem) {
  visit(0, true);
  take_back();
  thief.process->defer([this] { inside<Host>(thief).require("site").publish([](const auto&) {}); });
  EXPECT_LT(run_until([&] { return is_superseded() && at_client.open == 0; }), 5s);
  start(thief, {});
  EXPECT_LT(run_until([&] { return is_superseded(); }), 30s);
  run_for(10s);
  EXPECT_EQ(status(thief)["introduction_points"].size(), 0U);
  EXPECT_EQ(status(thief)["revision"], 0);

  const ServiceConfig config = give_keys(thief, {{.number = 1}});
  thief.process->defer([&] { inside<Host>(thief).configure({config}); });
  EXPECT_LT(run_until([&] { return status(thief)["reachable"] == true; }), 30s);
  // One that shares is reachable before its knock has arrived.
  EXPECT_LT(run_until([&] { return status(owner)["instances"].size() == 2; }), 2s);
}

TEST_P(StolenKeys, ARetiredAddressGivesItsNewOneToAllVisitors) {
  visit(0, true);
  const ServiceKey moved_to{{7}};
  take_back([&] {
    const Acting acting(owner.node);
    return sign_retirement(*identity, moved_to);
  }());
  EXPECT_LT(visit(1), 3s);
  EXPECT_LT(run_until([&] { return at_client.open == 0; }), KeyWatch::kLife);
  visit(0);
  ASSERT_EQ(failures.size(), 2U);
  for (const Failure& failure : failures) {
    EXPECT_EQ(failure.fault, Fault::kRetired);
    EXPECT_EQ(failure.moved_to, format_address(moved_to));
  }
  EXPECT_EQ(status(owner)["introduction_points"].size(), 0U);
  EXPECT_FALSE(status(owner).contains("trouble"));
}

struct KeysThatStand : StolenKeys {};

// A lookup before the introduction or the Open would add over a third.
TEST_P(KeysThatStand, AReturningVisitorDoesNotWaitForTheirCheck) {
  constexpr std::uint8_t kVisitors = 9;
  sends_at_once = false;
  const auto median_after = [&](Duration away) {
    run_for(away);
    std::vector<double> waits(kVisitors);
    for (std::uint8_t who = 0; who < kVisitors; ++who) waits[who] = in_seconds(visit(who));
    std::ranges::sort(waits);
    return waits[kVisitors / 2];
  };
  const double first = median_after(0s);
  const double unchecked_session = median_after(0s);
  const double checked_session = median_after(KeyWatch::kLife);
  const double checked_cache = median_after(Calls::kIdleLife + 1min);
  EXPECT_LT(checked_session, 1.15 * unchecked_session);
  EXPECT_LT(checked_cache, 0.9 * first);
  fmt::print("First {} s; session {} s, checked {} s; cached and checked {} s.\n", first,
             unchecked_session, checked_session, checked_cache);
}

struct KeysThatStandInShortPeriods : StolenKeysInShortPeriods {};

TEST_P(KeysThatStandInShortPeriods, AStreamOutlastsRollovers) {
  visit(0, true);
  run_for(7min);
  EXPECT_EQ(at_client.open, 1);
}

// How many streams are open some rollovers after the client has lost the key that opened one.
int open_after_losing_key(StolenKeys& test) {
  test.brings_key = false;
  test.client.process->defer([&test] {
    store_client_key(kState, test.identity->public_key(), test.client_key->secret());
  });
  test.visit(0, true);
  test.client.process->defer([&test] {
    // No key can be found without it.
    remove_file(Path(kState) / "keys" / "salt");
    EXPECT_FALSE(load_client_key(kState, test.identity->public_key()).key);
  });
  test.run_for(7min);
  return test.at_client.open;
}

TEST_P(KeysThatStandInShortPeriods, AStreamOutlastsTheClientKeyThatOpenedIt) {
  EXPECT_EQ(open_after_losing_key(*this), 1);
}

// With no proof, the visitor must be able to read the list.
TEST_P(BeforeProofsStart, AStreamOutlastsTheClientKeyThatOpenedIt) {
  EXPECT_EQ(open_after_losing_key(*this), 1);
}

TEST_P(KeysThatStandInShortPeriods, EitherOfTwoHostsThatWereRetiredApartKeepsTheNoticeUp) {
  kill(thief);
  thief.node.sabotage.ignores_descriptors = false;
  const auto terms = [this](std::uint8_t salt) {
    const Acting acting(client.node);
    return KeyTerms{{1, {salt}}, sign_retirement(*identity, std::nullopt)};
  };
  start(thief, terms(1));
  run_for(30s);
  start(owner, terms(2));
  run_for(3min);
  for (const Member* host : {&thief, &owner}) {
    ASSERT_EQ(status(*host)["retired"], true);
    EXPECT_FALSE(status(*host).contains("superseded"));
  }
  kill(thief);
  run_for(6min);
  visit(0);
  ASSERT_EQ(failures.size(), 1U);
  EXPECT_EQ(failures[0].fault, Fault::kRetired);
}

auto every_way() { return testing::Values(Way::kPlain, Way::kRiding, Way::kPrivate, Way::kShared); }
INSTANTIATE_TEST_SUITE_P(EveryWay, StolenKeys, every_way());
INSTANTIATE_TEST_SUITE_P(EveryWay, StolenKeysInShortPeriods, every_way());
INSTANTIATE_TEST_SUITE_P(EveryWay, LongDrain, every_way());
INSTANTIATE_TEST_SUITE_P(EveryWay, KeysThatRunOut, every_way());
INSTANTIATE_TEST_SUITE_P(EveryWay, OwnKeys, every_way());
INSTANTIATE_TEST_SUITE_P(OneWay, BeforeProofsStart, testing::Values(Way::kPrivate));
INSTANTIATE_TEST_SUITE_P(OneWay, PausedReader, testing::Values(Way::kPlain));
INSTANTIATE_TEST_SUITE_P(OneWay, KeysThatStand, testing::Values(Way::kPlain));
INSTANTIATE_TEST_SUITE_P(OneWay, KeysThatStandInShortPeriods, testing::Values(Way::kPrivate));

}  // namespace
}  // namespace lh::sim::keys
