// An owner takes an address back from a host that has its old signing keys.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "client/client.h"
#include "director.h"
#include "running.h"
#include "service/host.h"
#include "support/setting.h"
#include "wire/stored.h"

namespace lh::sim {
namespace {

constexpr std::string_view kNetwork = R"(
duration_s = 1800
warm_up_s = 30
lead_in_s = 0
period_s = {}
[[machines]]
name = "network"
count = 24
authorities = 1
relays = 24
delay_ms = 12
[[machines]]
name = "origins"
count = 3
delay_ms = 12
)";

struct Tally {
  int open = 0;
  std::size_t bytes = 0;
};

// An application that counts what it gets, and never ends its stream.
class Sink final : public Pipe {
 public:
  explicit Sink(Tally& tally) : tally_(tally) { ++tally_.open; }
  ~Sink() override { --tally_.open; }

  Transfer read(MutableBytes /*into*/) override { return {Transfer::kWouldBlock}; }
  Transfer write(ByteSpan bytes) override {
    tally_.bytes += bytes.size();
    return {Transfer::kDone, bytes.size()};
  }
  void when_readable(Task /*task*/) override {}
  void when_writable(Task /*task*/) override {}
  void when_reset(Task task) override { reset = std::move(task); }
  void shut_down_writing() override {}
  void finish() override {}

  Task reset;

 private:
  Tally& tally_;
};

enum class Way : std::uint8_t { kPlain, kRiding, kPrivate, kShared };

struct StolenKeys : testing::TestWithParam<Way> {
  explicit StolenKeys(std::chrono::seconds period = 4h, int periods = 20)
      : periods_signed(periods),
        cast(Scenario::parse(fmt::format(kNetwork, period.count()), "network"),
             setting("LH_FIRST_SEED", 1)) {
    const Acting acting(client.node);
    identity.emplace(Secret::generate());
    client_key.emplace(Secret::generate());
    launch<Client>(client, {.origin = {.network = cast.network, .state = kState},
                            .hello_in_lookup = GetParam() == Way::kRiding});
    thief.node.sabotage.ignores_descriptors = true;
    start(thief, {});
    run_for(40s);
  }
  ~StolenKeys() override {
    const Acting acting(client.node);
    calls.clear();
  }

  Member& add(std::size_t machine, Role role) {
    cast.fabric.run_until(cast.zero);
    return cast.add(*cast.machines[1][machine], 1, role);
  }
  void run_for(Duration span) { cast.fabric.run_until(cast.fabric.now() + span); }
  // How long it took, or else five minutes.
  Duration run_until(const std::function<bool()>& holds) {
    Duration waited{};
    for (; waited < 5min && !holds(); waited += 10ms) run_for(10ms);
    return waited;
  }
  static Json status(const Member& host) {
    const Acting acting(host.node);
    return inside<Host>(host).require("site").status();
  }

  ServiceConfig give_keys(Member& host, const KeyTerms& terms) {
    const Acting acting(host.node);
    const WallTime now = client.process->wall();
    SigningKeys keys = SigningKeys::make(*identity, cast.network.parameters.period, now,
                                         periods_signed * cast.network.parameters.period, terms);
    for (Delegation& each : keys.delegations) {
      if (!signs_proofs) each.proof.reset();
    }
    wire::save(service_file(kState, "site", ".signing"), keys);
    Tally& tally = &host == &thief ? at_thief : at_owner;
    const BuiltIn backend = [&tally](const auto&...) { return std::make_unique<Sink>(tally); };
    return {
        .name = "site",
        .ports = {{80, {.built_in = backend}}},
        .clients = GetParam() == Way::kPrivate ? Readers({client_key->public_key()}) : std::nullopt,
        .precedence = &host == &thief ? Precedence::kTakeOver : Precedence::kNewcomer,
        .early_data = true,
        .shared = GetParam() == Way::kShared};
  }
  void start(Member& host, const KeyTerms& terms) {
    if (host.process) kill(host);
    // Or its disk would take no keys.
    host.node.on = true;
    launch<Host>(host, {.network = cast.network,
                        .state = kState,
                        .services = {give_keys(host, terms)},
                        .points_at_seats = GetParam() == Way::kRiding});
    run_until([&] { return host.program != nullptr; });
  }
  void take_back(const std::optional<wire::Retirement>& retirement = std::nullopt) {
    start(owner, {{.number = 1}, retirement});
    EXPECT_LT(run_until([&] { return status(owner)["revision"] > 0; }), 30s);
  }

