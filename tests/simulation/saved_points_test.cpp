// A lone public service whose host restarts, and what its saved points may and may not change.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "crypto/key_file.h"
#include "earlier_founders.h"
#include "small_network.h"

namespace lh::sim {
namespace {

constexpr std::string_view kNetwork = R"(
duration_s = 3000
warm_up_s = 30
lead_in_s = 0
period_s = {}
machines = [{{name = "authority", authorities = 1}}, {{name = "relays", count = 16, relays = 16}},
            {{name = "origins", count = 3}}]
)";

struct SavedPoints : testing::Test {
  explicit SavedPoints(std::chrono::seconds period = 4h)
      : cast(Scenario::parse(fmt::format(kNetwork, period.count()), "network"), 1) {
    const BuiltIn backend = [this](const auto&...) {
      ++connections;
      return std::make_unique<Talker>(10, heard);
    };
    config.ports = {{80, {.built_in = backend}}};
    give_key(host);
    start(host);
    launch<Client>(client, {.origin = {.network = cast.network}});
    run_for(15s);
    first = status(host);
  }
  ~SavedPoints() override {
    const Acting acting(client.node);
    call.reset();
    fetch.reset();
  }

  Member& add(std::size_t machine, Role role) {
    cast.fabric.run_until(cast.zero);
    return cast.add(*cast.machines[2][machine], 2, role);
  }
  void run_for(Duration span) { cast.fabric.run_until(cast.fabric.now() + span); }
  void give_key(Member& member) const {
    const Acting acting(member.node);
    EXPECT_TRUE(create_key(service_file(kState, "site"), kServiceKeyKind, seed));
  }
  void start(Member& member) const {
    launch<Host>(
        member,
        {.network = cast.network, .state = kState, .services = {config}, .points_at_seats = true});
  }
  void restart() {
    kill(host);
    run_for(1s);
    start(host);
    run_for(10s);
  }
  static Service& service(const Member& member) { return inside<Host>(member).require("site"); }
  static Json status(Member& member) {
    const Acting acting(member.node);
    return service(member).status();
  }
  void publish() {
    host.process->defer([this] {
      service(host).publish([this](const auto& got) { acknowledged = got ? got->revision : 0; });
    });
  }
  Revision fetched() {
    Revision revision = 0;
    client.process->defer([&] {
      fetch = inside<Client>(client).fetch(address());
      fetch->on_found = [&](const LookupResult& result) { revision = result.found.revision; };
    });
    run_for(3s);
    const Acting acting(client.node);
    fetch.reset();
    return revision;
  }
  // Each is a new session, by the descriptor that the client has.
  bool is_served() {
    const std::size_t before = heard.bytes;
    client.process->defer([this] {
      call = inside<Client>(client).connect({{{{++visits}}, address()}, 80});
      call->on_open = [this] { call->attach(std::make_unique<Talker>(0, heard)); };
    });
    run_for(4s);
    return heard.bytes > before;
  }
  ServiceKey address() const {
    const Acting acting(client.node);
    return IdentityKey(seed).public_key();
  }
  bool has_file() const { return host.node.files.contains(file); }
  void expect_resumed() {
    const Json now = status(host);
    EXPECT_TRUE(now["reachable"]);
    EXPECT_EQ(now["instance"], first["instance"]);
    EXPECT_EQ(now["introduction_points"], first["introduction_points"]);
    EXPECT_TRUE(is_served());
  }
  void expect_afresh() {
    const Json now = status(host);
    EXPECT_TRUE(now["reachable"]);
    EXPECT_NE(now["instance"], first["instance"]);
    EXPECT_GT(now["revision"], first["revision"]);
    EXPECT_GT(now["revision"], acknowledged);
    EXPECT_EQ(fetched(), now["revision"]);
  }

