#include <fmt/format.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "client/introducer.h"
#include "crypto/address.h"
#include "director.h"
#include "running.h"
#include "wire/codec.h"
#include "wire/directory.h"

namespace lh::sim {
namespace {

constexpr std::string_view kNetwork = R"(
duration_s = 300
warm_up_s = 30
lead_in_s = 0
[[machines]]
name = "authority"
authorities = 1
[[machines]]
name = "relays"
count = {0}
relays = {0}
[[machines]]
name = "client"
)";

// A client's origin, among relays that each have a machine.
struct SilentRelays : testing::Test {
  explicit SilentRelays(int relays = 24)
      : cast(Scenario::parse(fmt::format(kNetwork, relays), "network"), 1) {
    launch<Origin>(client, {.network = cast.network});
    run_for(30s);
  }

  // Once the network is open, or the director would give it a program.
  Member& add_client() {
    cast.fabric.run_until(cast.zero);
    return cast.add(*cast.machines[2][0], 2, Role::kClient);
  }
  void run_for(Duration span) { cast.fabric.run_until(cast.fabric.now() + span); }
  Origin& origin() const { return inside<Origin>(client); }
  Machine& machine_of(const NodeId& relay) {
    const auto id = [](const Member& member) { return member.history.id; };
    return std::ranges::find(cast.members, relay, id)->node.machine;
  }

  Cast cast;
  Director director{cast, false};
  Member& client = add_client();
};

TEST_F(SilentRelays, AnIdleClientFindsOutThatAMarkedGuardIsDead) {
  const NodeId guard = origin().pins().guards_of(Colour::kAmber).pins.front().id;
  bool given_up = false;
  client.node.on_log = [&](log::Level /*level*/, std::string_view line) {
    given_up |= line == "a guard does not answer";
  };
  machine_of(guard).cut();
  run_for(30s);
  client.node.on_log = nullptr;
  EXPECT_TRUE(given_up);
}

// Its relays have yet to dial each other, and it has built only its first stems.
TEST_F(SilentRelays, ANewClientDoesNotExpectADialOnEveryLink) {
  const Acting acting(client.node);
  // Links take 50 ms. A dial to the middle makes that 88 ms, and one to the vanguard too 106 ms.
  EXPECT_LT(origin().status()["link_round_trip_s"], 0.095);
}

TEST_F(SilentRelays, AnAttemptSoonSaysThatItsRendezvousPointIsOverdue) {
  NodeId point;
  for (const RelayInfo& relay : origin().roster()->relays()) {
    if (relay.relay_class == RelayClass::kPinnable) continue;
    point = relay.id;
    machine_of(relay.id).cut();
  }
  PuzzleQueue puzzles(origin().workers());
  std::optional<Introducer> attempt;
  bool overdue = false;
  client.process->defer([&] {
    Introducer& begun = attempt.emplace(
        origin(), puzzles,
        Introducer::Request{
            .service = IdentityKey(Secret::generate()).public_key(),
            .point = {.relay = point, .key = DhKey(Secret::generate()).public_key()}});
    begun.on_rendezvous_overdue = [&] { overdue = true; };
  });
  run_for(1s);
  EXPECT_TRUE(overdue);
  const Acting acting(client.node);
  attempt.reset();
}

// No middle answers, and the budget for hedges is kept empty, as in an overload.
struct StalledStems : SilentRelays {
  // For seven questions, each of which is asked again when it has failed.
  int stems_taken(bool insists, Duration span) {
    NodeId seat;
    for (const RelayInfo& relay : origin().roster()->relays()) {
      if (relay.relay_class == RelayClass::kVisible) machine_of(seat = relay.id).cut();
    }
    int taken = 0;
    std::unique_ptr<Courier> courier;
    const Courier::Answered again = [&](const std::optional<Bytes>& /*none*/) {
      courier->ask(seat, {}, [](const std::optional<Bytes>& /*none*/) {});
    };
    client.process->defer([&] {
      courier = origin().courier(Colour::kAmber, [&](const NodeId& /*tried*/) {
        return std::cmp_less(taken++, built.size()) ? std::move(built.at(taken - 1))
                                                    : origin().stem(Colour::kAmber, {}).circuit;
      });
      if (insists) courier->insist();
      for (int i = 0; i < 7; ++i) courier->ask(seat, {}, again);
    });
    for (Duration passed{}; passed < span; passed += 1ms) {
      client.process->defer([&] { std::ignore = origin().hedger(Colour::kAmber).allow(); });
      run_for(1ms);
    }
    const Acting acting(client.node);
    courier.reset();
    built.clear();
    return taken;
  }
  void take_ten() {
    while (built.size() < 10) built.push_back(origin().stem(Colour::kAmber, {}).circuit);
  }

