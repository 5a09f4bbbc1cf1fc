#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "scene.h"
#include "wire/codec.h"

namespace lh {
namespace {

using Kind = World::Kind;
using testing::HasSubstr;

std::optional<Acknowledgement> publish_now(Scene& scene) {
  std::optional<std::optional<Acknowledgement>> result;
  scene.publisher()->publish_now([&](const auto& acknowledgement) { result = acknowledgement; });
  while (!result) scene.run(10ms);
  return *result;
}

TEST(Publisher, TakesOneRequestToEachSeat) {
  Scene scene;
  const auto status = scene.published();
  EXPECT_EQ(count_of(status.revision), 1U);
  EXPECT_EQ(status.acknowledged_by.size(), 7U);
  EXPECT_TRUE(status.findable);
  EXPECT_EQ(status.trouble, "");
  EXPECT_EQ(scene.sent[Kind::kPut], 7U);
  EXPECT_EQ(scene.sent.size(), 1U);

  const auto acknowledgement = publish_now(scene).value();
  EXPECT_EQ(count_of(acknowledgement.revision), 2U);
  const auto& seen = scene.fetch();
  scene.outcome(seen);
  EXPECT_EQ(seen.result->found.digest, acknowledgement.digest);
}

TEST(Publisher, CountsOnFromWhatALookupFoundUnlessThatIsAThiefs) {
  for (const auto& [found, count] :
       {std::pair<Revision, unsigned>{5 * kRevisionsInCount, 6}, {~Revision{}, 1}}) {
    Scene scene;
    scene.publish();
    scene.publisher()->note_found(scene.publisher()->status().period.value(), found);
    scene.run(3s);
    EXPECT_EQ(count_of(scene.publisher()->status().revision), count);
  }
}

TEST(Publisher, GoesOnUntilEverySeatHasIt) {
  Scene scene;
  scene.disk(scene.seats()[0]).failing = true;
  scene.publish();
  scene.run(5s);
  EXPECT_EQ(scene.publisher()->status().acknowledged_by.size(), 6U);
  scene.disk(scene.seats()[0]).failing = false;
  scene.run(10s);
  EXPECT_EQ(scene.publisher()->status().acknowledged_by.size(), 7U);
}

TEST(Publisher, SaysWhyItIsNotAcknowledged) {
  Scene scene;
  scene.published();
  for (std::size_t i = 0; i < 4; ++i) scene.disk(scene.seats()[i]).failing = true;
  EXPECT_FALSE(publish_now(scene));
  const auto status = scene.publisher()->status();
  EXPECT_EQ(count_of(status.revision), 1U);
  EXPECT_FALSE(status.findable);
  EXPECT_THAT(status.trouble, HasSubstr("cannot write to its disk"));
}

TEST(Publisher, OutbidsItsFormerSelfAndSaysSo) {
  Scene scene;
  for (int i = 0; i < 3; ++i) scene.published();
  scene.kill_service();
  const Revision former = scene.acknowledged(scene.period());
  EXPECT_EQ(count_of(scene.published().revision), 4U);
  EXPECT_EQ(scene.rivals, std::vector{former});
}

TEST(Publisher, PassesNoRivalsRevisionUnseen) {
  Scene scene;
  const Revision rival = scene.published().revision;
  scene.fate = [&](const World::Message& message) {
    return World::Fate{.request_lost = message.from == scene.other_host};
  };
  for (int lost = 0; lost < 3; ++lost) {
    scene.publish(scene.other_host);
    scene.run(1s);
  }
  scene.fate = [](const World::Message&) { return World::Fate{}; };
  scene.publish(scene.other_host);
  scene.run(3s);
  EXPECT_EQ(scene.rivals, std::vector{rival});
  EXPECT_EQ(count_of(scene.publisher(scene.other_host)->status().revision), 2U);
}

TEST(Publisher, DoesNotPauseForItsOwnTwins) {
  Scene scene;
  scene.published();
  for (std::size_t i = 0; i < 3; ++i) scene.crash(scene.seats()[i]);
  for (int round = 0; round < 10; ++round) {
    scene.publish();
    scene.run(5ms);
    scene.publish();
    scene.run(200ms);
    EXPECT_EQ(count_of(scene.publisher()->revision(scene.period())), 3U + 2 * round);
  }
}

TEST(Publisher, ARoundOfAuditsAsksEverySeatOnce) {
  Scene scene;
  scene.published();
  std::vector<World::Node> asked;
  scene.fate = [&](const World::Message& message) {
    if (message.kind == Kind::kAudit) asked.push_back(message.to);
    return World::Fate{};
  };
  for (int seat = 0; seat < 7; ++seat) scene.publisher()->audit_one();
  scene.run(1s);
  EXPECT_TRUE(std::ranges::is_permutation(asked, scene.seats()));
}

TEST(Publisher, AnAuditThatMeetsAnotherHostsRevisionIsNoLostQuorum) {
  Scene scene;
  scene.published();
  scene.publish(scene.other_host);
  scene.run(3s);
  scene.rivals_suffice = true;
  scene.publisher()->audit_one();
  for (int step = 0; step < 3000; ++step) {
    scene.run(1ms);
    const auto status = scene.publisher()->status();
    ASSERT_TRUE(status.trouble.empty() || status.under_way) << status.trouble;
  }
  EXPECT_EQ(scene.publisher()->status().revision,
            scene.publisher(scene.other_host)->status().revision);
}

TEST(Publisher, AsksNoSpareWhetherThereIsARivalWhileTheSeatsWork) {
  Scene scene;
  const auto seats = scene.seats();
  const auto is_seat = [&](World::Node node) { return std::ranges::count(seats, node) > 0; };
  bool cut = true;
  std::array<int, 2> audits{};
  scene.fate = [&](const World::Message& message) {
    if (message.kind == Kind::kAudit) ++audits.at(is_seat(message.to) ? 1 : 0);
    return World::Fate{.request_lost = cut && message.from == scene.service && is_seat(message.to)};
  };
  scene.publish();
  scene.run_signed(30s);
  cut = false;
  scene.run_signed(2min);
  ASSERT_GT(scene.stored(), seats.size());
  audits = {};
  for (int i = 0; i < 20; ++i) {
    scene.publisher()->audit_one();
    scene.run(1s);
  }
  EXPECT_EQ(audits[0], 0);
  EXPECT_GE(audits[1], 20);
}

TEST(Publisher, SendsANewSeatTheDescriptor) {
  Scene scene;
  scene.published();
  scene.remove(scene.seats()[0]);
  scene.teach_all();
  scene.run(3s);
  // Twice, since it is still catching up at first.
  EXPECT_EQ(scene.sent[Kind::kPut], 7U + 2);
  EXPECT_EQ(scene.publisher()->status().acknowledged_by.size(), 7U);
  EXPECT_EQ(scene.stored(), 8U);
  EXPECT_EQ(scene.publisher()->status().trouble, "");
}

TEST(Publisher, DoesNotShowWhenAnEntryReachedItsHost) {
  std::array<int, 3> by_third{};
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    Scene scene({.seed = seed, .settling = 5min, .only_service_arcs = true});
    scene.published();
    scene.remove(scene.seats()[0]);
    scene.teach_all();
    const Time start = scene.scheduler.now();
    while (scene.sent[Kind::kPut] == 7) scene.run(100ms);
    ++by_third.at((scene.scheduler.now() - start) / 20100ms);
  }
  EXPECT_THAT(by_third, testing::Each(testing::Gt(10)));
}

TEST(Publisher, LeavesHintsWithSparesWhenEverySeatDies) {
  for (const bool marked : {true, false}) {
    Scene scene({.period = 240s, .into_period = 1s});
    scene.published();
    for (const auto seat : scene.seats()) marked ? scene.kill(seat) : scene.crash(seat);
    scene.run_signed(marked ? 1s : 35s);
    const auto& seen = scene.visit();
    EXPECT_EQ(scene.outcome(seen), LookupResult::Outcome::kNoQuorum);
    EXPECT_EQ(seen.hints.size(), 1U);
    EXPECT_TRUE(scene.publisher()->status().findable);
    EXPECT_THAT(scene.publisher()->status().trouble, HasSubstr("0 of the 5"));
  }
}

// The host reaches three seats, and visitors the other four.
bool passes_for_findable_in_a_split(Scene& scene) {
  const auto seats = scene.seats();
  scene.fate = [beyond =
                    std::vector(seats.begin(), seats.begin() + 4)](const Scene::Message& message) {
    const bool crosses =
        (message.kind == Kind::kPut) == (std::ranges::count(beyond, message.to) > 0);
    return Scene::Fate{.request_lost = message.kind != Kind::kBeat && crosses};
  };
  scene.publish();
  scene.run(11s);
  EXPECT_EQ(scene.outcome(scene.visit()), LookupResult::Outcome::kNotFound);
  return scene.publisher()->status().findable;
}

TEST(Publisher, InASplitANewServiceIsNotFindableUntilItHeals) {
  Scene scene;
  scene.run_signed(5s);
  const auto whole = scene.fate;
  EXPECT_FALSE(passes_for_findable_in_a_split(scene));
  scene.fate = whole;
  scene.run_signed(20s);
  EXPECT_TRUE(scene.publisher()->status().findable);
}

// A known issue: the promise is expected to fail.
TEST(Publisher, InASplitWithNoAuthorityANewServiceCanPassForFindable) {
  Scene scene;
  scene.run(5min);
  const bool findable = passes_for_findable_in_a_split(scene);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(findable), "findable");
}

