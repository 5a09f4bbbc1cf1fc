#include <gtest/gtest.h>

#include "support/test_network.h"
#include "wire/cell.h"
#include "wire/codec.h"
#include "wire/feed.h"
#include "wire/fragments.h"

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

TEST_F(ChainTest, StepsGiveEveryHeaderAndAnyChangedByteIsRefused) {
  follower_.adopt(grow());
  grow();
  network_.extend(time_ += 8s);
  replace_authorities();
  grow();
  const Bytes update = network_.chain.update_from(1, Chain::Form::kShortest);
  EXPECT_LT(update.size() + 4 * 100, network_.chain.update_from(1).size());
  for (std::size_t at = 0; at < update.size(); ++at) {
    Bytes changed = update;
    changed[at] ^= 0x04;
    ASSERT_NE(follower_.adopt(changed), Adoption::kAdopted) << at;
    ASSERT_FALSE(follower_.forked()) << at;
  }
  ASSERT_EQ(follower_.adopt(update), Adoption::kAdopted);
  EXPECT_EQ(follower_.update_from(1), network_.chain.update_from(1));
  // As when the other guard has brought most of them.
  grow();
  EXPECT_EQ(follower_.adopt(network_.chain.update_from(1, Chain::Form::kShortest)),
            Adoption::kAdopted);
}

TEST_F(ChainTest, TooManyStepsDoNotDecode) {
  for (const std::size_t count : {wire::kMostSteps, wire::kMostSteps + 1}) {
    const Bytes update =
        wire::encode(wire::Update{.body = wire::Steps{std::vector<wire::Step>(count)}});
    EXPECT_EQ(wire::decode<wire::Update>(update).has_value(), count == wire::kMostSteps);
  }
}

TEST_F(ChainTest, EntriesThatStepsCannotGiveKeepTheirHeaders) {
  follower_.adopt(grow());
  wire::Entry entry = network_.chain.draft(time_, {});
  entry.header.extensions.set(wire::may_ignore(4), Bytes(32));
  network_.chain.adopt(network_.chain.seal(entry, network_.certify(entry.header)));
  const auto follow = [&] {
    return follower_.adopt(network_.chain.update_from(follower_.rank(), Chain::Form::kShortest));
  };
  EXPECT_EQ(follow(), Adoption::kAdopted);
  network_.extend(time_ += 2min);
  EXPECT_EQ(follow(), Adoption::kAdopted);
  std::vector<wire::Change> crowd;
  while (crowd.size() < 500) crowd.emplace_back(draw_relay(random_));
  follower_.adopt(network_.extend(time_, crowd));
  for (std::size_t i = 0; i <= wire::kMostSteps; ++i) network_.extend(time_ += 1s);
  ASSERT_TRUE(network_.chain.remembers(follower_.rank()));
  EXPECT_EQ(follow(), Adoption::kAdopted);
}

// What a client is sent in one rest, at the worst moments of a cut.
TEST_F(ChainTest, NinetyRelaysThatLeaveOrReturnFitInOneCell) {
  std::vector<wire::Change> changes;
  while (changes.size() < 600) changes.emplace_back(draw_relay(random_));
  changes.insert(changes.end(), {wire::BeginDraw{{Period{5}}}, wire::EndDraw{}});
  follower_.adopt(network_.extend(time_, changes));
  const std::vector lost(follower_.roster()->relays().begin() + 100,
                         follower_.roster()->relays().begin() + 190);
  const auto in_thirty_entries = [&](const auto& change_to) {
    for (std::size_t i = 0; i < lost.size(); i += 3)
      network_.extend(time_ += 1s, change_to(lost[i], lost[i + 1], lost[i + 2]));
    const Bytes update = network_.chain.update_from(follower_.rank(), Chain::Form::kShortest);
    EXPECT_EQ(follower_.adopt(update), Adoption::kAdopted);
    EXPECT_LE(wire::encode(wire::UpdatePart{0, update}).size() + wire::kFragmentHeader,
              kCellBodySize);
  };
  using Changes = std::vector<wire::Change>;
  in_thirty_entries([](const auto&... relay) { return Changes{wire::MarkDown{relay.id}...}; });
  EXPECT_EQ(follower_.roster()->count(Purpose::kAny), 510);
  const std::vector<Arc> arcs = follower_.roster()->ring(Period{5})->arcs_of(lost[0].id);
  follower_.adopt(network_.extend(time_, {wire::ReplaceSeats{Period{5}, lost[0].id, {arcs[1]}}}));
  EXPECT_TRUE(follower_.roster()->ring(Period{5})->sits_on(lost[0].id, arcs[0]));
  EXPECT_FALSE(follower_.roster()->ring(Period{5})->sits_on(lost[0].id, arcs[1]));
  in_thirty_entries([](const auto&... relay) {
    return Changes{wire::RemoveMembers{Period{5}, {relay.id...}}};
  });
  EXPECT_FALSE(follower_.roster()->ring(Period{5})->has(lost.back().id));
  in_thirty_entries([](const auto&... relay) {
    return Changes{wire::MarkUp{relay.id, relay.incarnation}...};
  });
  EXPECT_EQ(follower_.roster()->count(Purpose::kAny), 600);
}

TEST_F(ChainTest, AListedRelaysNewLineCostsOnlyWhatChanged) {
  RelayInfo relay = draw_relay(random_);
  network_.extend(time_, {relay, draw_relay(random_)});
  const auto cost = [&](const wire::Change& change) {
    const std::size_t size = network_.chain.draft(time_, {change}).changes.size();
    network_.extend(time_, {change});
    EXPECT_EQ(*network_.chain.roster()->find(relay.id), relay);
    return size;
  };
  relay.handshake_key = random_.draw<DhPublic>();
  EXPECT_LT(cost(relay), 40);
  relay.guard = false;
  EXPECT_LT(cost(relay), 10);
  relay.incarnation = random_.draw<Incarnation>();
  EXPECT_LT(cost(wire::MarkUp{relay.id, relay.incarnation}), 14);
  relay.addresses.push_back(loopback(9));
  EXPECT_LT(cost(relay), 50);
  relay.addresses.pop_back();
  EXPECT_LT(cost(relay), 30);
  EXPECT_LT(cost(relay), 10);
}

TEST_F(ChainTest, AShortChangeThatDoesNotFitDoesNothing) {
  grow();
  const auto before = network_.chain.roster()->relays();
  network_.extend(time_, {wire::MarkDownAt{{1}}, wire::DropRelayAt{9},
                          wire::RemoveMembersAt{3, {0}}, wire::ReplaceSeatsAt{3, 0, 1},
                          wire::AmendAt{0, 200, 200}, wire::AmendAt{0, 40, 0, {1}},
                          wire::AmendAt{0, 0, 0, wire::encode(draw_relay(random_))}});
  EXPECT_EQ(network_.chain.roster()->height(), 2);
  EXPECT_EQ(network_.chain.roster()->relays(), before);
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
