#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "scene.h"
#include "wire/codec.h"

namespace lh {
namespace {

// For tests that fill a store by really paying.
constexpr TollStage kCheapTolls = TollStage::kBeforeSteady;

wire::DirectoryReply ask(Scene& scene, World::Node relay, const Bytes& request) {
  std::optional<Bytes> reply;
  scene.directory(relay)->handle(request, [&](Bytes bytes) { reply = std::move(bytes); });
  EXPECT_FALSE(reply);
  scene.run(100ms);
  return wire::decode<wire::DirectoryReply>(reply.value()).value();
}

Bytes put(Scene& scene, const Delegation& delegation, std::uint64_t count,
          std::optional<puzzle::Solution> work = {}) {
  return wire::encode<wire::DirectoryRequest>(wire::PutDescriptor{
      false,
      seal_descriptor({}, delegation, count * kRevisionsInCount, {}, std::nullopt, scene.random),
      work});
}

puzzle::Solution work_for(Scene& scene, const Delegation& service, puzzle::Effort effort) {
  const Digest& seed = scene.roster().ring(scene.period())->seed();
  return puzzle::Solver(toll_challenge(seed, service.certificate.blinded), effort)
      .run(1 << 20)
      .value();
}

auto is(wire::Declined why) { return testing::VariantWith<wire::Declined>(why); }
auto is_held() { return testing::VariantWith<wire::Holding>(testing::_); }
auto is_toll(int effort) {
  return testing::VariantWith<wire::Toll>(testing::Field(&wire::Toll::effort, effort));
}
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
  EXPECT_EQ(holders, 9U + 27U);
  request[300] ^= 1;
  EXPECT_THAT(ask(scene, seat, request), is(wire::Declined::kInvalid));
  EXPECT_THAT(ask(scene, seat, {}), is(wire::Declined::kInvalid));
  for (const Period other : {previous(period), next(next(period)), Period{~0ULL}}) {
    EXPECT_THAT(ask(scene, seat, put(scene, scene.delegation(other), 1)),
                is(wire::Declined::kNotResponsible));
  }
}

// A known issue: the promise is expected to fail.
TEST(Directory, JunkThatPaysItsTollCanKeepAServiceOut) {
  Scene scene({.storage_limit = 2 * kSmallDescriptor, .steady = kCheapTolls});
  for (int i = 0; i < 2; ++i) {
    const Delegation junk = scene.neighbour(scene.period());
    const Bytes offer = put(scene, junk, 1, work_for(scene, junk, 9));
    for (const auto seat : scene.seats()) EXPECT_THAT(ask(scene, seat, offer), is_held());
  }
  scene.publish();
  scene.run(20s);
  const std::size_t holders = scene.publisher()->status().acknowledged_by.size();
  EXPECT_THAT(scene.publisher()->status().trouble, testing::HasSubstr("is full"));
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(holders, 5U), "holders");
}

TEST(Directory, ASeatWhoseRingHasJustExpiredIsNotCatchingUp) {
  Scene scene;
  const Directory& seat = *scene.directory(scene.seats()[0]);
  scene.run_signed(scene.calendar().expiry(scene.period()) - scene.scheduler.wall() - 1s);
  ASSERT_FALSE(seat.sure_arcs().empty());
  scene.scheduler.stall(1s);  // A loop answers its sockets before it runs its timers.
  EXPECT_FALSE(seat.lagging());
  EXPECT_EQ(seat.arc_count(), seat.sure_arcs().size());
}

TEST(Directory, WhenFullDeclinesNewServicesButNotOldOnesOrCatchingUp) {
  Scene scene({.storage_limit = 2 * kSmallDescriptor, .steady = kCheapTolls});
  const auto seats = scene.seats();
  const Delegation first = scene.neighbour(scene.period());
  EXPECT_THAT(ask(scene, seats[0], put(scene, first, 1)), is_held());
  const Delegation second = scene.neighbour(scene.period());
  EXPECT_THAT(ask(scene, seats[0], put(scene, second, 1, work_for(scene, second, 9))), is_held());
  EXPECT_THAT(ask(scene, seats[0], put(scene, scene.neighbour(scene.period()), 1)),
              is(wire::Declined::kFull));
  EXPECT_THAT(ask(scene, seats[0], put(scene, first, 2)), is_held());

  scene.publish();
  scene.run(20s);
  EXPECT_EQ(scene.publisher()->status().acknowledged_by.size(), 6U);
  scene.kill_service();
  scene.restart(seats[0], 0);
  EXPECT_TRUE(scene.directory(seats[0])->lagging());
  scene.run(kStartPause + 1s);
  EXPECT_FALSE(scene.directory(seats[0])->lagging());
  EXPECT_EQ(scene.directory(seats[0])->descriptors().count(), 3U);
}