TEST(Publisher, NoticesThatEveryDiskWasLost) {
  Scene scene({.period = 240s, .into_period = 1s});
  scene.published();
  for (const auto seat : scene.seats()) scene.crash(seat);
  for (const auto seat : scene.seats()) {
    scene.disk(seat) = {};
    scene.restart(seat, 0);
  }
  scene.run_signed(35s);
  const auto& seen = scene.visit();
  scene.outcome(seen);
  EXPECT_EQ(seen.hints.size(), 1U);
}

TEST(Publisher, PicksItsOwnMomentBeforeRollover) {
  std::array<int, 3> by_third{};
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    Scene scene({.seed = seed, .period = 60s, .into_period = 27s});
    scene.published();
    const Period coming = next(scene.period());
    scene.announce(coming);
    scene.teach_all();
    const Time start = scene.scheduler.now();
    while (scene.sent[Kind::kPut] == 7) scene.run(10ms);
    ASSERT_LT(scene.scheduler.wall(), scene.calendar().publishing_deadline(coming) + 20ms);
    ++by_third.at((scene.scheduler.now() - start) / 5s);
    scene.run_signed(scene.calendar().start(coming) - scene.scheduler.wall());
    EXPECT_EQ(scene.publisher()->status().period, coming);
    EXPECT_EQ(scene.publisher()->status().trouble, "");
    // While they overlap, a change goes to both.
    scene.published();
    EXPECT_EQ(scene.sent[Kind::kPut], 28U);
  }
  EXPECT_THAT(by_third, testing::Each(testing::Gt(10)));
}

