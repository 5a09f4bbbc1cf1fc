#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "roster/view.h"
#include "support/manual_scheduler.h"
#include "support/temp_folder.h"
#include "support/test_network.h"
#include "wire/codec.h"

namespace lh {
namespace {

// Two branches that part after a few entries, and a node that has followed up to there.
class Fork : public testing::Test {
 protected:
  Fork() {
    grow(left_, 3);
    left_.extend(time_, {wire::BeginDraw{{Period{5}}}, wire::EndDraw{}});
    right_ = left_;
    take(node_, left_.chain);
  }

  void grow(TestNetwork& branch, int entries) {
    while (entries-- > 0) branch.extend(time_ += 1s, {draw_relay(random_)});
  }
  // The first of its authorities, who are those that sign.
  void replace(TestNetwork& branch, std::size_t count) {
    auto keys = branch.keys;
    std::ranges::copy(TestNetwork::draw_keys(random_, count), keys.begin());
    std::ranges::sort(keys, {}, &NodeKey::public_key);
    branch.extend(time_ += 1s, {wire::SetAuthorities{TestNetwork::cards_of(keys)}});
    branch.keys = keys;
  }
  void hand_over(TestNetwork& branch) { replace(branch, 4); }
  static Adoption take(Chain& to, const Chain& from) {
    return to.adopt(from.update_from(to.rank()));
  }
  void fork_node() {
    grow(left_, 2);
    grow(right_, 5);
    take(node_, left_.chain);
    ASSERT_EQ(take(node_, right_.chain), Adoption::kForked);
  }

  Random random_{1};
  WallTime time_{1'800'000'000s};
  TestNetwork left_{random_, 4, test_parameters(5)};
  TestNetwork right_ = left_;
  Chain node_{left_.file};
};

TEST_F(Fork, ItIsSeenWhicheverBranchIsLonger) {
  grow(left_, 4);
  take(node_, left_.chain);
  for (int length = 1; length < 8; ++length) {
    grow(right_, 1);
    Chain node = node_;
    EXPECT_EQ(take(node, right_.chain), Adoption::kForked) << length;
    EXPECT_EQ(node.head(), left_.chain.head());
  }
}

TEST_F(Fork, ALongerBranchSeesOneThatHasHandedOver) {
  grow(left_, 9);
  hand_over(right_);
  grow(right_, 2);
  EXPECT_EQ(take(left_.chain, right_.chain), Adoption::kForked);
}

TEST_F(Fork, ItIsSeenWhenBothSidesHaveRestartedSince) {
  grow(left_, 40);
  grow(right_, 200);
  const auto restarted = [&](const Chain& before) {
    Chain chain(left_.file);
    take(chain, before);
    return chain;
  };
  Chain lower = restarted(left_.chain);
  Chain higher = restarted(right_.chain);
  EXPECT_EQ(take(higher, lower), Adoption::kForked);
  EXPECT_EQ(take(lower, restarted(right_.chain)), Adoption::kForked);
}

// A branch that is far behind, and the other as a node has it after a restart.
class FarFork : public Fork {
 protected:
  FarFork() {
    grow(left_, 2);
    authority_.keep_archive(folder_.path() / "history");
    for (int i = 0; i < 700; ++i) {
      earlier_.push_back(right_.chain);
      right_.extend(time_ += 1s, {});
      // Some entries come in a heap, and some as a snapshot.
      if (i % 50 == 49) authority_.adopt(right_.chain.update_from(i % 100 == 49 ? 0 : seen()));
    }
    clock_.advance(1s);
    take(restarted_, right_.chain);
    take(node_, left_.chain);
  }
  Height seen() const { return authority_->height(); }

