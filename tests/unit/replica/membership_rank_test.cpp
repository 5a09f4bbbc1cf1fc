#include <gtest/gtest-spi.h>

#include "membership_fixture.h"

namespace lh::members {
namespace {

TEST_F(MembershipTest, ARestartDropsItsOwnLastRunAndNobodyElses) {
  const Membership& killed = start(kPlain, 7);
  silent.insert(&killed);
  const Membership& restarted = start(kPlain, 7);
  EXPECT_EQ(order(), "2");
  EXPECT_EQ(restarted.self().priority, killed.self().priority);
  EXPECT_TRUE(has_restarted(descriptor, killed.self().id));
  silent.insert(&restarted);
  start(kPlain, 8);
  EXPECT_EQ(order(), "3 2");
  EXPECT_FALSE(has_restarted(descriptor, restarted.self().id));
}

TEST_F(MembershipTest, ADrainingRunThatAFullDescriptorLeavesOutIsNotTakenForDead) {
  Membership& old = start(kShared, 100);
  while (all.size() < kMostInstances) start(kShared);
  start(kShared, 100);
  old.set_fitness(Fitness::kLeaving);
  settle();
  ASSERT_EQ(find_instance(descriptor, old.self().id), nullptr);
  EXPECT_FALSE(has_restarted(descriptor, old.self().id));
}

TEST_F(MembershipTest, ACrashedRunKeepsNoWellHostOutOfAFullDescriptor) {
  while (all.size() < kMostInstances) start(kShared);
  silent.insert(&all.back());
  start(kShared, all.back().self().id.host);
  for (const Membership& one : all) {
    EXPECT_TRUE(silent.contains(&one) || find_instance(one.contents(), one.self().id) != nullptr);
  }
}

TEST_F(MembershipTest, AReplacementTakesThePlaceOfItsLastRun) {
  ServiceConfig replacing = kPlain;
  replacing.replaces = true;
  start(kPlain, 7);
  start(kPlain, 8);
  start(replacing, 8);
  EXPECT_EQ(order(), "1 3 2");
  start(replacing, 7);
  EXPECT_EQ(roles(), "---S");
  EXPECT_EQ(order(), "4 1 3 2");
}

TEST_F(MembershipTest, NoReplacementPassesAHostThatStartedAtTheSameMoment) {
  ServiceConfig replacing = kPlain;
  replacing.replaces = true;
  Membership& one = add(kPlain, 7);
  Membership& other = add(kPlain, 8);
  for (Membership* next : {&one, &other, &one, &other}) step(*next);
  settle();
  ASSERT_EQ(one.self().priority, other.self().priority);
  ASSERT_EQ(roles(), "-S");
  for (const std::uint32_t host : {7, 8, 7, 7, 7}) {
    start(replacing, host);
    EXPECT_EQ(tiers(descriptor).at(0).at(0).id.host, 8U);
  }
  EXPECT_EQ(roles(), "---S---");
}

TEST_F(MembershipTest, ANewcomerThatSharesDoesNotInheritADeadHostsRank) {
  const Membership& dead = start(kShared);
  Membership& second = start(kPlain);
  silent.insert(&dead);
  watch(second, dead);
  start(kShared);
  EXPECT_EQ(roles(), "xS-");
}

// A known issue: the promise is expected to fail. Visitors then give their sessions up.
TEST_F(MembershipTest, ACloneCanPassForTheRestartOfAnOriginalThatIsCutOff) {
  const Membership& original = start(kPlain, 7);
  silent.insert(&original);
  start(kPlain, 7);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_restarted(descriptor, original.self().id)),
                          "has_restarted");
}

}  // namespace
}  // namespace lh::members