TEST(Publisher, InALongPeriodUsesMostOfTheAllowanceToo) {
  std::array<int, 3> by_third{};
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    Scene scene({.seed = seed, .period = 600s, .into_period = 298s, .only_service_arcs = true});
    scene.published();
    const Period coming = next(scene.period());
    scene.announce(coming);
    scene.teach_all();
    const Time start = scene.scheduler.now();
    while (scene.publisher()->revision(coming) == 0) scene.run(1s);
    ASSERT_LT(scene.scheduler.wall(), scene.calendar().start(coming) - 36s);
    ++by_third.at((scene.scheduler.now() - start) / 89s);
  }
  EXPECT_THAT(by_third, testing::Each(testing::Gt(10)));
}

TEST(Publisher, StartingWithinAnAllowanceOfTheRolloverPublishesBothAtOnce) {
  Scene scene({.into_period = 4h - 29min});
  scene.published();
  EXPECT_EQ(scene.publisher()->acknowledgements().size(), 2U);
}

TEST(Publisher, ARevisionAskedForAcrossARolloverIsNotAnotherHostsOldOne) {
  Scene scene({.period = 60s, .into_period = 27s});
  scene.rivals_suffice = true;
  scene.published();
  const Period coming = next(scene.period());
  scene.announce(coming);
  scene.run_signed(20s);
  for (int count = 0; count < 4; ++count) {
    scene.publish(scene.other_host);
    scene.run(1s);
  }
  scene.run_signed(scene.calendar().start(coming) - scene.scheduler.wall() - 1ms);
  const Revision earlier = scene.acknowledged(coming);
  ASSERT_NE(scene.publisher()->status().period, coming);
  const auto acknowledgement = publish_now(scene).value();
  EXPECT_EQ(acknowledgement.period, coming);
  EXPECT_GT(acknowledgement.revision, earlier);
}