  Heard heard;
  Cast cast;
  Director director{cast, false};
  Member& host = add(0, Role::kHost);
  Member& other = add(1, Role::kHost);
  Member& client = add(2, Role::kClient);
  const Secret seed = Random(1).draw<Secret>();
  const std::string file = (Path(kState) / "points/site").string();
  ServiceConfig config{.name = "site"};
  Json first;
  Revision acknowledged = 0;
  int connections = 0;
  std::uint8_t visits = 0;
  std::unique_ptr<Call> call;
  std::unique_ptr<Fetch> fetch;
};

TEST_F(SavedPoints, AKilledHostGoesOnAsTheSameInstanceAndPublishesNothing) {
  for (int round = 0; round < 2; ++round) {
    restart();
    expect_resumed();
    EXPECT_EQ(fetched(), first["revision"]);
    EXPECT_EQ(inside<Host>(host).descriptors_published(), 0U);
  }
}

TEST_F(SavedPoints, SoDoesOneThatWasStopped) {
  host.process->defer([this] { inside<Host>(host).drain(10s, [] {}); });
  run_for(2s);
  restart();
  expect_resumed();
  EXPECT_EQ(fetched(), first["revision"]);
}

TEST_F(SavedPoints, AKillAtAnyMomentOfAPublicationLeavesNoOldRevision) {
  std::set<std::string> instances;
  for (Duration delay{}; delay < 1500ms; delay += 50ms) {
    host.process->defer([this] { service(host).renew_points(); });
    run_for(delay);
    const Revision before = status(host)["revision"];
    restart();
    const Json now = status(host);
    EXPECT_GE(now["revision"], before);
    EXPECT_EQ(fetched(), now["revision"]) << delay / 1ms;
    EXPECT_TRUE(is_served()) << delay / 1ms;
    instances.insert(now["instance"].get<std::string>());
  }
  EXPECT_GT(instances.size(), 1U);
  EXPECT_LT(instances.size(), 30U);
}

TEST_F(SavedPoints, AnOldFileIsFoundOutBeforeAnyStreamIsTaken) {
  const File old = host.node.files.at(file);
  publish();
  run_for(5s);
  kill(host);
  host.node.files.insert_or_assign(file, old);
  start(host);
  for (int step = 0; step < 1000; ++step) {
    run_for(10ms);
    ASSERT_NE(status(host)["instance"], first["instance"]);
  }
  expect_afresh();
}

TEST_F(SavedPoints, ADamagedFileCostsOnlyTheQuickStart) {
  Bytes cut = host.node.files.at(file).content();
  cut.resize(cut.size() / 2);
  host.node.files.insert_or_assign(file, File(cut, host.node.machine.last_large_file()));
  restart();
  expect_afresh();
}

TEST_F(SavedPoints, SoDoesAMissingOne) {
  host.node.files.erase(file);
  restart();
  expect_afresh();
}

TEST_F(SavedPoints, SoDoesAPowerCut) {
  ++host.node.boots;
  restart();
  expect_afresh();
}

TEST_F(SavedPoints, ACloneOfTheWholeDiskTakesNoPointFromItsOriginal) {
  other.node.files = host.node.files;
  start(other);
  for (int step = 0; step < 150; ++step) {
    run_for(100ms);
    ASSERT_EQ(status(host)["introduction_points"], first["introduction_points"]);
  }
  EXPECT_TRUE(service(other).standing_by());
  EXPECT_TRUE(service(host).serving());
  EXPECT_FALSE(has_file());
}

TEST_F(SavedPoints, ItStandsByForAHostThatStartedInItsAbsence) {
  kill(host);
  give_key(other);
  start(other);
  run_for(20s);
  start(host);
  for (int step = 0; step < 1500; ++step) {
    run_for(10ms);
    ASSERT_FALSE(service(host).serving());
  }
  EXPECT_TRUE(service(host).standing_by());
  EXPECT_TRUE(is_served());
}

TEST_F(SavedPoints, WithEarlyDataItStartsAfreshAndSavesNothing) {
  config.early_data = true;
  restart();
  expect_afresh();
  EXPECT_FALSE(has_file());
}

TEST_F(SavedPoints, SoDoesOneThatIsMadePrivate) {
  config.clients.emplace();
  restart();
  expect_afresh();
  EXPECT_FALSE(has_file());
  EXPECT_FALSE(is_served());
}

TEST_F(SavedPoints, AReloadThatForbidsThemErasesThemEvenAsTheyAreTakenUp) {
  kill(host);
  start(host);
  config.early_data = true;
  run_for(10ms);
  host.process->defer([this] { inside<Host>(host).configure({config}); });
  run_for(10s);
  expect_afresh();
  EXPECT_FALSE(has_file());
}

TEST_F(SavedPoints, AProcessThatReplacesALiveOneTakesNone) {
  config.replaces = true;
  restart();
  expect_afresh();
}

TEST_F(SavedPoints, ARemovedServiceLeavesNone) {
  ASSERT_TRUE(has_file());
  host.process->defer([this] { inside<Host>(host).remove("site"); });
  run_for(2s);
  EXPECT_FALSE(has_file());
}

// The relays repeat each hello after 1 s and 12 s.
TEST_F(SavedPoints, AHelloThatIsReplayedAfterARestartReachesNoBackend) {
  for (Member& member : cast.members) member.node.copies_hellos = true;
  ASSERT_TRUE(is_served());
  kill(host);
  start(host);
  run_for(30s);
  EXPECT_EQ(status(host)["instance"], first["instance"]);
  EXPECT_EQ(status(host)["refused"], 1);
  EXPECT_EQ(status(host)["joined"], 0);
  EXPECT_EQ(connections, 1);
}

// Their keys are the period's, so a hello there is kept out only by its age.
TEST_F(SavedPoints, ItOpensNoPointAtASeatWhileAnEarlierHelloIsGood) {
  run_for(2min);
  ASSERT_FALSE(status(host)["seat_points"].empty());
  restart();
  run_for(SeatPoints::kHelloLife - 15s);
  EXPECT_TRUE(status(host)["seat_points"].empty());
  run_for(3min);
  EXPECT_FALSE(status(host)["seat_points"].empty());
}

struct SavedPointsInShortPeriods : SavedPoints {
  SavedPointsInShortPeriods() : SavedPoints(2min) {}
};

TEST_F(SavedPointsInShortPeriods, ARestartAtAnyTimeOfThePeriodPublishesTheNextInTime) {
  for (int round = 0; round < 16; ++round) {
    restart();
    expect_resumed();
    EXPECT_GT(fetched(), 0U);
  }
}

TEST_F(SavedPointsInShortPeriods, NoPointIsTakenUpInAPeriodThatWasNotSaved) {
  kill(host);
  run_for(4min);
  start(host);
  run_for(10s);
  EXPECT_TRUE(status(host)["reachable"]);
  EXPECT_NE(status(host)["instance"], first["instance"]);
}

struct SavedPointsBeforeTheVotedStart : EarlierFounders, SavedPoints {};

TEST_F(SavedPointsBeforeTheVotedStart, AreNotSaved) {
  EXPECT_FALSE(has_file());
  restart();
  expect_afresh();
}

}  // namespace
}  // namespace lh::sim