TEST(Directory, OnceSteadyHasStartedASeatTakesRightWorkAloneAndDeclinesWhenFull) {
  Scene scene({.storage_limit = 2 * kSmallDescriptor, .steady = TollStage::kSteadyStarted});
  const auto seat = scene.seats()[0];
  EXPECT_THAT(ask(scene, seat, put(scene, scene.neighbour(scene.period()), 1)), is_held());
  const Delegation second = scene.neighbour(scene.period());
  const Delegation other = scene.neighbour(scene.period());
  EXPECT_THAT(ask(scene, seat, put(scene, second, 1)), testing::Not(is_held()));
  EXPECT_THAT(ask(scene, seat, put(scene, second, 1, work_for(scene, other, 13))),
              testing::Not(is_held()));
  EXPECT_THAT(ask(scene, seat, put(scene, second, 1, work_for(scene, second, 13))), is_held());
  EXPECT_THAT(ask(scene, seat, put(scene, other, 1)), is(wire::Declined::kFull));
}

// The first seat has three times the limit. With no quorum, the second has time to copy it all.
class PeerWithJunk : public testing::Test {
 protected:
  static constexpr std::uint64_t kLimit = 100 * kLargeDescriptor;

  PeerWithJunk() {
    // The same ring, where junk pays no toll.
    Scene roomy({.only_service_arcs = true});
    for (int i = 0; i < 300; ++i) roomy.store_large(roomy.neighbour(roomy.period()));
    roomy.run(1s);
    scene_.crash(seats_[0]);
    scene_.disk(seats_[0]) = roomy.disk(seats_[0]);
    scene_.fate = [this](const World::Message& message) {
      return World::Fate{.request_lost = message.to != seats_[0]};
    };
    scene_.restart(seats_[0], 0);
    restart_second();
  }
  void restart_second() {
    scene_.restart(seats_[1], 0);
    scene_.run(20s);
  }
  std::uint64_t used() const { return scene_.directory(seats_[1])->descriptors().used(); }
  bool catches_up() {
    scene_.fate = [](const World::Message&) { return World::Fate{}; };
    scene_.run(10s);
    return scene_.sure(seats_[1], scene_.period());
  }

  Scene scene_{{.storage_limit = kLimit, .only_service_arcs = true}};
  const std::vector<World::Node> seats_ = scene_.seats();
};

TEST_F(PeerWithJunk, NeitherFillsASeatsDiskNorKeepsItFromCatchingUp) {
  EXPECT_GT(used(), kLimit);
  EXPECT_LT(used(), kLimit + kLimit / 4 + wire::kCatchUpPageSize + kLargeDescriptor);
  EXPECT_TRUE(catches_up());
}

TEST_F(PeerWithJunk, GetsASmallerShareAtEachRestart) {
  for (int i = 0; i < 4; ++i) restart_second();
  EXPECT_LT(used(), 2 * kLimit);
}

TEST_F(PeerWithJunk, NeitherKeepsAServiceOutNorMakesItPay) {
  for (int restarts = 0; restarts < 2; ++restarts, restart_second()) {
    ASSERT_GT(used(), kLimit);
    EXPECT_FALSE(scene_.directory(seats_[1])->full());
    EXPECT_THAT(ask(scene_, seats_[1], put(scene_, scene_.neighbour(scene_.period()), 1)),
                is_held());
  }
}

TEST_F(PeerWithJunk, BuysNoSpaceInALaterPeriod) {
  scene_.fate = [](const World::Message&) { return World::Fate{}; };
  scene_.announce(next(scene_.period()));
  scene_.run(scene_.calendar().expiry(scene_.period()) - scene_.scheduler.wall());
  scene_.run_signed(10s);
  ASSERT_EQ(used(), 0U);
  ASSERT_THAT(ask(scene_, seats_[1], put(scene_, scene_.neighbour(scene_.period()), 1)), is_held());
  EXPECT_EQ(scene_.directory(seats_[1])->descriptors().offered(), used());
}