TEST(Publisher, DoesNotAuditEachTimeTheNetworkSeemsToComeBack) {
  Scene scene;
  scene.published();
  scene.sent.clear();
  for (int i = 0; i < 20; ++i) {
    scene.publisher()->retry();
    scene.run(1s);
  }
  EXPECT_EQ(scene.sent[Kind::kAudit], 1U);
}

TEST(Publisher, AuditsNoPeriodBeforeItBegins) {
  Scene scene({.period = 1h, .into_period = 29min, .only_service_arcs = true});
  scene.published();
  const Period coming = next(scene.period());
  scene.announce(coming);
  while (scene.publisher()->revision(coming) == 0) scene.run_signed(10s);
  const auto audits_when_hurried = [&] {
    scene.run_signed(5s);
    scene.sent.clear();
    scene.publisher()->retry();
    scene.run(1s);
    return scene.sent[Kind::kAudit];
  };
  EXPECT_EQ(audits_when_hurried(), 1U);
  scene.run_signed(scene.calendar().start(coming) - scene.scheduler.wall() + 5min);
  EXPECT_EQ(audits_when_hurried(), 2U);
}

std::size_t audits_in(Scene& scene, Duration span) {
  scene.sent.clear();
  scene.run_signed(span);
  return scene.sent[Kind::kAudit];
}

TEST(Publisher, AuditsAShortPeriodAFewTimesOnceFixes2HasStarted) {
  for (const bool fixes2 : {false, true}) {
    Scene scene(
        {.period = 20min, .into_period = 3min, .fixes2 = fixes2, .only_service_arcs = true});
    scene.published();
    const std::size_t audits = audits_in(scene, 11min);
    EXPECT_GE(audits, fixes2 ? 1U : 4U);
    EXPECT_LE(audits, fixes2 ? 2U : 9U);
  }
}

// It publishes for that period alone.
Publisher::Options options_for(Scene& scene, Period period) {
  return {.service = scene.identity.public_key(),
          .delegation = [&scene](Period at) { return scene.delegation(at); },
          .courier = [&scene] { return scene.courier(scene.service); },
          .period = period};
}

TEST(Publisher, AuditsAPeriodThatHasEndedOnlyAfterAnOutage) {
  Scene scene({.into_period = 3h, .fixes2 = true, .only_service_arcs = true});
  const WallTime end = scene.calendar().end(scene.period());
  Publisher publisher(scene.pool(), options_for(scene, scene.period()));
  publisher.set_contents({});
  EXPECT_GE(audits_in(scene, end - scene.scheduler.wall()), 1U);
  EXPECT_EQ(audits_in(scene, scene.calendar().allowance() - 10s), 0U);
  publisher.retry();
  EXPECT_EQ(audits_in(scene, 5s), 1U);
}

