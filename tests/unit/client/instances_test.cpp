// A visit to a service that has several instances.
#include <gtest/gtest.h>

#include "mock_network.h"

namespace lh {
namespace {

using Fate = MockNetwork::Fate;
using Reason = wire::Refusal::Reason;

constexpr wire::Priority kShared{.shared = true};
constexpr wire::Priority kPrimary;
constexpr wire::Priority kStandby{.preferred = false};

InstanceId id_of(int instance) { return {static_cast<std::uint32_t>(instance)}; }

// The points of instance 1 are numbered 10, 11 and 12, and so on.
Fetched listing(const std::vector<wire::Priority>& priorities, Revision revision = 1) {
  DescriptorContents contents;
  for (const wire::Priority& priority : priorities) {
    const int number = static_cast<int>(contents.instances.size()) + 1;
    Instance& instance = contents.instances.emplace_back(Instance{id_of(number), 1, priority});
    for (int i = 0; i < 3; ++i) instance.points.emplace_back().token.bytes[0] = 10 * number + i;
  }
  return {.revision = revision, .reading = contents};
}

struct Hosts : MockNetwork {
  Hosts(const std::vector<wire::Priority>& priorities, std::vector<Fate> fates,
        std::uint64_t seed = 1)
      : MockNetwork(seed) {
    published = listing(priorities);
    fate = [fates = std::move(fates)](int point, int) { return fates.at(point / 10 - 1); };
  }
  std::vector<int> tried() const {
    std::vector<int> instances = points_tried;
    for (int& point : instances) point /= 10;
    return instances;
  }
};

TEST(Instances, ThoseThatShareGetEqualPartsWhateverTheirPoints) {
  int first = 0;
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    Hosts hosts({kShared, kShared, kStandby}, {Fate::kMeets, Fate::kMeets}, seed);
    std::get<DescriptorContents>(hosts.published->reading).instances[0].points.resize(1);
    hosts.run();
    ASSERT_EQ(hosts.points_tried.size(), 1U);
    ASSERT_EQ(hosts.visit->instance(), id_of(hosts.tried()[0]));
    first += hosts.tried()[0] == 1 ? 1 : 0;
  }
  EXPECT_NEAR(first, 200, 40);
}

TEST(Instances, OneThatFailsInAnyWayIsLeftAfterOneHello) {
  for (const Fate fate : {Fate::kAway, Fate::kUnheard, Fate::kHeld, Fate::kWithdrawn, Fate::kSilent,
                          Fate::kStalls, Fate::kBusy}) {
    for (const bool crowded : {false, true}) {
      Hosts hosts({kShared, kShared}, {fate, Fate::kMeets});
      hosts.aim.last = id_of(2);
      hosts.crowded = crowded;
      hosts.run();
      EXPECT_TRUE(hosts.met());
      EXPECT_EQ(hosts.tried(), (std::vector{1, 2}));
      EXPECT_LT(hosts.took, crowded ? 2300ms : 1300ms);
    }
  }
}

TEST(Instances, AnyRefusalByOneOfThoseThatShareIsNotFinal) {
  for (const Reason reason : {Reason::kBusy, Reason::kRendezvousFailed, Reason::kKeyRejected,
                              Reason::kUnknownSession, Reason::kStandingBy}) {
    Hosts hosts({kShared, kShared}, {Fate::kRefused, Fate::kMeets});
    hosts.aim.last = id_of(2);
    hosts.refusal.reason = reason;
    hosts.run();
    EXPECT_TRUE(hosts.met());
    EXPECT_EQ(hosts.tried(), (std::vector{1, 2}));
  }
}

TEST(Instances, AKeyThatAllWhoLiveRefuseIsToldAtOnce) {
  Hosts hosts({kShared, kShared, kShared}, {Fate::kRefused, Fate::kAway, Fate::kRefused});
  hosts.refusal.reason = Reason::kKeyRejected;
  hosts.run();
  EXPECT_EQ(hosts.fault(), Fault::kKeyRejected);
  EXPECT_LT(hosts.took, 2s);
}

TEST(Instances, AStandbyIsAskedAsSoonAsTheFirstIsMissed) {
  for (const Fate fate : {Fate::kAway, Fate::kHeld, Fate::kWithdrawn}) {
    Hosts hosts({kStandby, kPrimary}, {Fate::kMeets, fate});
    hosts.run();
    EXPECT_TRUE(hosts.met());
    EXPECT_EQ(hosts.tried(), (std::vector{2, 1}));
  }
}

TEST(Instances, ButNotForOneBadPathOrForBusy) {
  Hosts broken({kPrimary, kStandby}, {});
  broken.fate = [&](int, int) { return broken.tried().size() < 3 ? Fate::kBreaks : Fate::kMeets; };
  broken.run();
  EXPECT_EQ(broken.tried(), (std::vector{1, 1, 1}));

  Hosts busy({kPrimary, kStandby}, {Fate::kBusy, Fate::kMeets});
  busy.run();
  EXPECT_EQ(busy.fault(), Fault::kBusy);
}

TEST(Instances, OneThatStandsByIsAskedAgainUntilItTakesOver) {
  Hosts hosts({kPrimary, kStandby}, {Fate::kAway, Fate::kRefused});
  hosts.refusal = {.reason = Reason::kStandingBy, .retry_after = 500ms};
  hosts.after(4s, [&] {
    hosts.fate = [](int point, int) { return point < 20 ? Fate::kAway : Fate::kMeets; };
  });
  hosts.run();
  EXPECT_TRUE(hosts.met());
  EXPECT_LT(hosts.took, 5500ms);
}

TEST(Instances, IfAllAreBusyOnlyAFewAreAskedAndTheVisitorIsToldSo) {
  Hosts hosts(std::vector(16, kShared), std::vector(16, Fate::kBusy));
  hosts.run();
  EXPECT_EQ(hosts.fault(), Fault::kBusy);
  EXPECT_LT(hosts.took, 8s);
  EXPECT_LE(hosts.points_tried.size(), 6U);
}

TEST(Instances, ADeadOneDoesNotHideThatTheOtherIsBusy) {
  for (const int last : {1, 2}) {
    Hosts hosts({kShared, kShared}, {Fate::kBusy, Fate::kAway});
    hosts.aim.last = id_of(last);
    hosts.run();
    EXPECT_EQ(hosts.fault(), Fault::kBusy);
  }
}

TEST(Instances, TheLastOfSixteenThatLivesIsFound) {
  std::vector fates(15, Fate::kAway);
  fates.push_back(Fate::kMeets);
  Hosts hosts(std::vector(16, kShared), fates);
  hosts.aim.last = id_of(16);
  hosts.run();
  EXPECT_TRUE(hosts.met());
  EXPECT_EQ(hosts.points_tried.size(), 16U);
}

TEST(Instances, ALoneOneThatIsLeavingHasTimeToBeReplaced) {
  for (const bool replaced : {false, true}) {
    Hosts hosts({{.fitness = wire::Fitness::kLeaving}}, {Fate::kWithdrawn, Fate::kMeets});
    if (replaced) hosts.after(5s, [&] { hosts.published = listing({kStandby, kPrimary}, 2); });
    hosts.run();
    EXPECT_EQ(hosts.fault(), replaced ? std::nullopt : std::optional(Fault::kOffline));
    EXPECT_LT(hosts.took, 8s);
  }
}

TEST(Instances, SomeWhoReturnToASharedServiceLookForNewOnes) {
  for (const wire::Priority& priority : {kShared, kPrimary}) {
    int lookups = 0;
    for (std::uint64_t seed = 0; seed < 100; ++seed) {
      Hosts hosts({priority}, {Fate::kMeets}, seed);
      hosts.cached = hosts.published;
      hosts.run();
      lookups += hosts.lookups;
    }
    EXPECT_NEAR(lookups, priority.shared ? 25 : 0, priority.shared ? 15 : 0);
  }
}

TEST(Instances, ASessionResumesOnlyAtItsOwnThoughThatIsNoLongerListed) {
  Hosts hosts({kShared, kShared}, {Fate::kMeets, Fate::kAway});
  hosts.aim.only = id_of(2);
  hosts.cached = std::exchange(hosts.published, listing({kPrimary}, 2));
  hosts.after(6s, [&] { hosts.fate = [](int, int) { return Fate::kMeets; }; });
  hosts.run();
  EXPECT_TRUE(hosts.met());
  EXPECT_EQ(hosts.tried(), (std::vector{2, 2, 2, 2}));
}

TEST(Instances, ADescriptorThatRefusesItsKeyShowsAResumeNothingOfItsHost) {
  Hosts hosts({kPrimary}, {Fate::kWithdrawn});
  hosts.aim = {.only = id_of(1), .resumes = true};
  hosts.cached =
      std::exchange(hosts.published, Fetched{.revision = 2, .reading = Unreadable::kKeyRejected});
  hosts.run();
  // `offline` would be false, and `key_rejected` would end the session.
  EXPECT_EQ(hosts.fault(), Fault::kRendezvousFailed);
}

TEST(Instances, AResumeAwaitsTheJoinOfABusyOneThoughItsCallsAreToldBusy) {
  Hosts hosts({kPrimary}, {Fate::kBusy});
  hosts.aim = {.only = id_of(1), .resumes = true};
  hosts.cached = hosts.published;
  hosts.after(6s, [&] { hosts.fate = [](int, int) { return Fate::kStalls; }; });
  const Time began = hosts.scheduler.now();
  hosts.run(kErrorAfter);
  EXPECT_EQ(hosts.endings, 0);
  const auto told = hosts.visit->failure_of_call(began);
  ASSERT_TRUE(told);
  EXPECT_EQ(told->fault, Fault::kBusy);
}

TEST(Instances, TheLossOfASessionsOwnIsOfflineOnlyIfNoOtherIsListed) {
  for (const std::vector<wire::Priority>& listed : {std::vector{kPrimary}, {kPrimary, kStandby}}) {
    Hosts hosts(listed, {Fate::kLapsed, Fate::kMeets});
    hosts.aim.only = id_of(1);
    hosts.cached = listing({kPrimary});
    hosts.run();
    EXPECT_EQ(hosts.fault(), listed.size() == 1 ? Fault::kOffline : Fault::kRendezvousFailed);
  }
}

TEST(Instances, ARestartEndsAResumeOnlyByANewerDescriptorAndThePointsWord) {
  for (const auto& [revision, fate] :
       {std::pair(6, Fate::kAway), std::pair(4, Fate::kAway), std::pair(6, Fate::kBreaks)}) {
    Hosts hosts({kPrimary}, {fate});
    hosts.aim.only = id_of(1);
    hosts.cached = listing({kPrimary}, 5);
    hosts.published->revision = revision;
    std::get<DescriptorContents>(hosts.published->reading).instances[0].id.start = 7;
    hosts.run();
    EXPECT_EQ(hosts.fault(),
              revision == 6 && fate == Fate::kAway ? Fault::kRefused : Fault::kTimeout);
  }
}

TEST(Instances, ALaterRunEndsAResumeWithOneThatDrainsOnlyOnceItsCircuitsStayClosed) {
  using Run = Visit::Run;
  const auto resume = [](Run run, Fate fate, Duration back_after) {
    Hosts hosts({kPrimary}, {fate});
    hosts.aim = {.only = id_of(1), .run = run};
    hosts.cached = listing({kPrimary}, 5);
    hosts.published->revision = 6;
    std::get<DescriptorContents>(hosts.published->reading).instances[0].id.start = 7;
    hosts.after(back_after, [&] { hosts.fate = [](int, int) { return Fate::kMeets; }; });
    hosts.run();
    EXPECT_EQ(hosts.endings, 1);
    return hosts.fault();
  };
  EXPECT_EQ(resume(Run::kDraining, Fate::kUnheard, 12s), std::nullopt);
  EXPECT_EQ(resume(Run::kDraining, Fate::kUnheard, 1h), Fault::kTimeout);
  EXPECT_EQ(resume(Run::kDraining, Fate::kWithdrawn, 5s), std::nullopt);
  EXPECT_EQ(resume(Run::kDraining, Fate::kWithdrawn, 8s), Fault::kRefused);
  EXPECT_EQ(resume(Run::kPaused, Fate::kWithdrawn, 1h), Fault::kRendezvousFailed);
}

}  // namespace
}  // namespace lh