  std::vector<std::unique_ptr<Circuit>> built;
};

TEST_F(StalledStems, AFetchTriesAnotherPathThoughNoHedgeIsAllowed) {
  client.process->defer([&] {
    take_ten();
    built.clear();
  });
  EXPECT_GT(stems_taken(true, 5s), 1);
}

TEST_F(StalledStems, QuestionsThatRunOutOfTimeTogetherShareTheNextStem) {
  client.process->defer([&] { take_ten(); });
  run_for(2s);
  EXPECT_LE(stems_taken(false, 11s), 7);
}

TEST_F(SilentRelays, OnlyAFetchTakesAnAnswerAfterTenSeconds) {
  for (const bool insists : {false, true}) {
    std::unique_ptr<Courier> courier;
    std::vector<bool> answered;
    client.process->defer([&] {
      courier = origin().courier(Colour::kAmber);
      if (insists) courier->insist();
      courier->ask(origin().settled().pick(origin().random(), Purpose::kMeeting)->id, {},
                   [&](const auto& answer) { answered.push_back(answer.has_value()); });
    });
    run_for(10ms);
    // The client too, or it would give up its link.
    for (Member& member : cast.members) member.process->freeze(true);
    run_for(10s);
    client.process->freeze(false);
    run_for(50ms);
    for (Member& member : cast.members) member.process->freeze(false);
    run_for(20s);
    EXPECT_EQ(answered, std::vector{insists});
    const Acting acting(client.node);
    courier.reset();
  }
}

TEST_F(SilentRelays, ACourierThatNobodyWaitsForIsSlowToHedge) {
  std::unique_ptr<Circuit> silent;
  std::unique_ptr<Courier> courier;
  int taken = 0;
  client.process->defer([&] { silent = origin().stem(Colour::kAmber, {}).circuit; });
  run_for(1s);
  const NodeId middle = silent->last_hop();
  machine_of(middle).cut();
  client.process->defer([&] {
    courier = origin().courier(Colour::kAmber, [&](const NodeId& tried) {
      return taken++ == 0 ? std::move(silent) : origin().stem(Colour::kAmber, tried).circuit;
    });
    courier->relax();
    courier->ask(middle, {}, [](const std::optional<Bytes>& /*none*/) {});
  });
  run_for(1500ms);
  EXPECT_EQ(taken, 1);
  run_for(5s);
  EXPECT_GT(taken, 1);
  const Acting acting(client.node);
  courier.reset();
}

struct OneOfACrowd : SilentRelays {
  OneOfACrowd() : SilentRelays(50) {}
};

TEST_F(OneOfACrowd, AVisitsFirstHedgeKeepsAVanguardThatHasJustAnswered) {
  std::optional<VisitCircuits> circuits;
  const auto next_vanguard = [&] {
    NodeId vanguard;
    client.process->defer([&] {
      if (!circuits) circuits.emplace(origin(), Colour::kAmber);
      vanguard = circuits->lookup_stem({})->path()[1];
    });
    run_for(1s);
    return vanguard;
  };
  const NodeId first = next_vanguard();
  EXPECT_EQ(next_vanguard(), first);
  EXPECT_NE(next_vanguard(), first);
  const Acting acting(client.node);
  circuits.reset();
}

TEST_F(OneOfACrowd, ButNotAfterADelayThatNoHopHasCalledLate) {
  std::optional<VisitCircuits> circuits;
  std::unique_ptr<Circuit> first;
  client.process->defer(
      [&] { first = circuits.emplace(origin(), Colour::kAmber).lookup_stem({}); });
  run_for(1s);
  bool took_from_stock = false;
  client.process->defer([&] {
    first->suspect();
    const std::size_t ready = origin().ready_stems(Colour::kAmber);
    circuits->lookup_stem({});
    took_from_stock = origin().ready_stems(Colour::kAmber) < ready;
  });
  run_for(1s);
  EXPECT_TRUE(took_from_stock);
  const Acting acting(client.node);
  first.reset();
  circuits.reset();
}

TEST_F(SilentRelays, ALookupsFirstHedgeHoldsItsReservesBackUntilItIsAnswered) {
  NodeId seat;
  std::unique_ptr<Circuit> silent;
  std::unique_ptr<Courier> courier;
  std::vector<Time> answered;
  client.process->defer([&] { silent = origin().stem(Colour::kAmber, {}).circuit; });
  run_for(1s);
  machine_of(silent->last_hop()).cut();
  for (const RelayInfo& relay : origin().roster()->relays()) {
    if (relay.relay_class == RelayClass::kVisible && relay.id != silent->last_hop())
      seat = relay.id;
  }
  client.process->defer([&] {
    courier = origin().courier(Colour::kAmber, [&](const NodeId& /*tried*/) {
      return silent ? std::move(silent) : origin().stem(Colour::kAmber, seat).circuit;
    });
    const Bytes get = wire::encode<wire::DirectoryRequest>(wire::GetDescriptor{});
    const auto note = [&](const std::optional<Bytes>& reply) {
      if (reply) answered.push_back(origin().loop().now());
    };
    courier->ask(seat, get, note);
    for (int i = 0; i < 4; ++i) courier->ask_in_reserve(seat, get, note);
  });
  run_for(5s);
  const Acting acting(client.node);
  courier.reset();
  ASSERT_EQ(answered.size(), 5U);
  // A round trip of the whole path.
  EXPECT_GE(answered[2] - answered[1], 190ms);
}

}  // namespace
}  // namespace lh::sim