// A hub that says that it has reached nobody.
class FalseHub final : public Courier {
 public:
  explicit FalseHub(Scheduler& scheduler) : answer_(scheduler) {}
  void ask(const NodeId& /*directory*/, Bytes /*request*/, Answered done) override {
    answer_.start(10s, [done = std::move(done)] { done(std::nullopt); });
  }

 private:
  Timer answer_;
};

TEST(Publisher, NoHubCanKeepADescriptorFromItsSeatsUntilThePeriodBegins) {
  for (const Duration left : {5s, 19s, 21s, 60s}) {
    Scene scene({.into_period = 4h - left, .only_service_arcs = true});
    const Period coming = next(scene.period());
    scene.announce(coming);
    scene.teach_all();
    int hubs = 0;
    Publisher::Options options = options_for(scene, coming);
    options.through_hub = [&](const Seating& seating) {
      ++hubs;
      CouriersBySeat couriers;
      for (const SeatState& seat : seating.seats)
        couriers.emplace(seat.id, std::make_unique<FalseHub>(scene.scheduler));
      return couriers;
    };
    Publisher publisher(scene.pool(), options);
    publisher.set_contents({});
    scene.run_signed(left - 1s);
    EXPECT_EQ(hubs, left > 20s ? 1 : 0);
    EXPECT_EQ(publisher.acknowledgements().size(), 1U) << left / 1s;
  }
}

TEST(Publisher, ACopyBeyondTheQuorumWaitsAtTheGateOnlyWhileThereIsOne) {
  Scene scene({.only_service_arcs = true});
  scene.published();
  const UpkeepGate::Ticket long_job(scene.gate, UpkeepGate::Job::kCheck, 1'000'000, [] {});
  const auto seats = scene.seats();
  scene.remove(seats[0]);
  scene.run_signed(10s);
  EXPECT_EQ(scene.sent[Kind::kPut], 7U);
  scene.kill(seats[1]);
  scene.kill(seats[2]);
  scene.run_signed(10s);
  EXPECT_EQ(scene.publisher()->status().trouble, "");
}

TEST(Publisher, ARivalIsFoundAfterAnAbsenceThoughTheGateIsShut) {
  Scene scene({.only_service_arcs = true});
  scene.published();
  scene.publish(scene.other_host);
  scene.run(2s);
  const UpkeepGate::Ticket long_job(scene.gate, UpkeepGate::Job::kCheck, 1'000'000, [] {});
  for (int seat = 0; seat < 7; ++seat) scene.publisher()->audit_one(Publication::Haste::kLeisurely);
  scene.run(2s);
  ASSERT_EQ(count_of(scene.publisher()->status().revision), 1U);
  scene.publisher()->audit_one();
  scene.run(2s);
  EXPECT_EQ(count_of(scene.publisher()->status().revision), 3U);
}

// Services on one host, which lets two descriptors out at once.
struct Host {
  Host(Scene& scene, int services)
      : pool(scene.scheduler, scene.random, scene.rings(scene.service), scene.gate, scene.solvers,
             2) {
    for (int i = 0; i < services; ++i) {
      const IdentityKey key(scene.random.draw<Secret>());
      publishers
          .emplace_back(pool, Publisher::Options{
                                  .service = key.public_key(),
                                  .delegation = [key](Period at) { return delegate(key, at, 4h); },
                                  .courier = [&scene] { return scene.courier(scene.service); },
                                  .online = [this] { return online; }})
          .set_contents({});
    }
  }
  bool online = true;
  PublisherPool pool;
  std::list<Publisher> publishers;
};

