#include <gtest/gtest.h>

#include "support/test_network.h"
#include "wire/codec.h"

namespace lh {
namespace {

class ChainTest : public testing::Test {
 protected:
  Bytes grow() { return network_.extend(time_ += 1s, {draw_relay(random_)}); }
  void replace_authorities() {
    const auto keys = TestNetwork::draw_keys(random_, 4);
    network_.extend(time_ += 1s, {wire::SetAuthorities{TestNetwork::cards_of(keys)}});
    network_.keys = keys;
  }
  Adoption catch_up(Chain& chain) {
    return chain.adopt(network_.chain.update_from(chain.roster()->height()));
  }

  Random random_{1};
  WallTime time_{1'800'000'000s};
  TestNetwork network_{random_, 4, test_parameters(5)};
  Chain follower_{network_.file};
};

TEST_F(ChainTest, EntriesAndSnapshotsReachTheSameRoster) {
  for (int i = 0; i < 30; ++i) grow();
  network_.extend(time_, {wire::BeginDraw{{Period{5}}}, wire::EndDraw{}});
  ASSERT_EQ(catch_up(follower_), Adoption::kAdopted);
  const NodeId gone = follower_.roster()->relays()[0].id;
  network_.extend(time_, {wire::MarkDown{gone}, wire::RemoveMembers{Period{5}, {gone}}});
  grow();
  EXPECT_LT(network_.chain.update_from(31).size(), 1000);
  Chain newcomer(network_.file);
  for (Chain* chain : {&follower_, &newcomer}) {
    EXPECT_EQ(catch_up(*chain), Adoption::kAdopted);
    EXPECT_EQ(chain->head(), network_.chain.head());
    EXPECT_FALSE(chain->roster()->up(gone));
    EXPECT_FALSE(chain->roster()->ring(Period{5})->has(gone));
    EXPECT_EQ(catch_up(*chain), Adoption::kNothingNew);
  }
}

TEST_F(ChainTest, AnyChangedByteIsRefused) {
  follower_.adopt(grow());
  grow();
  grow();
  for (const Height from : {0, 1}) {
    const Bytes update = network_.chain.update_from(from);
    for (std::size_t at = 0; at < update.size(); ++at) {
      Bytes changed = update;
      changed[at] ^= 0x04;
      ASSERT_NE(follower_.adopt(changed), Adoption::kAdopted) << at;
      ASSERT_FALSE(follower_.forked()) << at;
    }
  }
  EXPECT_EQ(catch_up(follower_), Adoption::kAdopted);
}

TEST_F(ChainTest, ACertificateNeedsAQuorumOfThisNetwork) {
  const wire::Entry entry = network_.chain.draft(time_, {});
  wire::Certificate certificate = network_.certify(entry.header);
  certificate.votes[2] = certificate.votes[1];
  EXPECT_EQ(follower_.adopt(network_.chain.seal(entry, certificate)), Adoption::kInvalid);
  certificate.votes.pop_back();
  EXPECT_EQ(follower_.adopt(network_.chain.seal(entry, certificate)), Adoption::kInvalid);
  grow();
  Chain other({network_.file.authorities, test_parameters(6)});
  EXPECT_EQ(catch_up(other), Adoption::kInvalid);
}

TEST_F(ChainTest, AnOldNetworkFileFollowsEveryHandover) {
  follower_.adopt(grow());
  replace_authorities();
  grow();
  replace_authorities();
  EXPECT_EQ(catch_up(follower_), Adoption::kAdopted);
  grow();
  EXPECT_EQ(catch_up(follower_), Adoption::kAdopted);
  Chain newcomer(network_.file);
  EXPECT_EQ(newcomer.adopt(follower_.update_from(0)), Adoption::kAdopted);
  EXPECT_EQ(newcomer.roster()->authorities(), TestNetwork::cards_of(network_.keys));
}

TEST_F(ChainTest, RetiredKeysProveNothingToANodeThatSawThemGo) {
  TestNetwork retired = network_;
  replace_authorities();
  catch_up(follower_);
  for (int i = 0; i < 3; ++i) retired.extend(time_);
  EXPECT_EQ(follower_.adopt(retired.chain.update_from(0)), Adoption::kInvalid);
}

TEST_F(ChainTest, APeerPastTheHistoryGetsASnapshot) {
  follower_.adopt(grow());
  for (int i = 0; i < 2; ++i) {
    std::vector<wire::Change> crowd;
    while (crowd.size() < 2500) crowd.emplace_back(draw_relay(random_));
    network_.extend(time_, crowd);
  }
  EXPECT_FALSE(network_.chain.remembers(1));
  EXPECT_TRUE(network_.chain.remembers(2));
  EXPECT_EQ(catch_up(follower_), Adoption::kAdopted);
}

TEST_F(ChainTest, ASmallNetworkKeepsAShortHistory) {
  grow();
  for (int i = 0; i < 300; ++i) network_.extend(time_ += 10s, {});
  EXPECT_FALSE(network_.chain.remembers(1));
  EXPECT_TRUE(network_.chain.remembers(200));
}

TEST_F(ChainTest, TheLargestRosterFitsInOneUpdate) {
  std::vector<wire::Change> changes;
  while (changes.size() < 2 * kMostRelays) {
    RelayInfo relay = draw_relay(random_);
    relay.addresses.push_back(loopback(1));
    changes.emplace_back(Ruling{relay.id, false, true, Family{}});
    changes.emplace_back(relay);
  }
  const auto id_of = [](const wire::Change& change) {
    return change.index() == 0 ? std::get<RelayInfo>(change).id : std::get<Ruling>(change).id;
  };
  std::ranges::sort(changes, {}, id_of);
  changes.insert(changes.end(), {wire::BeginDraw{{Period{1}, Period{2}, Period{3}, Period{4}}},
                                 wire::EndDraw{}, wire::BeginDraw{{Period{5}}}});
  network_.extend(time_, changes);
  EXPECT_EQ(catch_up(follower_), Adoption::kAdopted);
}

}  // namespace
}  // namespace lh