TEST(Directory, SaysThatItCannotStoreIfItHasNoRoomToCatchUp) {
  Scene roomy({.only_service_arcs = true});
  for (int i = 0; i < 300; ++i) roomy.store_large(roomy.neighbour(roomy.period()));
  roomy.run(1s);
  Scene scene({.storage_limit = 100 * kLargeDescriptor, .only_service_arcs = true});
  scene.authorities_work = false;
  const std::vector<World::Node> seats = scene.seats();
  for (const World::Node seat : seats) {
    scene.crash(seat);
    if (seat != seats[0]) scene.disk(seat) = roomy.disk(seat);
  }
  for (const World::Node seat : seats) scene.restart(seat, 0);
  scene.run(1min);
  ASSERT_FALSE(scene.sure(seats[0], scene.period()));
  EXPECT_TRUE(scene.directory(seats[0])->health().cannot_store);
  EXPECT_FALSE(scene.directory(seats[1])->health().cannot_store);
}

TEST(Directory, AsksTheTollOfItsNetworksStage) {
  for (const auto& [stage, effort] :
       {std::pair(TollStage::kBeforeSteady, 9), std::pair(TollStage::kSteadyStarted, 13),
        std::pair(TollStage::kSteadyRequired, 18)}) {
    Scene scene({.storage_limit = 2 * kSmallDescriptor, .steady = stage});
    const auto offer = [&] {
      return ask(scene, scene.seats()[0], put(scene, scene.neighbour(scene.period()), 1));
    };
    EXPECT_THAT(offer(), is_held());
    EXPECT_THAT(offer(), is_toll(effort));
  }
}

TEST(Directory, ABurstPaysAsIfItCameOneByOne) {
  Scene scene({.storage_limit = 160 * kSmallDescriptor});
  Directory& seat = *scene.directory(scene.seats()[0]);
  for (int i = 0; i < 40; ++i)
    seat.handle(put(scene, scene.neighbour(scene.period()), 1), [](const auto&) {});
  scene.run(1s);
  EXPECT_EQ(seat.descriptors().count(), 11U);
}

TEST(Directory, ChargesWorkForSpaceAsItFills) {
  Scene scene({.storage_limit = 7 * kSmallDescriptor, .steady = kCheapTolls});
  const Delegation first = scene.neighbour(scene.period());
  const Delegation second = scene.neighbour(scene.period());
  for (const auto seat : scene.seats()) {
    for (const Delegation& service : {first, second}) {
      EXPECT_THAT(ask(scene, seat, put(scene, service, 1)), is_held());
    }
  }
  const Delegation third = scene.neighbour(scene.period());
  for (const auto& work :
       {puzzle::Solution{}, work_for(scene, third, 7), work_for(scene, first, 8)}) {
    const auto reply = ask(scene, scene.seats()[0], put(scene, third, 1, work));
    EXPECT_THAT(reply, is_toll(8));
  }
  EXPECT_THAT(ask(scene, scene.seats()[0], put(scene, first, 2)), is_held());
  scene.publish();
  scene.run(30s);
  EXPECT_EQ(scene.publisher()->status().acknowledged_by.size(), 7U);
}

TEST(Directory, CatchesUpInPagesAndCopiesOnlyWhatIsNew) {
  Scene scene({.k = 2, .relays = 5, .only_service_arcs = true});
  const auto seats = scene.seats();
  std::vector<Delegation> services;
  const auto publish = [&](const Delegation& service, Revision revision, std::size_t from) {
    const Bytes request = put(scene, service, revision);
    for (std::size_t i = from; i < seats.size(); ++i)
      scene.directory(seats[i])->handle(request, [](const auto&) {});
    scene.run(10ms);
  };
  while (services.size() < 600)
    publish(services.emplace_back(scene.neighbour(scene.period())), 1, 1);
  scene.restart(seats[0], 0);
  scene.run(5s);
  EXPECT_TRUE(scene.sure(seats[0], scene.period()));
  EXPECT_EQ(scene.directory(seats[0])->descriptors().count(), 600U);

  for (std::size_t i = 0; i < 600; i += 30) publish(services[i], 2, 1);
  std::size_t requests = 0;
  scene.fate = [&](const World::Message& message) {
    return requests += message.kind == World::Kind::kCatchUp ? 1 : 0, World::Fate{};
  };
  scene.restart(seats[0], 0);
  scene.run(5s);
  // Three pages from each of three peers.
  EXPECT_EQ(requests, 9U);
  const auto descriptors = [&](World::Node seat) {
    auto records = scene.disk(seat).records;
    std::erase_if(records, [](const auto& record) { return record.first.front() == 0; });
    return records;
  };
  EXPECT_TRUE(descriptors(seats[0]) == descriptors(seats[1]));
}

