// Descriptors of two generations of signing keys, at the seats and in lookups.
#include "scene.h"
#include "wire/codec.h"

namespace lh {
namespace {

struct LaterKeys : testing::Test {
  LaterKeys() {
    for (const World::Node seat : seats) put(seat, stolen);
  }

  Bytes seal(std::uint32_t generation, Revision revision, bool ahead = false) {
    const Period period = ahead ? next(scene.period()) : scene.period();
    return seal_descriptor(scene.identity.public_key(),
                           delegate(scene.identity, period, 4h, {generation}), revision,
                           {{{.points = {ListedPoint()}}}}, {}, scene.random);
  }
  bool put(World::Node seat, const Bytes& descriptor, bool derived = false) {
    Bytes reply;
    scene.directory(seat)->handle(
        wire::encode<wire::DirectoryRequest>(wire::PutDescriptor{derived, descriptor}),
        [&](const Bytes& bytes) { reply = bytes; });
    while (reply.empty()) scene.run(10ms);
    return std::holds_alternative<wire::Holding>(wire::decode<wire::DirectoryReply>(reply).value());
  }
  // The first seat misses it.
  void supersede() {
    for (const World::Node seat : std::span(seats).subspan(1)) EXPECT_TRUE(put(seat, owners));
  }
  const World::Seen& hint_from_first_seat(Lookup::Purpose purpose = Lookup::Purpose::kHint) {
    const wire::GetDescriptor get{{scene.period()}, scene.blinded(scene.period())};
    scene.fate = [this](const World::Message& message) {
      return World::Fate{.back = message.to == seats[0] ? 10ms : 200ms};
    };
    const auto& seen = scene.look_up({.service = scene.identity.public_key(),
                                      .purpose = purpose,
                                      .first = {{get, scene.id(seats[0])}}});
    scene.outcome(seen);
    return seen;
  }

