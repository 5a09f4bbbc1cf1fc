#include <gmock/gmock.h>

#include "scene.h"
#include "wire/codec.h"

namespace lh {
namespace {

wire::DirectoryReply ask(Scene& scene, World::Node relay, const Bytes& request) {
  std::optional<Bytes> reply;
  scene.directory(relay)->handle(request, [&](Bytes bytes) { reply = std::move(bytes); });
  EXPECT_FALSE(reply);
  scene.run(100ms);
  return wire::decode<wire::DirectoryReply>(reply.value()).value();
}

Bytes put(Scene& scene, const Delegation& delegation, Revision revision,
          std::optional<puzzle::Solution> work = {}) {
  return wire::encode<wire::DirectoryRequest>(wire::PutDescriptor{
      false, seal_descriptor({}, delegation, revision, {}, std::nullopt, scene.random), work});
}

// Another service on the same arc as the scene's.
Delegation neighbour(Scene& scene) {
  const Period period = scene.period();
  for (;;) {
    auto delegation = delegate(IdentityKey(scene.random.draw<Secret>()), period, 4h);
    const Arc arc = scene.roster().ring(period)->arc_of(delegation.certificate.blinded);
    if (arc == scene.arc(period).index) return delegation;
  }
}

puzzle::Solution work_for(Scene& scene, const Delegation& service, puzzle::Effort effort) {
  const Digest& seed = scene.roster().ring(scene.period())->seed();
  return puzzle::Solver(toll_challenge(seed, service.certificate.blinded), effort)
      .run(1 << 20)
      .value();
}

auto is(wire::Declined why) { return testing::VariantWith<wire::Declined>(why); }
auto is_held() { return testing::VariantWith<wire::Holding>(testing::_); }
auto is_shown() { return testing::VariantWith<wire::Shown>(testing::_); }

TEST(Directory, KeepsTheFirstOfTheHighestRevision) {
  Scene scene;
  const auto seat = scene.seats()[0];
  const Delegation& ours = scene.delegation(scene.period());
  const Bytes second = put(scene, ours, 2);
  EXPECT_THAT(ask(scene, seat, second), is_held());
  EXPECT_THAT(ask(scene, seat, put(scene, ours, 1)), is_shown());
  EXPECT_THAT(ask(scene, seat, put(scene, ours, 2)), is_shown());
  EXPECT_THAT(ask(scene, seat, second), is_held());
}

TEST(Directory, DeclinesWhatIsNotItsBusiness) {
  Scene scene({.relays = 40});
  const Period period = scene.period();
  const auto seat = scene.seats()[0];
  Bytes request = put(scene, scene.delegation(period), 1);
  std::size_t holders = 0;
  for (World::Node relay = 0; relay < 40; ++relay) {
    holders += std::holds_alternative<wire::Holding>(ask(scene, relay, request)) ? 1 : 0;
  }
  EXPECT_EQ(holders, 5U + 15U);
  request[300] ^= 1;
  EXPECT_THAT(ask(scene, seat, request), is(wire::Declined::kInvalid));
  EXPECT_THAT(ask(scene, seat, {}), is(wire::Declined::kInvalid));
  for (const Period other : {previous(period), next(next(period)), Period{~0ULL}}) {
    EXPECT_THAT(ask(scene, seat, put(scene, scene.delegation(other), 1)),
                is(wire::Declined::kNotResponsible));
  }
}

TEST(Directory, WhenFullDeclinesNewServicesButNotOldOnesOrCatchingUp) {
  Scene scene({.storage_limit = 2 * kSmallDescriptor});
  const auto seats = scene.seats();
  const Delegation first = neighbour(scene);
  EXPECT_THAT(ask(scene, seats[0], put(scene, first, 1)), is_held());
  const Delegation second = neighbour(scene);
  EXPECT_THAT(ask(scene, seats[0], put(scene, second, 1, work_for(scene, second, 9))), is_held());
  EXPECT_THAT(ask(scene, seats[0], put(scene, neighbour(scene), 1)), is(wire::Declined::kFull));
  EXPECT_THAT(ask(scene, seats[0], put(scene, first, 2)), is_held());

  EXPECT_EQ(scene.published().acknowledged_by.size(), 4U);
  scene.kill_service();
  scene.restart(seats[0], 0);
  EXPECT_TRUE(scene.directory(seats[0])->lagging());
  scene.run(1s);
  EXPECT_FALSE(scene.directory(seats[0])->lagging());
  EXPECT_EQ(scene.directory(seats[0])->shelf().count(), 3U);
}

TEST(Directory, ChargesWorkForSpaceAsItFills) {
  Scene scene({.storage_limit = 7 * kSmallDescriptor});
  const Delegation first = neighbour(scene);
  const Delegation second = neighbour(scene);
  for (const auto seat : scene.seats()) {
    for (const Delegation& service : {first, second}) {
      EXPECT_THAT(ask(scene, seat, put(scene, service, 1)), is_held());
    }
  }
  const Delegation third = neighbour(scene);
  for (const auto& work :
       {puzzle::Solution{}, work_for(scene, third, 7), work_for(scene, first, 8)}) {
    const auto reply = ask(scene, scene.seats()[0], put(scene, third, 1, work));
    EXPECT_THAT(reply, testing::VariantWith<wire::Toll>(testing::Field(&wire::Toll::effort, 8)));
  }
  EXPECT_THAT(ask(scene, scene.seats()[0], put(scene, first, 2)), is_held());
  scene.publish();
  scene.run(30s);
  EXPECT_EQ(scene.publisher->status().acknowledged_by.size(), 5U);
}

TEST(Directory, CatchesUpInPagesAndCopiesOnlyWhatIsNew) {
  Scene scene({.k = 2, .relays = 4, .only_service_arcs = true});
  const auto seats = scene.seats();
  std::vector<Delegation> services;
  const auto publish = [&](const Delegation& service, Revision revision, std::size_t from) {
    const Bytes request = put(scene, service, revision);
    for (std::size_t i = from; i < 3; ++i)
      scene.directory(seats[i])->handle(request, [](const auto&) {});
    scene.run(10ms);
  };
  while (services.size() < 600) publish(services.emplace_back(neighbour(scene)), 1, 1);
  scene.restart(seats[0], 0);
  scene.run(5s);
  EXPECT_TRUE(scene.sure(seats[0], scene.period()));
  EXPECT_EQ(scene.directory(seats[0])->shelf().count(), 600U);

  for (std::size_t i = 0; i < 600; i += 30) publish(services[i], 2, 1);
  std::size_t requests = 0;
  scene.fate = [&](const World::Message&) { return ++requests, World::Fate{}; };
  scene.restart(seats[0], 0);
  scene.run(5s);
  EXPECT_EQ(requests, 2U * (3 + 1));
  const auto descriptors = [&](World::Node seat) {
    auto records = scene.disk(seat).records;
    records.erase(records.begin());
    return records;
  };
  EXPECT_TRUE(descriptors(seats[0]) == descriptors(seats[1]));
}

TEST(Directory, AfterAWideOutageWaitsForAllButOneLongAbsentSeat) {
  Scene scene;
  scene.published();
  scene.kill_service();
  const auto seats = scene.seats();
  for (const auto seat : seats) scene.crash(seat);
  scene.kill(seats[0]);
  for (std::size_t i = 1; i < 5; ++i) scene.restart(seats[i], scene.newest());
  scene.run_signed(290s);
  EXPECT_EQ(scene.outcome(scene.fetch()), Scene::Outcome::kNoQuorum);
  scene.run_signed(20s);
  EXPECT_EQ(scene.outcome(scene.fetch()), Scene::Outcome::kFound);
}

TEST(Directory, AnswersCatchingUpOnlyForTheArcsOtherSeats) {
  Scene scene;
  const auto seats = scene.seats();
  const auto answered = [&](const NodeId& asker, const Bytes& request) {
    bool got = false;
    scene.directory(seats[0])->handle_peer(asker, request,
                                           [&](const auto& reply) { got = reply.has_value(); });
    scene.run(100ms);
    return got;
  };
  const wire::ArcName arc = scene.arc(scene.period());
  EXPECT_TRUE(answered(scene.id(seats[1]), wire::encode(wire::CatchUpRequest{arc})));
  EXPECT_FALSE(answered(NodeId{}, wire::encode(wire::CatchUpRequest{arc})));
  EXPECT_FALSE(answered(scene.id(seats[1]), wire::encode(wire::CatchUpRequest{{arc.ring, 9999}})));
  EXPECT_FALSE(answered(scene.id(seats[1]), Bytes(7)));
  // A generation that the roster does not bear out must not put the seat out of action.
  EXPECT_FALSE(answered(scene.id(seats[1]), wire::encode(wire::CatchUpRequest{arc, 9})));
  EXPECT_EQ(scene.published().acknowledged_by.size(), 5U);
}

}  // namespace
}  // namespace lh