// Or a guard, which rests between its answers, could choose a moment that the new seat sees.
TEST(PublisherPool, RepairsAtTheSameMomentHoweverLateTheEntryCame) {
  const auto repaired_after = [](Duration late) {
    Scene scene({.settling = 5min, .only_service_arcs = true});
    scene.published();
    std::optional<Roster> settled(scene.roster());
    scene.pool().settled = [&] { return &*settled; };
    const Time signed_at = scene.scheduler.now();
    scene.remove(scene.seats()[0]);
    scene.run(late);
    scene.teach_all();
    scene.run(1min - late);
    EXPECT_EQ(scene.sent[Kind::kPut], 7U);
    settled.emplace(scene.roster());
    while (scene.sent[Kind::kPut] == 7 && scene.scheduler.now() < signed_at + 1h) scene.run(1s);
    return scene.scheduler.now() - signed_at;
  };
  const Duration prompt = repaired_after(0s);
  EXPECT_LE(prompt, 121s);
  EXPECT_LE(std::chrono::abs(repaired_after(48s) - prompt), 1s);
}

TEST(Publisher, SendsNoDescriptorAgainAfterItsOwnOutage) {
  Scene scene({.period = 240s, .into_period = 1s});
  Host host(scene, 1);
  scene.run(5s);
  ASSERT_EQ(host.publishers.front().status().trouble, "");
  scene.sent.clear();
  host.online = false;
  const auto usual = std::exchange(
      scene.fate, [](const auto& /*message*/) { return World::Fate{.request_lost = true}; });
  scene.run(40s);
  host.online = true;
  scene.fate = usual;
  scene.run(10s);
  EXPECT_EQ(scene.sent[Kind::kPut], 0U);
  EXPECT_GT(scene.sent[Kind::kAudit], 0U);
}

TEST(PublisherPool, LetsOnlySoManyOutAtOnce) {
  Scene scene;
  Host host(scene, 7);
  scene.run(1ms);
  EXPECT_EQ(scene.sent[Kind::kPut], 14U);
  host.publishers.pop_front();
  host.publishers.pop_back();
  scene.run(2s);
  for (const Publisher& publisher : host.publishers)
    EXPECT_EQ(count_of(publisher.status().revision), 1U);
}

TEST(PublisherPool, AServiceThatNobodyCanFindGoesBeforeOthersRevisions) {
  Scene scene;
  Host host(scene, 21);
  Publisher& newcomer = host.publishers.back();
  newcomer.stop();
  scene.run(5s);
  scene.fate = [](const World::Message&) { return World::Fate{.there = 1s}; };
  for (Publisher& publisher : host.publishers) publisher.set_contents({});
  scene.run(2s);
  EXPECT_TRUE(newcomer.status().findable);
}

TEST(PublisherPool, RetriesDoNotPileUpOnANetworkThatIsTooSlowToAnswer) {
  Scene scene;
  scene.strained = true;
  scene.fate = [](const World::Message&) { return World::Fate{.there = 1h}; };
  const Host host(scene, 40);
  scene.run_signed(2min);
  scene.sent.clear();
  scene.run_signed(1min);
  // Four at a time, each given up after 10 s.
  EXPECT_EQ(scene.sent[Kind::kPut], 24U);

  scene.strained = false;
  scene.fate = [](const World::Message&) { return World::Fate{}; };
  scene.run_signed(20s);
  for (const Publisher& publisher : host.publishers) {
    EXPECT_EQ(publisher.status().acknowledged_by.size(), 7U);
  }
}

TEST(Publisher, IsInTimeForRolloversAfterBeingOffWithTheAuthoritiesDown) {
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    Scene scene({.seed = seed, .period = 60s, .into_period = 1s});
    scene.run(300s);
    scene.reboot_host(scene.newest());
    scene.publish();
    for (int rollover = 0; rollover < 3; ++rollover) {
      scene.run(scene.calendar().end(scene.period()) - scene.scheduler.wall() - 1s);
      EXPECT_EQ(count_of(scene.publisher()->revision(next(scene.period()))), 1U) << seed;
      scene.run(2s);
    }
  }
}

}  // namespace
}  // namespace lh