  TempFolder folder_;
  ManualScheduler clock_;
  RosterView authority_{clock_, left_.file};
  Chain restarted_{left_.file};
  std::vector<Chain> earlier_;
};

TEST_F(FarFork, EitherSideSeesItIfTheLowerBranchHasTheLaterTime) {
  grow(left_, 1);
  Chain lower = left_.chain;
  EXPECT_EQ(take(lower, restarted_), Adoption::kForked);
  EXPECT_EQ(take(restarted_, left_.chain), Adoption::kForked);
  EXPECT_EQ(take(node_, lower), Adoption::kForked);
}

TEST_F(FarFork, AnAuthoritysArchiveShowsItOtherwise) {
  EXPECT_EQ(node_.adopt(authority_.evidence_against(node_.rank(), node_.head())),
            Adoption::kForked);
  EXPECT_EQ(authority_.adopt(node_.update_from(seen())), Adoption::kForked);
}

TEST_F(FarFork, AtEveryHeightAndNeverForANodeThatIsOnlyBehind) {
  for (Chain& behind : earlier_) {
    EXPECT_TRUE(authority_.evidence_against(behind.rank(), behind.head()).empty());
    EXPECT_EQ(take(restarted_, behind), Adoption::kNothingNew);
    const wire::Entry stray = behind.draft(behind.roster()->time() + 1ms, {});
    behind.adopt(behind.seal(stray, right_.certify(stray.header)));
    const Bytes evidence = authority_.evidence_against(behind.rank(), behind.head());
    ASSERT_EQ(behind.adopt(evidence.empty() ? authority_.update_from(behind.rank()) : evidence),
              Adoption::kForked)
        << behind.roster()->height();
  }
}

// A known issue: the promise is expected to fail.
TEST_F(FarFork, ItCanPassUnseenIfTheLowerBranchStoodStillAndAsksOnlyRelays) {
  const Adoption adoption = take(node_, restarted_);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(adoption, Adoption::kForked), "adoption");
}

TEST_F(Fork, OneChainIsNeverTakenForTwo) {
  for (int length = 1; length < 8; ++length) {
    const Chain earlier = left_.chain;
    grow(left_, length);
    EXPECT_EQ(take(node_, left_.chain), Adoption::kAdopted);
    EXPECT_EQ(take(node_, earlier), Adoption::kNothingNew);
    EXPECT_EQ(take(node_, right_.chain), Adoption::kNothingNew);
    auto update = *wire::decode<wire::Update>(left_.chain.update_from(earlier.rank()));
    update.fork = {wire::decode<wire::Update>(earlier.update_from(0))->head, update.head};
    for (const wire::Entry& entry : std::get<0>(update.body)) {
      EXPECT_EQ(node_.adopt(wire::encode(update)), Adoption::kInvalid);
      update.fork->between.push_back(entry.header);
    }
    EXPECT_EQ(node_.adopt(wire::encode(update)), Adoption::kInvalid);
  }
}

TEST_F(Fork, TheProofIsPassedOnToNodesOfEveryHeight) {
  fork_node();
  grow(left_, 9);
  Chain newcomer(left_.file);
  for (Chain* peer : {&newcomer, &left_.chain, &right_.chain}) {
    EXPECT_TRUE(node_.has_news_for(peer->rank(), peer->head()));
    EXPECT_EQ(take(*peer, node_), Adoption::kForked);
    EXPECT_FALSE(node_.has_news_for(peer->rank(), peer->head()));
  }
  EXPECT_EQ(newcomer.head(), node_.head());
}

TEST_F(Fork, AProofWithAnyChangedHeaderOrSignatureIsRefused) {
  fork_node();
  const auto good = *wire::decode<wire::Update>(node_.update_from(node_.rank()));
  for (std::size_t at = 0; at < wire::encode(good.fork).size(); ++at) {
    Bytes changed = wire::encode(good);
    changed[at] ^= 0x04;
    ASSERT_NE(left_.chain.adopt(changed), Adoption::kForked) << at;
  }
}

TEST_F(Fork, NothingIsAdoptedUntilARecoveryWhichOutranksAnyHeight) {
  fork_node();
  TestNetwork chosen = left_;
  for (TestNetwork* branch : {&left_, &right_}) {
    grow(*branch, 20);
    EXPECT_EQ(take(node_, branch->chain), Adoption::kNothingNew);
  }
  const Bytes old_proof = node_.update_from(0);
  const std::size_t rings = chosen.chain.roster()->rings().size();
  ASSERT_GT(rings, 0U);
  chosen.recover(1, time_);
  grow(chosen, 2);
  for (Chain* node : {&node_, &left_.chain, &right_.chain}) {
    EXPECT_EQ(take(*node, chosen.chain), Adoption::kAdopted);
    EXPECT_EQ(node->adopt(old_proof), Adoption::kNothingNew);
    EXPECT_FALSE(node->forked());
    EXPECT_EQ(node->roster()->rings().size(), rings);
  }
}

TEST_F(Fork, AProofFromAnEarlierEpochStopsNothing) {
  fork_node();
  left_.recover(1, time_);
  auto update = *wire::decode<wire::Update>(left_.chain.update_from(0));
  update.fork = wire::decode<wire::Update>(node_.update_from(0))->fork;
  EXPECT_EQ(node_.adopt(wire::encode(update)), Adoption::kAdopted);
  EXPECT_FALSE(node_.forked());
}

TEST_F(Fork, TwoRecoveriesOfOneEpochAreAFork) {
  grow(right_, 3);
  node_.adopt(left_.recover(1, time_));
  EXPECT_EQ(node_.adopt(right_.recover(1, time_)), Adoption::kForked);
  EXPECT_EQ(node_.adopt(right_.recover(2, time_)), Adoption::kAdopted);
}

TEST_F(Fork, ARecoveryBringsAHandoverThatTheLongerBranchLacks) {
  grow(left_, 9);
  take(node_, left_.chain);
  hand_over(right_);
  EXPECT_EQ(node_.adopt(right_.recover(1, time_)), Adoption::kAdopted);
  EXPECT_EQ(node_.roster()->authorities(), TestNetwork::cards_of(right_.keys));
}

TEST_F(Fork, ANodeWithAHandoverSeesABranchThatItsAuthoritiesSignedWithoutIt) {
  grow(left_, 4);
  replace(left_, 1);
  grow(left_, 3);
  grow(right_, 1);
  // As a source does for a peer whose head it contradicts.
  const auto take = [](Chain& to, const Chain& from) {
    return to.adopt(from.update_from(from.contradicts(to.rank(), to.head()) ? 0 : to.rank()));
  };
  for (int length = 2; length < 12; ++length) {
    grow(right_, 1);
    Chain relay = right_.chain;
    ASSERT_EQ(take(relay, left_.chain), Adoption::kForked) << length;
    for (const Chain* source : {&relay, &right_.chain}) {
      Chain authority = left_.chain;
      EXPECT_EQ(take(authority, *source), Adoption::kForked) << length;
      for (Chain told : {Chain(left_.file), left_.chain, right_.chain})
        EXPECT_EQ(take(told, authority), Adoption::kForked) << length;
    }
  }
  EXPECT_EQ(left_.chain.adopt(right_.recover(1, time_)), Adoption::kInvalid);
}

TEST_F(Fork, RetiredKeysAndOneLiarProveNothing) {
  replace(left_, 2);
  grow(right_, 5);
  EXPECT_EQ(take(left_.chain, right_.chain), Adoption::kInvalid);
}

// They could add a vote from a round that failed.
TEST_F(Fork, NorDoTheyWithAnEntryThatHonestAuthoritiesMayHaveVotedFor) {
  grow(left_, 2);
  replace(left_, 1);
  grow(right_, 1);
  EXPECT_EQ(take(left_.chain, right_.chain), Adoption::kInvalid);
}

// A known issue: the promise is expected to fail. A real fork can look like either of those.
TEST_F(Fork, AHandoverCanHideItFromTheAuthorities) {
  for (const auto& [retired, length] : {std::pair{1U, 1}, std::pair{2U, 5}}) {
    TestNetwork authorities = left_, relays = right_;
    grow(relays, length);
    replace(authorities, retired);
    grow(authorities, 1);
    const Adoption adoption = take(authorities.chain, relays.chain);
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(adoption, Adoption::kForked), "adoption");
  }
}

TEST_F(Fork, RetiredKeysCanNeitherStopNorRecoverAChain) {
  TestNetwork third = left_;
  hand_over(left_);
  grow(left_, 2);
  take(node_, left_.chain);
  grow(right_, 3);
  grow(third, 3);
  ASSERT_EQ(take(right_.chain, third.chain), Adoption::kForked);
  EXPECT_EQ(take(node_, right_.chain), Adoption::kInvalid);
  EXPECT_EQ(node_.adopt(third.recover(1, time_)), Adoption::kInvalid);
}

}  // namespace
}  // namespace lh