  // The relays that have acknowledged that host's descriptor.
  std::vector<Member*> seats_of(const Member& host) {
    const Json ids = status(host)["acknowledged_by"];
    std::vector<Member*> seats;
    for (Member& member : cast.members) {
      if (member.node.role != Role::kRelay) continue;
      const Acting acting(member.node);
      if (std::ranges::count(ids, member.program->status()["id"]) > 0) seats.push_back(&member);
    }
    return seats;
  }

  // Each visitor has a session and a cache of its own. Returns the wait for its byte to arrive.
  Duration visit(std::uint8_t visitor, bool stays = false) {
    const auto outcomes = [this] { return at_thief.bytes + at_owner.bytes + failures.size(); };
    const std::size_t before = outcomes();
    client.process->defer([=, this] {
      Visitor who{{{visitor}}, identity->public_key()};
      if (GetParam() == Way::kPrivate && brings_key) who.own_key = client_key->secret().bytes;
      Call& call = *calls.emplace_back(inside<Client>(client).connect({who, 80}));
      call.early_bytes = [this] { return Bytes(sends_at_once ? 1 : 0); };
      call.on_failed = [this](const Failure& failure) { failures.push_back(failure); };
      call.on_open = [this, &call] {
        auto pipe = std::make_unique<Sink>(at_client);
        last_opened = pipe.get();
        call.attach(std::move(pipe), {}, Bytes(1 - call.sent_early()));
      };
    });
    const Duration took = run_until([&] { return outcomes() > before; });
    run_for(1s);
    if (!stays && last_opened != nullptr) client.process->defer(last_opened->reset);
    last_opened = nullptr;
    run_for(1s);
    return took;
  }

  const int periods_signed;
  Tally at_thief, at_owner, at_client;
  Cast cast;
  Director director{cast, false};
  Member& thief = add(0, Role::kHost);
  Member& owner = add(1, Role::kHost);
  Member& client = add(2, Role::kClient);
  std::optional<IdentityKey> identity;
  std::optional<DhKey> client_key;
  std::vector<std::unique_ptr<Call>> calls;
  bool sends_at_once = true;
  bool brings_key = true;
  // Release 0.4.0 did not.
  bool signs_proofs = true;
  Sink* last_opened = nullptr;
  std::vector<Failure> failures;
};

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

// A known issue: the promise is expected to fail.
TEST_P(StolenKeysInShortPeriods, ANewVisitorCanReachTheThiefWhileTheOwnerIsDown) {
  take_back();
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

// A known issue: the promise is expected to fail. A visitor of 0.4.0 comes, so this marks the rest.
TEST_P(StolenKeysInShortPeriods, AVisitorCanRefuseKeysThatTheLastReleaseMade) {
  kill(thief);
  take_back();
  run_for(5s);
  visit(0);
  signs_proofs = false;
  take_back();
  run_for(6min);
  visit(1);
  ASSERT_EQ(at_owner.bytes, 2U);
  visit(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(at_owner.bytes, 3U), "at_owner");
}

// A known issue: the promise is expected to fail.
TEST_P(StolenKeysInShortPeriods, ADrainThatOutlastsTheLastDescriptorCanBeCutShort) {
  visit(0, true);
  ASSERT_EQ(at_client.open, 1);
  thief.process->defer([this] { inside<Host>(thief).drain(20min, [] {}); });
  run_for(8min);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(at_client.open, 1), "at_client");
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

TEST_P(KeysThatStandInShortPeriods, AStreamOutlastsTheClientKeyThatOpenedIt) {
  brings_key = false;
  client.process->defer(
      [this] { store_client_key(kState, identity->public_key(), client_key->secret()); });
  visit(0, true);
  client.process->defer([this] {
    // No key can be found without it.
    remove_file(Path(kState) / "keys" / "salt");
    EXPECT_FALSE(load_client_key(kState, identity->public_key()).key);
  });
  run_for(7min);
  EXPECT_EQ(at_client.open, 1);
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
INSTANTIATE_TEST_SUITE_P(EveryWay, KeysThatRunOut, every_way());
INSTANTIATE_TEST_SUITE_P(EveryWay, OwnKeys, every_way());
INSTANTIATE_TEST_SUITE_P(OneWay, KeysThatStand, testing::Values(Way::kPlain));
INSTANTIATE_TEST_SUITE_P(OneWay, KeysThatStandInShortPeriods, testing::Values(Way::kPrivate));

}  // namespace
}  // namespace lh::sim
