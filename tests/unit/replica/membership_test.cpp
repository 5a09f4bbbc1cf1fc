#include "membership_fixture.h"
#include "replica/knock.h"
#include "service/other_hosts.h"
#include "wire/session.h"

namespace lh::members {
namespace {

TEST_F(MembershipTest, WhoServesFollowsFromTheOptionsAndTheOrderOfStarting) {
  struct Case {
    std::vector<ServiceConfig> hosts;
    std::string roles, order;
  };
  for (const auto& [hosts, expected, tried] : std::vector<Case>{
           {{kPlain}, "S", "1"},
           {{kStandby}, "S", "1"},
           {{kPlain, kPlain, kPlain}, "S--", "1 2 3"},
           {{kPlain, kStandby, kPlain}, "S--", "1 3 2"},
           {{kStandby, kStandby, kPlain}, "--S", "3 1 2"},
           {{kPlain, kTakeOver, kTakeOver}, "--S", "3 2 1"},
           {{kTakeOver, kPlain}, "S-", "1 2"},
           {{kShared, kShared, kShared}, "SSS", "123"},
           {{kShared, kPlain}, "S-", "1 2"},
           {{kPlain, kShared, kShared}, "S--", "1 23"},
           {{kShared, kPlain, kShared}, "S-S", "13 2"},
           {{kShared, kShared, kTakeOver}, "--S", "3 12"},
           {{kPlain, kShared, as(Precedence::kTakeOver, true)}, "-SS", "23 1"},
           {{kShared, as(Precedence::kStandby, true)}, "S-", "1 2"},
       }) {
    all.clear();
    descriptor = {};
    written_by = nullptr;
    started = 0;
    for (const ServiceConfig& config : hosts) start(config);
    EXPECT_EQ(roles(), expected) << tried;
    EXPECT_EQ(order(), tried);
  }
}

TEST_F(MembershipTest, TwoThatStartTogetherSettleOnOne) {
  for (Membership* one : {&add(kPlain), &add(kPlain)}) one->note_looked(one->edition(), true);
  // The second is shown the first's descriptor when it publishes its own.
  step(all.front());
  step(all.back());
  knock(all.back(), all.front().self().id);
  settle();
  EXPECT_EQ(roles(), "-S");
  EXPECT_EQ(order(), "2 1");
}

TEST_F(MembershipTest, OneThatCouldNotLookRanksItselfByTheFirstDescriptorThatItIsShown) {
  start(kPlain);
  Membership& blind = add(kPlain);
  blind.note_looked(blind.edition(), false);
  blind.merge(descriptor);
  knock(blind, all.front().self().id);
  settle();
  EXPECT_EQ(roles(), "S-");
}

TEST_F(MembershipTest, ASilentHostIsTriedLastUntilItIsBack) {
  Membership& first = start(kPlain);
  Membership& standby = start(kStandby);
  silent.insert(&first);
  watch(standby, first);
  EXPECT_EQ(roles(), "xS");
  EXPECT_EQ(order(), "2 1");
  silent.clear();
  first.note_absence(false);
  settle();
  EXPECT_EQ(roles(), "S-");
  EXPECT_EQ(order(), "1 2");
}

TEST_F(MembershipTest, ASilentEntryIsDroppedInTimeAndItsOwnerCanStillComeBack) {
  Membership& first = start(kPlain);
  Membership& standby = start(kStandby);
  silent.insert(&first);
  watch(standby, first);
  standby.drop_expired(now + 10min - 1s);
  EXPECT_EQ(standby.siblings().size(), 1U);
  standby.drop_expired(now + 11min);
  settle();
  EXPECT_EQ(order(), "2");
  silent.clear();
  first.note_absence(true);
  settle();
  EXPECT_EQ(roles(), "S-");
  EXPECT_EQ(order(), "1 2");
}

TEST_F(MembershipTest, NoDescriptorTakesAServingHostOffTheAir) {
  Membership& lone = start(kPlain);
  lone.merge({{{.id = {9, 9}, .priority = {.rank = ~0U}, .points = {{}}}}});
  EXPECT_EQ(roles(), "S");
  EXPECT_TRUE(lone.owes(lone.siblings().begin()->second));
}

TEST_F(MembershipTest, OneThatTakesOverIsInTheDescriptorBeforeTheOtherStops) {
  const Membership& first = start(kPlain);
  Membership& second = add(kTakeOver);
  while (first.role() == Role::kServing) ASSERT_TRUE(step(second));
  EXPECT_EQ(order(), "2 1");
}

TEST_F(MembershipTest, AnUnwellHostYieldsOnlyToOneThatIsWell) {
  Membership& first = start(kPlain);
  const int before = revisions;
  first.set_fitness(Fitness::kUnwell);
  settle();
  EXPECT_EQ(roles(), "S");
  EXPECT_EQ(revisions, before);
  Membership& standby = start(kStandby);
  EXPECT_EQ(roles(), "-S");
  for (const auto& [host, fitness, expected] :
       {std::tuple(&standby, Fitness::kUnwell, "S-"), std::tuple(&standby, Fitness::kWell, "-S"),
        std::tuple(&first, Fitness::kWell, "S-")}) {
    host->set_fitness(fitness);
    settle();
    EXPECT_EQ(roles(), expected);
    EXPECT_EQ(order(), expected[0] == 'S' ? "1 2" : "2 1");
  }
  silent.insert(&standby);
  first.set_fitness(Fitness::kUnwell);
  settle();
  EXPECT_EQ(roles(), "Sx");
}

TEST_F(MembershipTest, OneWhoseFitnessIsUnknownDisplacesNobody) {
  start(kPlain);
  Membership& second = all.emplace_back(InstanceId{2, 2}, kTakeOver, record_for(kTakeOver));
  second.set_points({{}});
  settle();
  EXPECT_EQ(roles(), "SL");
  second.note_fitness_known();
  settle();
  EXPECT_EQ(roles(), "-S");
}

TEST_F(MembershipTest, OneThatLeavesSeesThatAnotherServes) {
  Membership& first = start(kPlain);
  Membership& standby = start(kStandby);
  first.set_fitness(Fitness::kLeaving);
  EXPECT_FALSE(first.handed_over());
  settle();
  EXPECT_TRUE(first.handed_over());
  EXPECT_EQ(order(), "2");
  EXPECT_NE(find_instance(descriptor, first.self().id), nullptr);
  silent.insert(&first);
  watch(standby, first);
  EXPECT_EQ(descriptor.instances.size(), 1U);
  standby.set_fitness(Fitness::kLeaving);
  EXPECT_TRUE(standby.handed_over());
}

TEST_F(MembershipTest, AFloodedHostIsLeftToServe) {
  const Membership& first = start(kPlain);
  Membership& second = add(kPlain);
  step(second);
  second.note_busy(first.self().id, second.edition());
  EXPECT_EQ(roles(), "S-");
  second.note_busy(first.self().id, second.edition());
  EXPECT_FALSE(second.owes(second.siblings().begin()->second));
}

TEST_F(MembershipTest, AReloadChangesWhoServes) {
  Membership& first = start(kPlain);
  Membership& second = start(kStandby);
  for (const auto& [host, config, expected] :
       {std::tuple(&second, kPlain, "S-"), std::tuple(&second, kTakeOver, "-S"),
        std::tuple(&second, kPlain, "-S"), std::tuple(&second, kShared, "-S"),
        std::tuple(&first, kShared, "SS"), std::tuple(&first, kStandby, "-S")}) {
    reload(*host, config);
    settle();
    EXPECT_EQ(roles(), expected);
  }
}

TEST_F(MembershipTest, ARevocationReachesAllAndNamesThoseThatItHasNot) {
  const DhPublic client{{1}};
  Membership& first = start(kPlain);
  Membership& second = start(kStandby);
  Membership& away = start(kStandby);
  silent.insert(&away);
  revoke(second, client, now);
  EXPECT_EQ(second.unconfirmed().instances.size(), 2U);
  settle();
  EXPECT_TRUE(first.revocations().has(client));
  EXPECT_EQ(second.unconfirmed().instances, std::vector{away.self().id});

  // Only the descriptor is left to tell the third.
  silent = {&first, &second};
  watch(away, first);
  while (away.role() != Role::kServing) watch(away, second);
  EXPECT_TRUE(away.revocations().has(client));
}

TEST_F(MembershipTest, AHostThatIsLongGoneIsUnconfirmedUntilItIsForgotten) {
  Membership& first = start(kPlain);
  const Membership& gone = start(kStandby);
  silent.insert(&gone);
  watch(first, gone);
  first.drop_expired(now + 1h);
  revoke(first, {{1}}, now);
  EXPECT_EQ(first.unconfirmed().hosts, std::vector{gone.self().id.host});
  first.forget_silent_hosts();
  EXPECT_TRUE(first.unconfirmed().empty());
}

TEST_F(MembershipTest, ARevocationWaitsForASilentCloneAndNotForTheRunThatWasReplaced) {
  start(kPlain);
  const Membership& clone = start(kStandby, 7);
  const Membership& old = start(kStandby, 7);
  Membership& successor = start(kStandby, 7);
  successor.note_replaced(old.self().id.start);
  silent = {&clone, &old};
  watch(successor, clone);
  watch(successor, old);
  revoke(successor, {{1}}, now);
  settle();
  EXPECT_EQ(successor.unconfirmed().instances, std::vector{clone.self().id});
}

TEST_F(MembershipTest, AHostConfirmsOnlyOnceItHasToldItsEarlierRuns) {
  Membership& own = start(kShared);
  Membership& other = start(kShared);
  other.owes_news = [] { return true; };
  revoke(own, {{1}}, now);
  settle();
  EXPECT_EQ(own.unconfirmed().instances, std::vector{other.self().id});
  other.owes_news = [] { return false; };
  watch(own, other);
  EXPECT_TRUE(own.unconfirmed().empty());
}

TEST_F(MembershipTest, AnEndedLoopIsUnconfirmedOnlyUntilItsHostHasConfirmed) {
  Membership& own = start(kShared);
  const Membership& loop = start(kShared, 8);
  Membership& other = add(kShared, 7);
  other.further_loops = [] { return Hosts{8}; };
  settle();
  silent = {&loop, &other};
  watch(own, loop);
  revoke(own, {{1}}, now);
  EXPECT_EQ(own.unconfirmed().instances.size(), 2U);
  silent = {&loop};
  settle();
  EXPECT_TRUE(own.unconfirmed().empty());
  own.drop_expired(now + 1h);
  EXPECT_TRUE(own.unconfirmed().empty());

  // It may have been a thief, and the loop an honest host.
  silent.insert(&other);
  watch(own, other);
  own.drop_expired(now + 1h);
  EXPECT_EQ(own.unconfirmed().hosts, (Hosts{7, 8}));
}

TEST_F(MembershipTest, AFullKnockHasTheSizeOfAHello) {
  Membership& host = start(kPlain);
  host.further_loops = [] { return Hosts(kMostLoops - 1, UINT32_MAX); };
  host.note_replaced(UINT32_MAX);
  for (std::uint8_t client = 0; client < 200; ++client) revoke(host, {{client}}, now);
  for (std::size_t points = 1; points <= kSmallPoints; ++points) {
    host.set_points(std::vector<ListedPoint>(points));
    EXPECT_EQ(seal_knock({}, {}, host.knock_for(Instance())).size(), wire::kHelloSize) << points;
  }
}

TEST_F(MembershipTest, NoRevocationWaitsForTheDeadRunOfAHostThatWasOnceReplaced) {
  Membership& own = start(kShared);
  Membership& replaced = start(kShared, 7);
  const Membership& killed = start(kShared, 7);
  replaced.set_fitness(Fitness::kLeaving);
  settle();
  silent = {&replaced, &killed};
  start(kShared, 7);
  watch(own, replaced);
  watch(own, killed);
  revoke(own, {{1}}, now);
  settle();
  EXPECT_TRUE(own.unconfirmed().empty());
}

TEST_F(MembershipTest, NoRevocationWaitsForTwoRunsThatWereKilledInTheMiddleOfAReplacement) {
  Membership& own = start(kShared);
  const Membership& lender = start(kShared, 7);
  Membership& successor = add(kShared, 7);
  successor.note_replaced(lender.self().id.start);
  settle();
  watch(own, lender);
  silent = {&lender, &successor};
  start(kShared, 7);
  watch(own, lender);
  watch(own, successor);
  revoke(own, {{1}}, now);
  settle();
  EXPECT_TRUE(own.unconfirmed().empty());
}

TEST_F(MembershipTest, NoRevocationWaitsForASuccessorThatFailed) {
  Membership& other = start(kShared);
  Membership& lender = start(kShared, 7);
  Membership& failed = add(kShared, 7);
  failed.note_replaced(lender.self().id.start);
  settle();
  watch(other, lender);
  silent = {&failed};
  for (Membership* host : {&lender, &other}) watch(*host, failed);
  for (Membership* host : {&lender, &other}) {
    revoke(*host, {{1}}, now);
    settle();
    EXPECT_TRUE(host->unconfirmed().empty());
  }
}

TEST_F(MembershipTest, AnAllowsQuestionBringsTheRevocationsAndNamesThoseThatGaveNone) {
  Membership& own = start(kPlain);
  Membership& other = start(kStandby);
  const Membership& away = start(kStandby);
  silent = {&away};
  const Membership::Edition asked = own.ask_all();
  EXPECT_EQ(own.unheard(asked).instances.size(), 2U);
  revoke(other, {{1}}, now);
  knock(own, other.self().id);
  EXPECT_EQ(own.unheard(asked).instances.size(), 2U);
  settle();
  EXPECT_TRUE(own.revocations().has({{1}}));
  EXPECT_EQ(own.unheard(asked).instances, std::vector{away.self().id});
}

TEST_F(MembershipTest, AClientIsMissingOnlyIfThereIsAnotherHost) {
  ServiceConfig with_client = kPlain;
  with_client.clients = {DhPublic{{1}}};
  Membership& own = start(with_client);
  reload(own, kPlain);
  EXPECT_TRUE(record_of(own).missing().empty());
  own.record().note_host(own.self().id.host);
  start(kStandby);
  reload(own, with_client);
  reload(own, kPlain);
  EXPECT_EQ(record_of(own).missing().size(), 1U);
}

TEST_F(MembershipTest, AHostThatIsOpenToAllConfirmsNoRevocation) {
  Membership& first = start(kPlain);
  const Membership& open = start({});
  revoke(first, {{1}}, now);
  settle();
  EXPECT_EQ(first.unconfirmed().instances, std::vector{open.self().id});
}

TEST_F(MembershipTest, KnocksCarryMoreRevocationsThanFitInOne) {
  const Membership& first = start(kPlain);
  Membership& second = start(kStandby);
  for (std::uint8_t client = 0; client < 200; ++client) revoke(second, {{client}}, now);
  settle();
  EXPECT_EQ(first.revocations().all().size(), 400U);
  EXPECT_TRUE(second.unconfirmed().empty());
}

TEST_F(MembershipTest, OneThatLacksClientsStandsByThoughBothAreUnwell) {
  ServiceConfig with_client = kShared;
  with_client.clients = {DhPublic{{1}}};
  Membership& first = start(with_client);
  Membership& second = start(kShared);
  for (Membership* host : {&second, &first}) host->set_fitness(Fitness::kUnwell);
  settle();
  EXPECT_EQ(roles(), "S-");
  reload(second, with_client);
  settle();
  EXPECT_EQ(roles(), "SS");
}

TEST_F(MembershipTest, OneThatLacksClientsSharesOnlyOnceItHasThemOrTheyAreRevoked) {
  ServiceConfig with_client = kShared;
  with_client.clients = {DhPublic{{1}}};
  Membership& first = start(with_client);
  Membership& second = start(kShared);
  EXPECT_EQ(roles(), "S-");
  EXPECT_EQ(written_by, &first);
  reload(second, with_client);
  settle();
  EXPECT_EQ(roles(), "SS");

  reload(first, kShared);
  settle();
  EXPECT_EQ(roles(), "-S");
  revoke(first, {{1}}, now);
  settle();
  EXPECT_EQ(second.readers(), kShared.clients);
  EXPECT_EQ(roles(), "SS");
  with_client.clients->push_back({{2}});
  reload(second, with_client);
  settle();
  EXPECT_EQ(second.readers(), Readers({DhPublic{{2}}}));
  EXPECT_EQ(roles(), "-S");
}

TEST_F(MembershipTest, ACopyOfAWholeMachineIsNotTakenForARestart) {
  Membership& first = start(kPlain, 7);
  Membership& third = start(kStandby, 8);
  Membership& copy = start(kPlain, 7);
  watch(third, first);
  silent.insert(&first);
  watch(third, first);
  watch(copy, first);
  EXPECT_EQ(order(), "3 2 1");
  EXPECT_EQ(third.siblings().size(), 2U);
  silent.clear();
  watch(copy, first);
  EXPECT_EQ(roles(), "S--");
}

TEST_F(MembershipTest, AnotherPublishesForAHostThatCannotAndNothingMoves) {
  for (const auto& [config, expected] : {std::pair(kPlain, "S-"), std::pair(kShared, "SS")}) {
    all.clear();
    descriptor = {};
    // Of those that share, the highest would otherwise publish for the rest.
    Membership& first = start(config, 9);
    const Membership& second = start(config, 8);
    cannot_publish = &first;
    first.set_points({{.token = {{9}}}});
    first.set_stuck(true);
    settle();
    EXPECT_EQ(roles(), expected);
    EXPECT_EQ(*find_instance(descriptor, first.self().id), first.self());

    cannot_publish = nullptr;
    first.set_stuck(false);
    settle();
    EXPECT_EQ(written_by, &first);
    EXPECT_EQ(second.may_publish(), config.shared);
  }
}

TEST_F(MembershipTest, ACloneThatStartsWhileTheOriginalIsCutOffStillFindsIt) {
  Membership& original = start(kPlain, 7);
  silent.insert(&original);
  const Membership& clone = start(kPlain, 7);
  silent.clear();
  ASSERT_EQ(clone.dropped_runs(), std::vector{original.self()});
  original.take(clone.knock_for(clone.dropped_runs().front()));
  settle();
  EXPECT_EQ(roles(), "-S");
  EXPECT_EQ(order(), "2 1");
  EXPECT_TRUE(clone.dropped_runs().empty());
}

TEST_F(MembershipTest, TheSeventeenthIsLeftOutAfterAnyThatAreSilent) {
  for (std::size_t i = 0; i <= kMostInstances; ++i) start(kShared);
  EXPECT_EQ(descriptor.instances.size(), kMostInstances);
  EXPECT_EQ(find_instance(descriptor, all.front().self().id), nullptr);
  silent.insert(&all.back());
  watch(*std::next(all.begin()), all.back());
  EXPECT_NE(find_instance(descriptor, all.front().self().id), nullptr);
}

}  // namespace
}  // namespace lh::members