TEST(Directory, AnswersCatchingUpOnlyForTheArcsOtherSeatsAtItsGeneration) {
  Scene scene;
  const auto seats = scene.seats();
  scene.run(kStartPause);
  const auto answered = [&](const NodeId& asker, const wire::ArcName& arc, Generation generation) {
    bool got = false;
    scene.directory(seats[0])->handle_peer(asker,
                                           wire::encode(wire::CatchUpRequest{arc, generation}),
                                           [&](const auto& reply) { got = reply.has_value(); });
    scene.run(100ms);
    return got;
  };
  const wire::ArcName arc = scene.arc(scene.period());
  const Generation generation = scene.rings(seats[0]).seating(arc)->generation;
  EXPECT_TRUE(answered(scene.id(seats[1]), arc, generation));
  EXPECT_FALSE(answered(NodeId{}, arc, generation));
  EXPECT_FALSE(answered(scene.id(seats[1]), {arc.ring, 9999}, generation));
  // A generation that the roster does not bear out must not put the seat out of action.
  EXPECT_FALSE(answered(scene.id(seats[1]), arc, generation + 9));
  EXPECT_EQ(scene.published().acknowledged_by.size(), 7U);
}

TEST(Directory, CatchingUpStoresNothingThatIsNotSigned) {
  Scene scene;
  scene.published();
  scene.kill_service();
  const auto seats = scene.seats();
  // Every other seat serves a revision that the service never signed.
  for (const auto seat : seats) {
    scene.crash(seat);
    Bytes& record = scene.disk(seat).records.rbegin()->second;
    auto descriptor = parse_descriptor(ByteSpan(record).first(kSmallDescriptor)).value();
    ++descriptor.revision;
    std::ranges::copy(wire::encode(descriptor), record.begin());
  }
  scene.disk(seats[0]) = {};
  for (const auto seat : seats) scene.restart(seat, 0);
  scene.run(10s);
  ASSERT_TRUE(scene.sure(seats[1], scene.period()));
  EXPECT_EQ(scene.directory(seats[0])->descriptors().count(), 0U);
  EXPECT_FALSE(scene.sure(seats[0], scene.period()));
}

TEST(Directory, WithAFullDiskBecomesSureOfWhatItHas) {
  Scene scene;
  scene.published();
  const auto seat = scene.seats()[0];
  scene.disk(seat).failing = true;
  scene.restart(seat, 0);
  scene.run(kStartPause + 1s);
  EXPECT_TRUE(scene.sure(seat, scene.period()));
}

TEST(Directory, ServesWhatEarlierReleasesStoredAheadOfATwin) {
  Scene scene({.seats = 5, .unanimous = true});
  scene.published();
  scene.kill_service();
  const Period period = scene.period();
  const auto seal = [&] {
    return seal_descriptor(scene.identity.public_key(), scene.delegation(period), 2, {}, {},
                           scene.random);
  };
  // The first kept a twin in front of the one that it served, and the next two a term behind it.
  const Bytes served = seal();
  Bytes with_twin = seal();
  append(with_twin, served);
  Bytes with_term = served;
  append(with_term, Bytes(10, 1));
  for (const auto seat : scene.seats()) {
    scene.crash(seat);
    scene.disk(seat).records.rbegin()->second = seat % 2 == 0 ? with_term : with_twin;
  }
  scene.disk(scene.seats()[0]) = {};
  for (const auto seat : scene.seats()) scene.restart(seat, 0);
  ask(scene, scene.seats()[0],
      wire::encode<wire::DirectoryRequest>(wire::PutDescriptor{false, seal()}));
  scene.run(5s);
  for (const auto seat : scene.seats()) {
    const wire::GetDescriptor get{{period}, scene.blinded(period)};
    const auto shown =
        std::get<wire::Shown>(ask(scene, seat, wire::encode<wire::DirectoryRequest>(get)));
    EXPECT_TRUE(shown.standing.sure && shown.descriptor == served);
  }
}

TEST(Directory, OnlySignedTimeErasesWhatWasAcknowledgedButHintsExpireWithoutIt) {
  Scene scene({.period = 60s, .into_period = 1s});
  ASSERT_EQ(count_of(scene.published().revision), 1U);
  scene.run(2min);
  scene.kill_service();
  ASSERT_GT(scene.stored(), 7U);
  scene.run(3min);
  EXPECT_EQ(scene.stored(), 7U);
  scene.run_signed(5s);
  scene.run(1s);
  EXPECT_EQ(scene.stored(), 0U);
}

}  // namespace
}  // namespace lh