  Scene scene;
  const std::vector<World::Node> seats = scene.seats();
  const Bytes stolen = seal(0, std::numeric_limits<Revision>::max());
  const Bytes owners = seal(1, kRevisionsInCount);
};

TEST_F(LaterKeys, OutrankTheHighestRevisionForGood) {
  supersede();
  EXPECT_FALSE(put(seats[1], stolen));
  EXPECT_TRUE(put(seats[1], seal(1, 2 * kRevisionsInCount)));
}

TEST_F(LaterKeys, AreFetchedWhateverWasFetchedBefore) {
  const auto& before = scene.fetch();
  ASSERT_EQ(scene.outcome(before), Scene::Outcome::kFound);
  supersede();
  const auto& after = scene.look_up({.service = scene.identity.public_key(),
                                     .purpose = Lookup::Purpose::kFetch,
                                     .floor = before.result->found});
  ASSERT_EQ(scene.outcome(after), Scene::Outcome::kFound);
  EXPECT_EQ(after.result->found.digest, descriptor_digest(owners));
  EXPECT_TRUE(after.result->found.newer_than(before.result->found));
}

TEST_F(LaterKeys, ASeatThatWasDownMisleadsNobodyAndThenCopiesThem) {
  scene.crash(seats[0]);
  supersede();
  scene.restart(seats[0], 0);
  const auto& early = hint_from_first_seat();
  ASSERT_FALSE(scene.sure(seats[0], scene.period()));
  ASSERT_EQ(early.hints.size(), 1U);
  EXPECT_EQ(early.hints[0].digest, descriptor_digest(owners));

  scene.run(10s);
  const auto& late = hint_from_first_seat(Lookup::Purpose::kPoll);
  EXPECT_EQ(late.took, 20ms);
  EXPECT_EQ(late.hints.at(0).digest, descriptor_digest(owners));
}

TEST_F(LaterKeys, ASeatThatCannotStoreThemMisleadsNobody) {
  scene.disk(seats[0]).failing = true;
  EXPECT_FALSE(put(seats[0], owners));
  supersede();
  EXPECT_EQ(hint_from_first_seat().hints.at(0).digest, descriptor_digest(owners));
}

TEST_F(LaterKeys, ASureSeatThatLacksThemCannotMisleadAFirstVisit) {
  supersede();
  const auto& seen = hint_from_first_seat();
  ASSERT_EQ(seen.hints.at(0).digest, descriptor_digest(stolen));
  ASSERT_EQ(seen.seconded.size(), 1U);
  EXPECT_EQ(seen.seconded[0].digest, descriptor_digest(owners));
}

TEST(FirstLookup, WaitsForASecondSeat) {
  Scene scene;
  const Bytes put = wire::encode<wire::DirectoryRequest>(wire::PutDescriptor{
      false, seal_descriptor(scene.identity.public_key(), scene.delegation(scene.period()), 1,
                             {{{.points = {ListedPoint()}}}}, {}, scene.random)});
  for (const World::Node seat : scene.seats())
    scene.directory(seat)->handle(put, [](const Bytes&) {});
  scene.run(1s);
  int asked = 0;
  scene.fate = [&](const World::Message& message) {
    return World::Fate{.back = message.kind == World::Kind::kGet ? ++asked * 100ms : 10ms};
  };
  const auto& seen = scene.look_up({scene.identity.public_key(), Lookup::Purpose::kHint});
  scene.outcome(seen);
  EXPECT_EQ(seen.took, 210ms);
  EXPECT_EQ(seen.seconded.size(), 1U);
}

TEST_F(LaterKeys, TheSilenceOfTheOtherSeatsSecondsNothing) {
  supersede();
  scene.fate = [this](const World::Message& message) {
    return World::Fate{.held = message.to != seats[0]};
  };
  for (const auto purpose : {Lookup::Purpose::kHint, Lookup::Purpose::kVisit}) {
    const auto& seen = scene.look_up({scene.identity.public_key(), purpose});
    EXPECT_EQ(scene.outcome(seen), Scene::Outcome::kNoQuorum);
    EXPECT_EQ(seen.hints.size(), 1U);
    EXPECT_TRUE(seen.seconded.empty());
  }
}

// Anyone with signing keys can put a descriptor on the spares.
TEST_F(LaterKeys, SparesDoNotSecondWhileSeatsAreOnlySlow) {
  supersede();
  for (World::Node relay = 0; relay < scene.options.relays; ++relay) put(relay, stolen);
  scene.fate = [this](const World::Message& message) {
    return World::Fate{.back = std::ranges::count(seats, message.to) > 0 ? 5s : 10ms};
  };
  const auto& seen = scene.visit();
  scene.outcome(seen);
  ASSERT_EQ(seen.hints.at(0).digest, descriptor_digest(stolen));
  EXPECT_EQ(seen.seconded.at(0).digest, descriptor_digest(owners));
}

TEST_F(LaterKeys, SeatsThatCannotBeSureStillSecondAVisit) {
  supersede();
  for (const World::Node seat : seats) scene.crash(seat);
  for (const World::Node seat : std::span(seats).first(2)) scene.restart(seat, 0);
  const auto& seen = scene.visit();
  EXPECT_EQ(scene.outcome(seen), Scene::Outcome::kNoQuorum);
  EXPECT_EQ(seen.seconded.at(0).digest, descriptor_digest(owners));
}

TEST_F(LaterKeys, AFastClockDoesNotLeadToWhatWasPublishedAhead) {
  supersede();
  put(seats[0], owners);
  const Period present = scene.period();
  scene.run(90min);
  scene.announce(next(present));
  scene.run_signed(10s);
  for (const World::Node seat : scene.seats(next(present)))
    ASSERT_TRUE(put(seat, seal(0, 1, true)));
  scene.scheduler.wall_at_start += 2h;
  scene.restart_client(scene.newest());
  ASSERT_EQ(scene.rings(scene.client).view().periods(), (std::vector{present, next(present)}));

  // Nor does one seat's word that the period is over.
  scene.tamper = [this](World::Node relay, wire::DirectoryReply& reply) {
    if (relay == seats[0]) std::get<wire::Shown>(reply).standing.period_over = true;
  };
  const LookupRequest::First first{{{present}, scene.blinded(present)}, scene.id(seats[0])};
  for (const auto purpose : {Lookup::Purpose::kHint, Lookup::Purpose::kVisit}) {
    const auto& seen =
        scene.look_up({.service = scene.identity.public_key(), .purpose = purpose, .first = first});
    scene.outcome(seen);
    ASSERT_EQ(seen.hints.size(), 1U);
    EXPECT_EQ(seen.hints[0].digest, descriptor_digest(owners));
  }
}

TEST_F(LaterKeys, AnOldRosterDoesNotLeadToWhatWasPutOnTheDerivedRing) {
  const Period coming = next(scene.period());
  const std::size_t old_roster = scene.newest();
  const Bytes planted = seal(0, 1, true);
  const Bytes published = seal(1, 1, true);
  scene.run(90min);
  scene.announce(coming);
  scene.run_signed(10s);
  for (World::Node relay = 0; relay < scene.options.relays; ++relay) put(relay, planted, true);
  for (const World::Node seat : scene.seats(coming)) put(seat, published);
  scene.run(3h);
  scene.run_signed(10s);
  scene.restart_client(old_roster);

  const auto& seen = scene.look_up({scene.identity.public_key(), Lookup::Purpose::kHint});
  scene.outcome(seen);
  EXPECT_EQ(seen.hints.at(0).digest, descriptor_digest(published));
}

}  // namespace
}  // namespace lh
