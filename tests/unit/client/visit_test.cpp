#include <gtest/gtest.h>

#include <algorithm>

#include "mock_network.h"

namespace lh {
namespace {

using Fate = MockNetwork::Fate;
using Outcome = LookupResult::Outcome;
using Reason = wire::Refusal::Reason;

constexpr Duration kLookup = 4 * MockNetwork::kLink;
constexpr Duration kToPoint = 4 * MockNetwork::kLink;
// As with a round trip of 0.6 s to the guard.
constexpr double kOnASlowLine = 6.5;
constexpr Duration kAttempt = 15 * MockNetwork::kLink / 2;

class VisitTest : public testing::Test, protected MockNetwork {
 protected:
  void always(Fate only) {
    fate = [only](int, int) { return only; };
  }
  void first(Fate once) {
    fate = [this, once](int, int) { return points_tried.size() == 1 ? once : Fate::kMeets; };
  }
};

TEST_F(VisitTest, InCalmItMakesOneLookupAndOneAttempt) {
  run();
  EXPECT_TRUE(met());
  EXPECT_EQ(took, kLookup + kAttempt);
  EXPECT_EQ(std::tuple(lookups, points_tried.size(), suspicions, alive), std::tuple(1, 1, 0, 0));
}

TEST_F(VisitTest, ASilentRendezvousPointIsHedgedBeforeTheGreetingIsOverdue) {
  first(Fate::kNoRendezvous);
  run();
  EXPECT_TRUE(met());
  EXPECT_EQ(took, kLookup + 2 * kAttempt);
}

TEST_F(VisitTest, AnAttemptWhoseMiddleIsCalledLateIsReplacedAtOnce) {
  first(Fate::kLateMiddle);
  run();
  EXPECT_TRUE(met());
  EXPECT_EQ(took, kLookup + kToPoint + kAttempt);
  EXPECT_EQ(std::tuple(lookups, points_tried.size(), suspicions), std::tuple(1, 2, 0));
}

TEST_F(VisitTest, AHostThatIsCalledLateIsTriedAtOnceAtTwoOtherPoints) {
  first(Fate::kLateHost);
  run();
  EXPECT_TRUE(met());
  EXPECT_EQ(took, kLookup + 2 * kAttempt);
  EXPECT_EQ(std::set(points_tried.begin(), points_tried.end()).size(), 3U);
  EXPECT_EQ(std::tuple(lookups, points_tried.size(), suspicions), std::tuple(1, 3, 0));
}

TEST_F(VisitTest, AMarkedPointIsSparedAHedgeThatAnotherHasTaken) {
  marked = NodeId{{1}};
  std::get<DescriptorContents>(published->reading).instances.front().points.front().relay = *marked;
  first(Fate::kLateHost);
  run();
  EXPECT_TRUE(met());
  EXPECT_EQ(std::set(points_tried.begin(), points_tried.end()), (std::set{2, 3}));
}

TEST(LateSignal, NoneStartsAnAttemptOutsideTheBudget) {
  for (const Fate fate : {Fate::kLateMiddle, Fate::kLateHost}) {
    MockNetwork network;
    network.hedging = false;
    network.fate = [fate](int, int) { return fate; };
    network.run(2s);
    EXPECT_EQ(network.points_tried.size(), 1U);
  }
}

TEST_F(VisitTest, AHelloThatRidesSavesTheIntroduction) {
  ride = Fate::kMeets;
  run();
  EXPECT_TRUE(met());
  EXPECT_EQ(took, kAttempt);
  EXPECT_EQ(std::tuple(lookups, points_tried.size(), suspicions, alive), std::tuple(1, 0, 0, 0));
}

TEST(Ride, OneThatItsSeatDoesNotTakeCostsNoTime) {
  for (const Fate fate : {Fate::kSilent, Fate::kBreaks, Fate::kAway, Fate::kLapsed, Fate::kBusy}) {
    MockNetwork network;
    network.ride = fate;
    network.run();
    EXPECT_TRUE(network.met());
    EXPECT_EQ(network.took, kLookup + kAttempt);
  }
}

TEST_F(VisitTest, ASeatThatDropsTheHelloIsLeftWithoutAHedge) {
  hedging = false;
  ride = Fate::kStalls;
  run();
  EXPECT_TRUE(met());
  EXPECT_EQ(took, kLookup + scaled(kToPoint, 1.75) + kAttempt);
}

TEST(Ride, NothingThatASeatCanForgeDecidesAnError) {
  for (const Reason reason :
       {Reason::kBusy, Reason::kRendezvousFailed, Reason::kKeyRejected, Reason::kUnknownSession}) {
    MockNetwork network;
    network.ride = Fate::kRefused;
    network.refusal.reason = reason;
    network.fate = [](int, int) { return Fate::kLapsed; };
    network.run();
    EXPECT_EQ(network.fault(), Fault::kOffline);
  }
}

TEST_F(VisitTest, OneThatIsStillBeingRefusedGivesUpEarly) {
  overloaded = true;
  always(Fate::kSilent);
  run();
  EXPECT_EQ(fault(), Fault::kOverloaded);
  EXPECT_EQ(took, kErrorAfter);
}

TEST_F(VisitTest, OneThatAPointHoldsIsNotGivenUpForRefusals) {
  overloaded = true;
  hedging = false;
  always(Fate::kStalls);
  run();
  EXPECT_EQ(fault(), Fault::kOverloaded);
  EXPECT_GT(took, kLookup + kToPoint + wire::kLongestJoin + 500ms);
}

TEST_F(VisitTest, UnderStrainItTriesEachPointInItsTimeBeforeItLooksAgain) {
  strained = true;
  hedging = false;
  fate = [this](int, int) { return points_tried.size() < 3 ? Fate::kLapsed : Fate::kMeets; };
  run();
  EXPECT_TRUE(met());
  EXPECT_EQ(took, kLookup + 3s + kAttempt);
  EXPECT_EQ(lookups, 1);
}

TEST_F(VisitTest, ACachedDescriptorSavesTheLookup) {
  cached = published;
  run();
  EXPECT_EQ(took, kAttempt);
  EXPECT_EQ(lookups, 0);
}

TEST_F(VisitTest, AFailureStartsTheNextAttemptAtOnceAtAnotherPoint) {
  hedging = false;
  first(Fate::kBreaks);
  run();
  EXPECT_EQ(took, kLookup + kToPoint + kAttempt);
  ASSERT_EQ(points_tried.size(), 2);
  EXPECT_NE(points_tried[0], points_tried[1]);
}

TEST_F(VisitTest, ASilentPointIsHedgedAndSuspected) {
  first(Fate::kSilent);
  run();
  EXPECT_EQ(took, kLookup + scaled(kToPoint, 1.75) + kAttempt);
  EXPECT_EQ(std::tuple(points_tried.size(), suspicions, alive), std::tuple(2, 1, 0));
}

TEST_F(VisitTest, WithNoCapacityItFailsSoonAndSendsNothing) {
  has_capacity = false;
  run();
  EXPECT_EQ(failure.value().fault, Fault::kOverloaded);
  EXPECT_EQ(took, kLongestWaitForTurn);
  EXPECT_EQ(std::tuple(lookups, points_tried.size()), std::tuple(0, 0));
}

TEST_F(VisitTest, InAnOverloadASlowAttemptIsKeptAndTheServiceIsNotBlamed) {
  overloaded = true;
  hedging = false;
  always(Fate::kSilent);
  run();
  EXPECT_EQ(failure.value().fault, Fault::kOverloaded);
  EXPECT_EQ(points_tried.size(), 1);
}

TEST_F(VisitTest, AMissingGreetingIsHedged) {
  first(Fate::kStalls);
  run();
  EXPECT_TRUE(met());
  EXPECT_LT(took, 1500ms);
}

TEST_F(VisitTest, AQueueAtTheServiceDelaysTheHedge) {
  crowded = true;
  first(Fate::kStalls);
  run();
  EXPECT_TRUE(met());
  EXPECT_GT(took, 2500ms);
  EXPECT_LT(took, 3500ms);
}

TEST_F(VisitTest, ItMovesOnEvenWhenNoHedgeIsAllowed) {
  hedging = false;
  first(Fate::kSilent);
  run();
  EXPECT_TRUE(met());
  EXPECT_EQ(visit->progress().hedges, 0);
}

TEST_F(VisitTest, TheWaitForASecondSeatDoesNotHideNewerPoints) {
  wait_for_second_seat = 10s;
  fate = [this](int point, int) {
    published = descriptor(2, 10);
    return point < 10 ? Fate::kAway : Fate::kMeets;
  };
  run();
  EXPECT_TRUE(met());
  EXPECT_LT(took, 2s);
}

TEST_F(VisitTest, AStaleCachedDescriptorIsGotPast) {
  for (const Fate stale : {Fate::kAway, Fate::kSilent, Fate::kBreaks}) {
    MockNetwork network;
    network.cached = descriptor(1);
    network.published = descriptor(2, 10);
    network.fate = [stale](int point, int) { return point < 10 ? stale : Fate::kMeets; };
    network.run();
    EXPECT_TRUE(network.met());
    EXPECT_LT(network.took, 1s);
  }
}

TEST_F(VisitTest, ACachedRevisionThatLeadsNowhereGivesWayToALowerOneOrATwin) {
  for (const Outcome outcome : {Outcome::kFound, Outcome::kNoQuorum}) {
    for (const Revision revision : {4, 5}) {
      MockNetwork network;
      network.cached = descriptor(5);
      network.published = descriptor(revision, 10);
      network.presence = outcome;
      network.fate = [](int point, int) { return point < 10 ? Fate::kAway : Fate::kMeets; };
      network.run();
      EXPECT_TRUE(network.met());
    }
  }
}

TEST_F(VisitTest, WithNoQuorumALowerRevisionIsNotUsedWhileAPointMayWork) {
  cached = descriptor(5);
  published = descriptor(4, 10);
  presence = Outcome::kNoQuorum;
  first(Fate::kBreaks);
  run();
  EXPECT_TRUE(met());
  EXPECT_GT(lookups, 0);
  EXPECT_LT(std::ranges::max(points_tried), 10);
}

TEST_F(VisitTest, ItWaitsForAServiceThatIsMovingToNewPoints) {
  fate = [](int point, int) { return point < 10 ? Fate::kAway : Fate::kMeets; };
  after(6s, [this] { published = descriptor(2, 10); });
  run();
  EXPECT_TRUE(met());
  EXPECT_LT(took, 9s);
}

TEST_F(VisitTest, QuickHedgesLeaveAttemptsForAServiceThatComesBack) {
  slack = 0.1;
  always(Fate::kStalls);
  after(5s, [this] { always(Fate::kMeets); });
  run();
  EXPECT_TRUE(met());
  EXPECT_LT(took, 7s);
}

TEST_F(VisitTest, ADeadServiceIsOfflineWhenItsLeasesEndAndNoPointIsAskedTwice) {
  always(Fate::kAway);
  after(10s, [this] { always(Fate::kLapsed); });
  run();
  EXPECT_EQ(fault(), Fault::kOffline);
  EXPECT_NEAR(in_seconds(took), 10.3, 0.2);
  EXPECT_EQ(points_tried.size(), 3U);
  EXPECT_LE(lookups, 7);
  EXPECT_EQ(quorums, 2);
}

TEST_F(VisitTest, AFrozenHostIsAskedOnceAtEachPointAndItsVisitorIsToldWithin15Seconds) {
  always(Fate::kHeld);
  run();
  EXPECT_EQ(fault(), Fault::kTimeout);
  EXPECT_LE(took, 15s);
  EXPECT_EQ(std::tuple(points_tried.size(), quorums), std::tuple(3, 0));
}

TEST_F(VisitTest, TheEndOfALongLeaseIsNotWaitedFor) {
  short_leases = false;
  always(Fate::kAway);
  run();
  EXPECT_EQ(fault(), Fault::kTimeout);
  EXPECT_LE(took, 8s);
  EXPECT_EQ(std::tuple(points_tried.size(), quorums), std::tuple(3, 1));
}

TEST_F(VisitTest, ADrainingServiceIsOfflineWithinTenSeconds) {
  always(Fate::kWithdrawn);
  run();
  EXPECT_EQ(fault(), Fault::kOffline);
  EXPECT_EQ(took, kWaitForSuccessor + kLookup);
  EXPECT_EQ(points_tried.size(), 3U);
}

TEST_F(VisitTest, AStandbyThatTakesOverJustAfterTheLeasesEndIsMet) {
  always(Fate::kAway);
  after(2s, [this] {
    fate = [](int point, int) { return point < 10 ? Fate::kLapsed : Fate::kMeets; };
  });
  after(6s, [this] { published = descriptor(2, 10); });
  run();
  EXPECT_TRUE(met());
}

TEST_F(VisitTest, AHostThatComesBackToALapsedPointIsMet) {
  fate = [](int point, int) { return point == 1 ? Fate::kAway : Fate::kLapsed; };
  after(5s, [this] {
    fate = [](int point, int) { return point == 2 ? Fate::kMeets : Fate::kLapsed; };
  });
  run();
  EXPECT_TRUE(met());
  EXPECT_LT(took, 5500ms);
}

TEST_F(VisitTest, PointsThatKeepNoVisitorAreAskedAgain) {
  points_keep_visitors = false;
  always(Fate::kAway);
  after(10s, [this] { always(Fate::kLapsed); });
  run();
  EXPECT_EQ(fault(), Fault::kOffline);
}

TEST(Visit, APointOutOfReachCountsOnlyIfItsRelayHasLongLeft) {
  for (const bool left : {false, true}) {
    MockNetwork network;
    network.relays_have_left = left;
    network.fate = [](int point, int) { return point == 1 ? Fate::kBreaks : Fate::kLapsed; };
    network.run();
    EXPECT_EQ(network.fault(), left ? Fault::kOffline : Fault::kTimeout);
  }
}

TEST_F(VisitTest, InAStrainedNetworkItWaitsLongerForAHostAndAsksLessOften) {
  strained = true;
  slack = kOnASlowLine;
  always(Fate::kAway);
  after(15s, [this] { always(Fate::kMeets); });
  run();
  EXPECT_TRUE(met());
  EXPECT_LT(points_tried.size(), 15U);
}

TEST_F(VisitTest, AReturnToADeadServiceEndsWithin15SecondsEvenInDoubt) {
  cached = descriptor(1);
  strained = true;
  fate = [](int point, int) { return point == 1 ? Fate::kBreaks : Fate::kAway; };
  run();
  EXPECT_EQ(fault(), Fault::kTimeout);
  EXPECT_LT(took, 14100ms);
}

TEST_F(VisitTest, ALongDeadServiceIsOfflineOnceEveryPointHasSaidSo) {
  always(Fate::kLapsed);
  run();
  EXPECT_EQ(fault(), Fault::kOffline);
  EXPECT_LT(took, 1500ms);
}

TEST_F(VisitTest, OnePointThatLostItLatelyIsReasonToWait) {
  fate = [](int point, int) { return point == 1 ? Fate::kAway : Fate::kLapsed; };
  after(6s, [this] { always(Fate::kMeets); });
  run();
  EXPECT_TRUE(met());
}

TEST_F(VisitTest, LongDeadPointsOfAnOldDescriptorAreNoVerdict) {
  cached = descriptor(1);
  published = descriptor(2, 10);
  fate = [](int point, int) { return point < 10 ? Fate::kLapsed : Fate::kMeets; };
  run();
  EXPECT_TRUE(met());
}

TEST_F(VisitTest, PointsThatCannotBeReachedAreWeakEvidence) {
  slack = kOnASlowLine;
  fate = [](int point, int) { return point == 1 ? Fate::kAway : Fate::kBreaks; };
  after(12s, [this] { always(Fate::kMeets); });
  run();
  EXPECT_TRUE(met());
}

TEST_F(VisitTest, PointsThatFailedInTheClientsOwnOutageDoNotMakeAServiceOffline) {
  for (Duration back = 26s; back < 30s; back += 100ms) {
    MockNetwork network;
    network.cached = std::exchange(network.published, std::nullopt);
    network.absence = Outcome::kNoQuorum;
    bool cut = true;
    network.fate = [&](int, int) { return cut ? Fate::kSilent : Fate::kMeets; };
    network.after(back, [&] {
      cut = false;
      network.published = network.cached;
    });
    network.run();
    EXPECT_NE(network.fault(), Fault::kOffline);
  }
}

TEST_F(VisitTest, WithNoQuorumAServiceThatHasLeftItsOldPointsIsNotCalledOffline) {
  cached = std::exchange(published, std::nullopt);
  absence = Outcome::kNoQuorum;
  always(Fate::kLapsed);
  run();
  EXPECT_EQ(fault(), Fault::kNoQuorum);
  EXPECT_LT(took, 15s);
}

TEST_F(VisitTest, ItIsNotOfflineWhileAnIntroductionWaitsAtAPoint) {
  crowded = true;
  always(Fate::kAway);
  after(7s, [this] { always(Fate::kStalls); });
  after(11s, [this] { always(Fate::kMeets); });
  run();
  EXPECT_TRUE(met());
}

TEST_F(VisitTest, AHostThatOnePointStillHoldsIsNeitherOfflineNorBusy) {
  always(Fate::kBusy);
  after(2s, [this] {
    fate = [](int point, int) { return point == 1 ? Fate::kUnheard : Fate::kAway; };
  });
  run();
  EXPECT_EQ(fault(), Fault::kTimeout);
  EXPECT_EQ(took, kWaitForSilentHost);
}

TEST(Visit, AnUnheardHostIsWaitedForAndOnASlowLineForLonger) {
  for (const auto& [slack, back] : {std::pair(1.75, 14s), std::pair(kOnASlowLine, 19s)}) {
    MockNetwork network;
    network.slack = slack;
    network.fate = [](int, int) { return Fate::kUnheard; };
    network.after(back, [&] { network.fate = [](int, int) { return Fate::kMeets; }; });
    network.run();
    EXPECT_TRUE(network.met());
  }
}

TEST_F(VisitTest, AnUnheardHostThatLosesItsPointsHasTimeToMendThem) {
  slack = kOnASlowLine;
  always(Fate::kUnheard);
  after(11s, [this] { always(Fate::kAway); });
  after(17s, [this] { always(Fate::kMeets); });
  run();
  EXPECT_TRUE(met());
}

TEST_F(VisitTest, AHostWhoseLeasesStillRunIsNotOffline) {
  always(Fate::kUnheard);
  after(6s, [this] { always(Fate::kAway); });
  run();
  EXPECT_EQ(fault(), Fault::kTimeout);
  EXPECT_EQ(failure->detail, Visit::kDesertedDetail);
}

TEST_F(VisitTest, AReturnToAnUnheardHostEndsWithin15Seconds) {
  cached = descriptor(1);
  always(Fate::kUnheard);
  run();
  EXPECT_EQ(fault(), Fault::kTimeout);
  EXPECT_LT(took, 15s);
}

TEST_F(VisitTest, NoDescriptorIsToldAfterOneLookup) {
  published.reset();
  run();
  EXPECT_EQ(fault(), Fault::kNotFound);
  EXPECT_EQ(took, kLookup);
}

TEST_F(VisitTest, AMissedQuorumIsTriedAgain) {
  published.reset();
  absence = Outcome::kNoQuorum;
  after(2s, [this] { published = descriptor(1); });
  run();
  EXPECT_TRUE(met());
}

TEST_F(VisitTest, ButNotIfTheRosterHasTheSeatsDown) {
  published.reset();
  absence = Outcome::kSeatsDown;
  run();
  EXPECT_EQ(fault(), Fault::kNoQuorum);
  EXPECT_EQ(lookups, 1);
  EXPECT_LT(took, 1s);
}

TEST(Visit, ReportsWhyThereIsNoUsableDescriptor) {
  for (const auto& [outcome, fault] : {std::pair(Outcome::kNoQuorum, Fault::kNoQuorum),
                                       std::pair(Outcome::kBadDescriptor, Fault::kBadDescriptor)}) {
    MockNetwork network;
    network.published.reset();
    network.absence = outcome;
    network.run();
    EXPECT_EQ(network.fault(), fault);
  }
  for (const auto& [why, fault] : {std::pair(Unreadable::kKeyMissing, Fault::kKeyMissing),
                                   std::pair(Unreadable::kKeyRejected, Fault::kKeyRejected),
                                   std::pair(Unreadable::kBadDescriptor, Fault::kBadDescriptor)}) {
    MockNetwork network;
    network.published = Fetched{.revision = 1, .reading = why};
    network.run();
    EXPECT_EQ(network.fault(), fault);
    EXPECT_EQ(network.took, kLookup);
  }
}

TEST_F(VisitTest, ARevokedKeyIsToldSoonEvenWithADescriptorCached) {
  cached = descriptor(1);
  published = Fetched{.revision = 2, .reading = Unreadable::kKeyRejected};
  always(Fate::kAway);
  run();
  EXPECT_EQ(fault(), Fault::kKeyRejected);
  EXPECT_LT(took, 1s);
}

TEST(Visit, PassesOnTheServicesOwnRefusal) {
  for (const auto& [reason, fault] :
       {std::pair(Reason::kBusy, Fault::kBusy),
        std::pair(Reason::kKeyRejected, Fault::kKeyRejected),
        std::pair(Reason::kRendezvousFailed, Fault::kRendezvousFailed),
        std::pair(Reason::kUnknownSession, Fault::kRefused)}) {
    MockNetwork network;
    network.fate = [](int, int) { return Fate::kRefused; };
    network.refusal.reason = reason;
    network.run();
    EXPECT_EQ(network.fault(), fault);
  }
}

TEST_F(VisitTest, WorkGetsPastABusyPointWithOneRendezvous) {
  fate = [](int, int paid) { return paid < 2 ? Fate::kBusy : Fate::kMeets; };
  run();
  EXPECT_TRUE(met());
  EXPECT_EQ(points_tried.size(), 1);
}

TEST_F(VisitTest, BusyIsToldWithinEightSeconds) {
  always(Fate::kBusy);
  run();
  ASSERT_EQ(fault(), Fault::kBusy);
  EXPECT_LT(took, 8s);
  EXPECT_GE(failure->retry_after, 1s);
  EXPECT_LE(points_tried.size(), 3);
}

TEST_F(VisitTest, AResumeComesBackToAPointThatItHasPaidInVain) {
  aim.resumes = true;
  always(Fate::kBusy);
  after(12s, [this] { always(Fate::kMeets); });
  run();
  EXPECT_TRUE(met());
}

TEST_F(VisitTest, AResumeKeepsItsPlaceInAnOverloadThoughItsCallsAreTold) {
  aim.resumes = overloaded = true;
  always(Fate::kSilent);
  const Time began = scheduler.now();
  run(kErrorAfter);
  EXPECT_EQ(visit->failure_of_call(began).value_or(Failure{}).fault, Fault::kOverloaded);
  scheduler.advance(20s);
  EXPECT_EQ(endings, 0);
}

TEST_F(VisitTest, OnePointThatAlwaysSaysBusyCannotBlockAVisit) {
  fate = [this](int point, int) { return point == points_tried[0] ? Fate::kBusy : Fate::kMeets; };
  run();
  EXPECT_TRUE(met());
}

TEST_F(VisitTest, AServiceThatDiesWhileBusyIsOffline) {
  always(Fate::kBusy);
  after(2s, [this] { always(Fate::kAway); });
  after(12s, [this] { always(Fate::kLapsed); });
  run();
  EXPECT_EQ(fault(), Fault::kOffline);
}

TEST_F(VisitTest, SilenceIsNeverBusyAndForcesFewCircuits) {
  always(Fate::kStalls);
  trouble = "The clock is wrong.";
  run();
  ASSERT_EQ(fault(), Fault::kRendezvousFailed);
  EXPECT_EQ(failure->trouble, trouble);
  EXPECT_LE(points_tried.size(), Visit::kMostAttempts);
}

TEST_F(VisitTest, FailuresDoNotSpendItsAttemptsBeforeAHostCanRecover) {
  slack = 1.05;
  always(Fate::kSilent);
  std::size_t early = 0;
  after(6s, [&] { early = points_tried.size(); });
  run();
  EXPECT_GE(early, 24);
  EXPECT_LE(early, 32);
  EXPECT_GT(took, 15s);
}

TEST_F(VisitTest, AnEarlyRequestWaitsForTheClient) {
  ready = false;
  after(3s, [this] { ready = true; });
  run();
  EXPECT_TRUE(met());
  EXPECT_GT(took, 3s);
}

TEST_F(VisitTest, ButNotForEver) {
  ready = false;
  run();
  EXPECT_EQ(fault(), Fault::kTimeout);
  EXPECT_EQ(took, kLongestVisit);
}

TEST_F(VisitTest, HangingUpEndsEveryAttempt) {
  always(Fate::kBusy);
  run(3s);
  EXPECT_GT(alive, 0);
  visit.reset();
  scheduler.advance(1min);
  EXPECT_EQ(std::tuple(alive, endings), std::tuple(0, 0));
}

TEST(Visit, StaysQuickWhenOnlyAQuarterOfAttemptsWork) {
  std::vector<Duration> times;
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    MockNetwork network(seed);
    network.fate = [&](int, int) {
      return std::array{Fate::kMeets, Fate::kSilent, Fate::kStalls,
                        Fate::kStalls}[network.random.below(4)];
    };
    network.run();
    times.push_back(network.met() ? network.took : Duration::max());
  }
  std::ranges::sort(times);
  EXPECT_LT(times[times.size() * 99 / 100], 4500ms);
}

TEST(Visit, EndsExactlyOnceAndWithinItsLimitsWhateverHappens) {
  for (std::uint64_t seed = 0; seed < 5000; ++seed) {
    MockNetwork network(seed);
    Random& random = network.random;
    const auto some_fate = [&] { return static_cast<Fate>(1 + random.below(10)); };
    const std::array fates{some_fate(), some_fate(), some_fate()};
    network.fate = [&](int, int) { return fates[random.below(3)]; };
    network.refusal.reason = Reason::kRendezvousFailed;
    network.hedging = random.below(4) != 0;
    for (Revision revision = 2; revision < 6; ++revision) {
      network.after(random.between(0s, 20s), [&, revision] {
        network.published = MockNetwork::descriptor(revision, 1 + random.below(6));
      });
    }
    network.run();
    ASSERT_TRUE(network.fault()) << seed;
    ASSERT_LE(network.took, kLongestVisit) << seed;
    ASSERT_LE(network.points_tried.size(), Visit::kMostAttempts) << seed;
    ASSERT_EQ(network.alive, 0) << seed;
    if (std::ranges::count(fates, Fate::kBusy) == 0) {
      ASSERT_NE(network.fault(), Fault::kBusy) << seed;
    }
  }
}

}  // namespace
}  // namespace lh
