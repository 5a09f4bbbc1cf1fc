#include "intro_point_fixture.h"

namespace lh::points {
namespace {

using Why = wire::IntroGone::Why;

TEST_F(IntroPointTest, AnUnknownTokenIsGoneOnlyIfThePointHasBeenThereToSee) {
  EXPECT_EQ(introduce(1).replies(), "U");
  clock_.advance(IntroLeases::kShortest);
  const End& client = introduce(1);
  EXPECT_EQ(client.why_gone(), Why::kLapsed);
  clock_.advance(IntroLeases::kLongestWatch);
  EXPECT_EQ(client.replies(), "G");
  EXPECT_EQ(client.hop, nullptr);
}

TEST_F(IntroPointTest, APointThatStartsInAnOverloadWaitsForHostsAsLongAsALeaseWould) {
  point_.leases().refusals = [count = 0U]() mutable { return ++count; };
  clock_.advance(wire::kLongestLease - 1s);
  EXPECT_EQ(introduce(1).replies(), "U");
  clock_.advance(1s);
  EXPECT_EQ(introduce(1).why_gone(), Why::kLapsed);
}

TEST_F(IntroPointTest, HostsThatMayHaveBeenRefusedGetAWholeTermMore) {
  point_.leases().spread = [] { return Duration(1min); };
  clock_.advance(20s);
  point_.leases().refusals = [] { return 1; };
  clock_.advance(99s);
  EXPECT_EQ(introduce(1).replies(), "U");
  clock_.advance(1s);
  EXPECT_EQ(introduce(1).why_gone(), Why::kLapsed);
}

TEST_F(IntroPointTest, ALeaseOutlastsAnOverloadButNotOneThatNeverEnds) {
  bool full = true;
  point_.leases().was_full = [&] { return full; };
  const auto outcome_after = [&](Duration wait) {
    clock_.advance(wait);
    return introduce(1).replies();
  };
  // The first is the lease of hosts that it may have had before it started.
  for (int round = 0; round < 2; ++round) {
    full = true;
    if (round > 0) enrol().hop->on_closed();
    EXPECT_EQ(outcome_after(3 * wire::kLongestLease), "U");
    full = false;
    EXPECT_EQ(outcome_after(IntroLeases::kShortest), "G");
  }
  full = true;
  enrol().hop->on_closed();
  EXPECT_EQ(outcome_after(IntroLeases::kLongestInOverload), "G");
}

TEST_F(IntroPointTest, AVisitorIsToldWhenALeaseEndsAndWhenTheHostIsBack) {
  enrol().hop->on_closed();
  const End& client = introduce(1);
  clock_.advance(IntroLeases::kShortest - 1s);
  EXPECT_EQ(client.replies(), "U");
  clock_.advance(1s);
  EXPECT_EQ(client.why_gone(), Why::kLapsed);
  EXPECT_TRUE(forwarded(enrol()).empty());
  EXPECT_EQ(client.replies(), "UGK");
  EXPECT_EQ(client.hop, nullptr);
}

TEST_F(IntroPointTest, ALeaseIsLongerWhereALiveHostMayNeedLonger) {
  const auto lease_of = [&](const End& host) {
    const Time broke = clock_.now();
    host.hop->on_closed();
    while (introduce(1).replies() == "U") clock_.advance(995ms);
    return std::chrono::floor<std::chrono::seconds>(clock_.now() - broke);
  };
  EXPECT_EQ(lease_of(enrol()), IntroLeases::kShortest);

  // Silent at first, and then back for a moment.
  enrol();
  introduce(1);
  clock_.advance(2s);
  EXPECT_EQ(lease_of(enrol()), wire::kLongestLease);

  point_.leases().spread = [] { return Duration(1min); };
  EXPECT_EQ(lease_of(enrol()), 1min);

  point_.leases().refusals = [count = 0U]() mutable { return ++count; };
  EXPECT_EQ(lease_of(enrol()), wire::kLongestLease);
}

TEST_F(IntroPointTest, AVisitorIsToldWhetherALeaseIsShortEnoughToWaitFor) {
  const auto is_short = [this] {
    enrol().hop->on_closed();
    const auto reply = wire::decode<wire::IntroReply>(introduce(1).heard.back());
    return std::get<wire::IntroUnheard>(reply.value()).short_lease;
  };
  EXPECT_TRUE(is_short());
  point_.leases().spread = [] { return Duration(1min); };
  EXPECT_FALSE(is_short());
}

TEST_F(IntroPointTest, VisitorsWaitForASuccessorUntilAHostHasBeenGoneForHalfAMinute) {
  for (const bool withdrawn : {false, true}) {
    const End& host = enrol();
    host.say(wire::Answers{.withdrawn = withdrawn});
    host.hop->on_closed();
    clock_.advance(29s);
    EXPECT_EQ(introduce(1).why_gone(), Why::kWithdrawn);
    clock_.advance(1s);
    EXPECT_EQ(introduce(2).why_gone(), Why::kLapsed);
  }
}

TEST_F(IntroPointTest, AHostThatOnlyDeclinesHasNotWithdrawn) {
  const End& host = enrol();
  const End& first = introduce(1);
  answer(host, wire::Verdict::kGone);
  EXPECT_EQ(first.why_gone(), Why::kDeclined);
  const End& second = introduce(2);
  host.say(wire::Answers{.answers = {{1, wire::Verdict::kGone}}, .withdrawn = true});
  EXPECT_EQ(second.why_gone(), Why::kWithdrawn);
  host.hop->on_closed();
  EXPECT_EQ(introduce(3).why_gone(), Why::kWithdrawn);
}

TEST_F(IntroPointTest, ItKeepsOnlySoManyVisitorsAndAnswersAll) {
  enrol().hop->on_closed();
  const Bytes request = wire::encode<wire::IntroRequest>(wire::Introduce{token_});
  const auto arrive = [&]() -> const End& {
    point_.handle(request, std::make_unique<RecordingHop>(ends_.emplace_back()));
    return ends_.back();
  };
  const End& first = arrive();
  for (std::size_t i = 1; i < IntroLeases::kMostWatchers; ++i) ASSERT_NE(arrive().hop, nullptr);
  const End& surplus = arrive();
  EXPECT_EQ(surplus.replies(), "U");
  EXPECT_EQ(surplus.hop, nullptr);
  first.hop->on_closed();
  EXPECT_NE(arrive().hop, nullptr);
}

TEST_F(IntroPointTest, AHostForWhoseLeaseThereIsNoRoomIsNotCalledGone) {
  clock_.advance(wire::kLongestLease);
  point_.leases().spread = [] { return wire::kLongestLease; };
  for (std::size_t i = 0; i < IntroPoint::kMostRegistrations; ++i) {
    const End& other = connect(wire::Attend{});
    other.say(wire::Register{Secret::generate(), 0});
    other.hop->on_closed();
  }
  ASSERT_EQ(introduce(1).replies(), "G");
  enrol().hop->on_closed();
  EXPECT_EQ(introduce(2).replies(), "U");
}

TEST_F(IntroPointTest, ALoneIntroductionThatIsLateIsNotToldBusy) {
  const End& host = enrol(3);
  introduce(1);
  clock_.advance(4s);
  host.say(wire::Answers{.credit = 3, .answers = {{0, wire::Verdict::kLate}}});
  const End& overdue = introduce(2);
  clock_.advance(5950ms);
  EXPECT_EQ(overdue.replies(), "WU");
}

TEST_F(IntroPointTest, AFewThatAreLateTogetherAreNotToldBusyByACalmHostsPoint) {
  const End& host = enrol(5);
  introduce(1);
  clock_.advance(4s);
  host.say(wire::Answers{.credit = 5, .answers = {{0, wire::Verdict::kLate}}});
  const End& first = introduce(2);
  clock_.advance(3s);
  for (std::size_t i = 1; i < wire::kLeastCrowd; ++i) introduce(3);
  clock_.advance(1500ms);
  keep_talking(host, 1s);
  EXPECT_EQ(first.replies(), "WUK");
}

TEST_F(IntroPointTest, AFullHostThatHasAnsweredLateIsBusyForSixSecondsOfSilence) {
  const End& host = enrol(3);
  const End& first = introduce(1);
  clock_.advance(4s);
  answer(host, wire::Verdict::kAccepted, wire::Load::kFull);
  EXPECT_EQ(first.replies(), "WUK");

  const End& second = introduce(2);
  clock_.advance(4s);
  EXPECT_EQ(second.replies(), "W");
  clock_.advance(1950ms);
  EXPECT_EQ(second.replies(), "WB");
  clock_.advance(200ms);
  EXPECT_EQ(introduce(4).replies(), "U");
}

TEST_F(IntroPointTest, AHelloIsSaidToBeHeldUpOnlyWhileItsCalmHostIsHeard) {
  const End& host = enrol(3);
  const auto is_held_up = [this] {
    const End& client = introduce(1);
    clock_.advance(wire::kLongestIntroduction - 50ms);
    const auto reply = wire::decode<wire::IntroReply>(client.heard.back());
    return std::get<wire::IntroUnheard>(reply.value())
        .extensions.find(wire::HeldUp::kTag)
        .has_value();
  };
  EXPECT_FALSE(is_held_up());
  answer(host, wire::Verdict::kAccepted);
  EXPECT_TRUE(is_held_up());
  EXPECT_FALSE(is_held_up());
}

TEST_F(IntroPointTest, AVisitorIsToldWhetherASilentHostHasLatelyBeenSlow) {
  const End& host = enrol(3);
  const auto is_slow = [this] {
    const End& client = introduce(1);
    clock_.advance(wire::kLongestIntroduction);
    const auto reply = wire::decode<wire::IntroReply>(client.heard.back());
    return std::get<wire::IntroUnheard>(reply.value()).slow;
  };
  EXPECT_FALSE(is_slow());
  host.say(wire::Answers{.credit = 3, .answers = {{0, wire::Verdict::kLate}}});
  EXPECT_TRUE(is_slow());
}

TEST_F(IntroPointTest, ASlowHostThatHasSinceFallenSilentIsNotCalledBusy) {
  const End& host = enrol(3);
  introduce(1);
  clock_.advance(2s);
  answer(host, wire::Verdict::kAccepted);
  clock_.advance(3s);
  const End& late = introduce(2);
  clock_.advance(6s);
  EXPECT_EQ(late.replies(), "WU");
}

TEST_F(IntroPointTest, OnlyTheSecretRegistersAToken) {
  connect(wire::Attend{}).say(wire::Register{Secret::generate(), 0});
  clock_.advance(IntroLeases::kShortest);
  EXPECT_EQ(introduce(1).replies(), "G");
  EXPECT_NE(wire::intro_token(random_.draw<NodeId>(), secret_), token_);
}

TEST_F(IntroPointTest, PassesOnTheVerdictAndThenOneRefusal) {
  const End& host = enrol();
  const End& client = introduce(1);
  answer(host, wire::Verdict::kAccepted);
  EXPECT_EQ(client.replies(), "WA");
  host.say(wire::Answers{.refusals = {{0, {9}}, {0, {9}}}});
  EXPECT_EQ(client.replies(), "WAR");
  EXPECT_EQ(client.hop, nullptr);
}

TEST_F(IntroPointTest, AVisitorWhoSoonLeavesIsNotToldThatItWasAccepted) {
  const End& host = enrol(3);
  End& met = introduce(1);
  End& stays = introduce(2);
  met.asks_if_late = stays.asks_if_late = true;
  clock_.advance(10ms);
  host.say(wire::Answers{
      .credit = 3, .answers = {{0, wire::Verdict::kAccepted}, {1, wire::Verdict::kAccepted}}});
  clock_.advance(25ms);
  met.hop->on_closed();
  clock_.advance(25ms);
  EXPECT_EQ(met.replies(), "W");
  EXPECT_EQ(stays.replies(), "WA");
}

TEST_F(IntroPointTest, AHostsNewCircuitGetsTheHellosThatWaitedOnItsOldOne) {
  enrol(1);
  const End& stale = introduce(1);
  clock_.advance(IntroQueue::kLongestWait);
  const End& sent = introduce(2);
  introduce(3).hop->on_closed();
  const End& waiting = introduce(4);
  const End& host = enrol(3);
  clock_.advance(10ms);
  EXPECT_EQ(stale.replies(), "WUK");
  EXPECT_EQ(forwarded(host), (std::vector<std::pair<int, int>>{{2, 0}, {4, 0}}));

  answer(host, wire::Verdict::kBusy);
  answer(host, wire::Verdict::kAccepted);
  // The host may have had it by the old circuit, and may join it yet.
  EXPECT_TRUE(sent.busy().overdue);
  EXPECT_EQ(sent.replies(), "WB");
  EXPECT_EQ(waiting.replies(), "WA");
}

TEST_F(IntroPointTest, AHelloHasItsOutcomeInTimeHoweverOftenItsHostRegisters) {
  enrol();
  const End& client = introduce(1);
  for (Duration passed{}; passed < wire::kLongestIntroduction - 500ms; passed += 500ms) {
    clock_.advance(495ms);
    enrol();
  }
  EXPECT_EQ(client.replies(), "WUK");
}

TEST_F(IntroPointTest, ForwardsOnlyAgainstCreditAndSkipsThoseWhoLeft) {
  const End& host = enrol();
  introduce(1);
  introduce(2).hop->on_closed();
  introduce(3);
  EXPECT_EQ(forwarded(host).size(), 1U);
  answer(host, wire::Verdict::kAccepted);
  EXPECT_EQ(forwarded(host), (std::vector<std::pair<int, int>>{{1, 0}, {3, 0}}));
}

TEST_F(IntroPointTest, MoreWorkGoesFirstAndFalseWorkCountsAsNone) {
  const End& host = enrol();
  const wire::PuzzleSeed seed = get_busy(host).seed;
  introduce(1);
  introduce(2);
  const wire::Work work = solve(3, seed, 6);
  introduce(4, solve(4, seed, 2));
  introduce(3, work);
  introduce(3, work);  // Spent.
  wire::Work inflated = solve(5, seed, 1);
  inflated.solution.effort = puzzle::kMaxEffort;
  introduce(5, inflated);
  introduce(6, solve(6, random_.draw<wire::PuzzleSeed>(), 6));
  for (int i = 0; i < 6; ++i) answer(host, wire::Verdict::kAccepted);
  EXPECT_EQ(forwarded(host), (std::vector<std::pair<int, int>>{
                                 {0, 0}, {1, 0}, {3, 6}, {4, 2}, {2, 0}, {3, 0}, {5, 0}, {6, 0}}));
  EXPECT_EQ(verifications_, 2U);
}

TEST_F(IntroPointTest, WorkCannotBeSavedUp) {
  const End& host = enrol(3);
  const wire::PuzzleSeed seed = get_busy(host).seed;
  clock_.advance(2 * IntroPrice::kSeedLife - 1s);
  introduce(1, solve(1, seed, 3));
  EXPECT_EQ(forwarded(host).back().second, 3);
  answer(host, wire::Verdict::kAccepted);
  clock_.advance(2s);
  introduce(2, solve(2, seed, 3));
  EXPECT_EQ(forwarded(host).back(), std::pair(2, 0));
}

TEST_F(IntroPointTest, ASilentHostIsUnheardUntilItsRegistrationEnds) {
  const End& host = enrol();
  const End& first = introduce(1);
  const End& second = introduce(2);
  clock_.advance(wire::kHostSilence - 200ms);
  EXPECT_EQ(second.replies(), "W");
  clock_.advance(400ms);
  EXPECT_EQ(first.replies(), "WU");
  EXPECT_EQ(second.replies(), "WU");
  clock_.advance(IntroQueue::kLongestDebt - 4s);
  EXPECT_EQ(introduce(3).replies(), "U");
  clock_.advance(1s);
  EXPECT_EQ(host.hop, nullptr);
  EXPECT_EQ(point_.registrations(), 0U);
  EXPECT_EQ(introduce(4).replies(), "U");
  clock_.advance(wire::kLongestLease);
  EXPECT_EQ(introduce(5).replies(), "G");
}

TEST_F(IntroPointTest, AHostIsToldOfASilenceInWhichAStandbyMayTakeOver) {
  const End& host = enrol();
  introduce(1);
  clock_.advance(5s);
  EXPECT_TRUE(hearings(host).empty());
  clock_.advance(15s);
  EXPECT_EQ(hearings(host), std::vector{false});
  answer(host, wire::Verdict::kBusy);
  const End& next = introduce(2);
  answer(host, wire::Verdict::kAccepted);
  EXPECT_EQ(hearings(host), (std::vector{false, true}));
  EXPECT_EQ(next.replies(), "WA");
}

TEST_F(IntroPointTest, AHostThatSpeaksAgainNeedNotRegisterAgain) {
  const End& host = enrol();
  const End& first = introduce(1);
  clock_.advance(5s);
  ASSERT_NE(host.hop, nullptr);
  answer(host, wire::Verdict::kAccepted);
  const End& second = introduce(2);
  answer(host, wire::Verdict::kAccepted);
  EXPECT_EQ(first.replies(), "WUK");
  EXPECT_EQ(second.replies(), "WA");
}

TEST_F(IntroPointTest, AHostThatSpeaksButIsLateIsBusyAndKeepsItsRegistration) {
  const End& host = enrol(3);
  const End& late = introduce(1);
  const End& overdue = introduce(2);
  keep_talking(host, wire::kHostOverdue - 500ms);
  answer(host, wire::Verdict::kAccepted);
  EXPECT_EQ(late.replies(), "WA");
  EXPECT_EQ(overdue.replies(), "W");
  const End& newcomer = introduce(3);
  keep_talking(host, 1s, wire::Load::kFull);
  EXPECT_EQ(overdue.replies(), "WB");
  EXPECT_TRUE(overdue.busy().overdue);
  ASSERT_NE(host.hop, nullptr);
  answer(host, wire::Verdict::kBusy);
  answer(host, wire::Verdict::kAccepted);
  EXPECT_EQ(overdue.replies(), "WB");
  EXPECT_EQ(newcomer.replies(), "WA");
}

TEST_F(IntroPointTest, AHostThatSpeaksAndNeverAnswersLosesItsRegistration) {
  const End& host = enrol();
  introduce(1);
  keep_talking(host, IntroQueue::kLongestDebt + 1s);
  EXPECT_EQ(host.hop, nullptr);
}

TEST_F(IntroPointTest, AHostThatHasStoppedSpeakingIsNotCalledBusyWhenTimeRunsOut) {
  const End& host = enrol();
  const End& client = introduce(1);
  keep_talking(host, 4s);
  clock_.advance(wire::kLongestIntroduction - 4s);
  EXPECT_EQ(client.replies(), "WU");
}

TEST_F(IntroPointTest, AStallOfThePointIsNotTheHostsSilence) {
  const End& host = enrol();
  const End& client = introduce(1);
  clock_.stall(wire::kHostSilence + 1s);
  clock_.advance(400ms);
  ASSERT_NE(host.hop, nullptr);
  answer(host, wire::Verdict::kAccepted);
  EXPECT_EQ(client.replies(), "WA");
}

TEST_F(IntroPointTest, AStallOfThePointIsNotTheHostsLackOfRoom) {
  const End& host = enrol(0);
  introduce(1);
  const End& queued = introduce(2);
  clock_.stall(IntroQueue::kLongestWait + 1s);
  answer(host, wire::Verdict::kAccepted);
  EXPECT_EQ(queued.replies(), "WU");
}

TEST_F(IntroPointTest, APointThatLagsAnswersAtOnceWhatItCannotPassOn) {
  Duration lag{};
  point_.heed_lag([&lag] { return lag; });
  const End& host = enrol(0);
  const End& passed_on = introduce(1);
  const End& early = introduce(2);
  for (std::size_t count = 1; count < IntroQueue::kMostWaitingInLag; ++count) introduce(2);
  const End& queued = introduce(2);
  EXPECT_EQ(queued.replies(), "W");

  lag = IntroQueue::kLagging;
  const End& newcomer = introduce(3);
  EXPECT_EQ(queued.replies(), "WU");
  ASSERT_EQ(newcomer.replies(), "U");
  const auto reply = wire::decode<wire::IntroReply>(newcomer.heard.back());
  EXPECT_TRUE(std::get<wire::IntroUnheard>(reply.value()).extensions.find(wire::HeldUp::kTag));

  answer(host, wire::Verdict::kAccepted);
  EXPECT_EQ(passed_on.replies(), "WA");
  EXPECT_EQ(newcomer.replies(), "U");
  EXPECT_EQ(early.replies(), "W");
}

TEST_F(IntroPointTest, APointThatLagsStillSaysBusyForAFullHostAndKeepsWhoeverHasPaid) {
  const End& host = enrol();
  const wire::PuzzleSeed seed = get_busy(host).seed;
  for (std::size_t count = 0; count < 4 * IntroQueue::kMostWaitingInLag; ++count) {
    introduce(1);
    answer(host, wire::Verdict::kAccepted, wire::Load::kFull);
  }
  point_.heed_lag([] { return IntroQueue::kLagging; });
  for (std::size_t count = 0; count <= IntroQueue::kMostWaitingInLag; ++count)
    EXPECT_EQ(introduce(2).replies(), "W");
  EXPECT_EQ(introduce(3).replies(), "B");
  for (std::size_t count = 0; count <= IntroQueue::kMostWaitingInLag; ++count)
    EXPECT_EQ(introduce(4 + count, solve(4 + count, seed, 1)).replies(), "W");
}

TEST_F(IntroPointTest, OneStallAfterAnotherDoesNotPutOffTheReply) {
  enrol();
  const End& client = introduce(1);
  for (int stall = 0; stall < 2; ++stall) {
    clock_.stall(wire::kLongestIntroduction / 2);
    clock_.advance(10ms);
  }
  EXPECT_EQ(client.replies(), "WU");
}

TEST_F(IntroPointTest, WorkThatIsNeverCheckedDoesNotMakeAHostGone) {
  const End& host = enrol();
  const wire::PuzzleSeed seed = get_busy(host).seed;
  checker_starved_ = true;
  const End& first = introduce(1, solve(1, seed, 3));
  const End& second = introduce(2, solve(2, seed, 3));
  clock_.advance(IntroQueue::kLongestWait + 200ms);
  ASSERT_EQ(forwarded(host).back(), std::pair(1, 0));
  answer(host, wire::Verdict::kAccepted, wire::Load::kFull);
  EXPECT_EQ(first.replies(), "WA");
  EXPECT_EQ(second.replies(), "WB");
}

TEST_F(IntroPointTest, ForwardsNoFasterThanTheHostAnswersWhateverItsCredit) {
  const End& host = enrol(wire::kMostCredit);
  std::uint32_t next = 0;
  for (int step = 0; step < 200; ++step) {
    for (int i = 0; i < 4; ++i) introduce(1);
    host.say(wire::Answers{.credit = wire::kMostCredit, .answers = {{next++}}});
  }
  // It answers 50 a second of the 200 that come.
  EXPECT_LT(forwarded(host).size() - next, 60U);
}

TEST_F(IntroPointTest, ABacklogIsToldBusyWhileItsHostAnswersWhateverItsCredit) {
  const End& host = enrol(wire::kMostCredit);
  for (std::uint32_t next = 0; next < 250; ++next) {
    for (int i = 0; i < 4; ++i) introduce(1);
    host.say(wire::Answers{.credit = wire::kMostCredit, .answers = {{next}}});
  }
  const auto told = [this](std::string_view replies) {
    return std::ranges::count(std::next(ends_.begin()), ends_.end(), replies, &End::replies);
  };
  EXPECT_GT(told("WB"), 100);
  EXPECT_EQ(told("WU"), 0);
}

TEST_F(IntroPointTest, ABacklogThatGrewInAPauseOfItsHostIsNotToldBusy) {
  const End& host = enrol(wire::kMostCredit);
  for (int i = 0; i < 50; ++i) introduce(1);
  const End& last = introduce(2);
  clock_.advance(IntroQueue::kLongestWait);
  host.say(wire::Answers{.credit = wire::kMostCredit});
  EXPECT_EQ(last.replies(), "WU");
}

TEST_F(IntroPointTest, AddsNothingToTheQueueOfAHostThatIsLate) {
  const End& host = enrol(5);
  introduce(1);
  introduce(2);
  clock_.advance(IntroQueue::kLively);
  for (int i = 0; i < 30; ++i) introduce(3);
  EXPECT_EQ(forwarded(host).size(), 2U);
  host.say(wire::Answers{.credit = 5, .answers = {{0}}});
  clock_.advance(5ms);
  EXPECT_LT(forwarded(host).size(), 10U);
}

TEST_F(IntroPointTest, ANewCircuitTakesOverARegistration) {
  const End& old_host = enrol();
  const End& stranded = introduce(1);
  const End& host = enrol();
  EXPECT_EQ(old_host.hop, nullptr);
  introduce(2);
  answer(host, wire::Verdict::kAccepted);
  EXPECT_EQ(stranded.replies(), "WA");
  EXPECT_EQ(forwarded(host).size(), 2U);
}

TEST_F(IntroPointTest, AnIllegalMessageClosesOnlyThatCircuit) {
  const std::vector<wire::FromHost> illegal{
      wire::Register{}, wire::Answers{.credit = wire::kMostCredit + 1},
      wire::Answers{.answers = {{7, wire::Verdict::kAccepted}}},
      wire::Answers{.refusals = {{0, Bytes(wire::kMostSealedRefusal + 1)}}}};
  for (const wire::FromHost& message : illegal) {
    const End& host = enrol();
    const End& client = introduce(1);
    host.say(message);
    EXPECT_EQ(host.hop, nullptr);
    EXPECT_EQ(client.replies(), "WU");
  }
  const End& host = enrol();
  const End& talker = introduce(1);
  talker.hop->on_message(Bytes{1});
  EXPECT_EQ(talker.hop, nullptr);
  EXPECT_EQ(connect(wire::Introduce{token_, {}, Bytes(wire::kMostSealedIntroduction + 1)}).hop,
            nullptr);
  const End& dawdler = connect(wire::Attend{});
  answer(host, wire::Verdict::kAccepted);
  clock_.advance(11s);
  EXPECT_EQ(dawdler.hop, nullptr);
  EXPECT_NE(host.hop, nullptr);
}

TEST(IntroPrice, RisesWhileItsPayersAreTurnedAwayAndThenFalls) {
  ManualScheduler clock;
  Random random(1);
  IntroPrice price(clock, random);
  const auto run = [&](Duration span, puzzle::Effort paid) {
    for (; span > 0s; span -= 50ms) {
      price.turn_away(paid);
      clock.advance(50ms);
    }
    return price.turn_away(0).effort;
  };
  EXPECT_EQ(run(10s, 0), IntroPrice::kLeastEffort);
  EXPECT_EQ(run(50ms, puzzle::kMaxEffort), IntroPrice::kLeastEffort + 1);
  EXPECT_EQ(run(3s, 11), 12);
  EXPECT_EQ(run(20s, 11), 12);
  EXPECT_EQ(run(8s, 0), IntroPrice::kLeastEffort);
}

}  // namespace
}  // namespace lh::points
