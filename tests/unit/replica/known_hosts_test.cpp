// Which hosts a `revoke` waits for.
#include "membership_fixture.h"
#include "replica/knock.h"
#include "wire/codec.h"
#include "wire/session.h"

namespace lh::members {
namespace {

constexpr DhPublic kAlice{{1}};
constexpr DhPublic kBob{{2}};

class KnownHosts : public MembershipTest {
 protected:
  // Those without an instance, once every instance has confirmed.
  Hosts awaited_by_a_revoke_at(Membership& host) {
    revoke(host, kAlice, now);
    settle();
    // It asks again, as its wait does.
    for (const InstanceId& id : host.unconfirmed().instances) knock(host, id);
    EXPECT_TRUE(host.unconfirmed().instances.empty());
    Hosts hosts = host.unconfirmed().hosts;
    std::ranges::sort(hosts);
    return hosts;
  }
  void stop(Membership& host, Membership& leader) {
    host.set_fitness(Fitness::kLeaving);
    settle();
    silent.insert(&host);
    watch(leader, host);
  }
};

TEST_F(KnownHosts, IncludeAStandbyThatOnlyTheLeaderHasMet) {
  Membership& leader = start(kPlain);
  Membership& one = add(kStandby);
  Membership& other = add(kStandby);
  step(one);
  step(other);
  settle();
  stop(other, leader);
  ASSERT_EQ(one.siblings().size(), 1U);
  EXPECT_EQ(awaited_by_a_revoke_at(one), Hosts{other.self().id.host});
}

TEST_F(KnownHosts, IncludeAllThatAnotherHostMetEarlier) {
  Membership& leader = start(kPlain);
  Hosts earlier;
  for (std::uint32_t host = 100; host < 200; ++host)
    leader.record().note_host(earlier.emplace_back(host));
  EXPECT_EQ(awaited_by_a_revoke_at(start(kStandby)), earlier);
}

TEST_F(KnownHosts, AreToldBeforeARevocationIsConfirmed) {
  Membership& leader = start(kPlain);
  Membership& standby = start(kStandby);
  leader.record().note_host(100);
  revoke(standby, kAlice, now);
  knock(standby, leader.self().id);
  EXPECT_EQ(standby.unconfirmed().instances, std::vector{leader.self().id});
}

TEST_F(KnownHosts, IncludeOneThatOnlyAnnouncedItself) {
  Membership& leader = start(kPlain);
  Membership& late = add(kTakeOver);
  step(late);
  ASSERT_TRUE(late.knock_for(leader.self().id).from.points.empty());
  knock(late, leader.self().id);
  silent.insert(&late);
  EXPECT_EQ(awaited_by_a_revoke_at(leader), Hosts{late.self().id.host});
}

TEST_F(KnownHosts, IncludeOneThatWasMetWhileTheServiceWasPublic) {
  Membership& leader = start({});
  Membership& standby = start({.precedence = Precedence::kStandby});
  stop(standby, leader);
  record_of(leader).set_mode(kPlain.clients);
  reload(leader, kPlain);
  EXPECT_EQ(awaited_by_a_revoke_at(leader), Hosts{standby.self().id.host});
}

TEST_F(KnownHosts, LeaveOutOneThatWasGivenUpThoughAnotherHostNamesIt) {
  Membership& leader = start(kPlain);
  leader.record().note_host(100);
  ASSERT_EQ(leader.forget_silent_hosts(), Hosts{100});
  add(kStandby).record().note_host(100);
  EXPECT_EQ(awaited_by_a_revoke_at(leader), Hosts());
}

TEST_F(KnownHosts, LeaveOutOneThatWasGivenUpThoughADescriptorListsARunThatWasDropped) {
  Membership& leader = start(kPlain);
  Membership& standby = start(kStandby);
  const DescriptorContents stale = descriptor;
  stop(standby, leader);
  ASSERT_EQ(leader.forget_silent_hosts(), Hosts{standby.self().id.host});
  leader.merge(stale);
  EXPECT_EQ(awaited_by_a_revoke_at(leader), Hosts());
}

TEST_F(KnownHosts, FitInTheFullestKnock) {
  Membership& leader = start(kPlain);
  const InstanceId standby = start(kStandby).self().id;
  leader.set_points(std::vector<ListedPoint>(kSmallPrivatePoints));
  leader.note_replaced(7);
  leader.further_loops = [] { return Hosts(7); };
  for (std::uint8_t number = 100; number < 200; ++number) {
    leader.record().note_host(number);
    revoke(leader, {{number}}, now);
  }
  const wire::Knock knock = leader.knock_for(standby);
  ASSERT_EQ(hosts_in(knock).size(), wire::OtherHosts::kMost);
  EXPECT_EQ(seal_knock({}, {}, knock).size(), wire::kHelloSize);
}

TEST_F(MembershipTest, AHostThatDoesNotShareKnowsThatItLacksAClient) {
  Membership& leader = start({.clients = ClientKeys{kAlice}});
  Membership& standby = start(kStandby);
  const auto list = [&](const ClientKeys& keys) {
    reload(standby, {.clients = keys, .precedence = Precedence::kStandby});
    settle();
    return std::pair(leader.otherwise_listed() != nullptr, standby.otherwise_listed() != nullptr);
  };
  EXPECT_EQ(list({}), std::pair(false, true));
  EXPECT_EQ(list({kBob}), std::pair(true, true));
  EXPECT_EQ(list({kAlice, kBob}), std::pair(true, false));
  EXPECT_EQ(list({kAlice}), std::pair(false, false));
}

}  // namespace
}  // namespace lh::members
