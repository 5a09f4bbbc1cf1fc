// What this release makes of rosters that a later one signs.
#include <gmock/gmock.h>

#include "roster/parameters.h"
#include "roster/view.h"
#include "support/manual_scheduler.h"
#include "support/temp_folder.h"
#include "support/test_network.h"

namespace lh {
namespace {

using testing::HasSubstr;
using testing::Optional;
using wire::may_ignore;
using wire::must_understand;

constexpr Capability kLater{7};

class LaterRelease : public testing::Test {
 protected:
  LaterRelease() {
    restart();
    extend({relay_});
  }

  void restart() { view_.emplace(clock_, network_.file, folder_.path()); }
  Adoption extend(const std::vector<wire::Change>& changes) {
    return view_->adopt(network_.extend(clock_.wall(), changes));
  }
  void schedule(ParameterKey kind, Capability capability, std::chrono::seconds wait) {
    extend({wire::SetParameter{key_for(kind, capability), value_from(clock_.wall() + wait)}});
  }
  wire::Entry draft() const { return network_.chain.draft(clock_.wall(), {}); }
  Bytes sealed(const wire::Entry& entry) const {
    return network_.chain.seal(entry, network_.certify(entry.header));
  }
  const RosterState& state() const { return (*view_)->state(); }

  ManualScheduler clock_;
  Random random_{1};
  TestNetwork network_{random_, 4, test_parameters(5)};
  const RelayInfo relay_ = draw_relay(random_);
  TempFolder folder_;
  std::optional<RosterView> view_;
};

TEST_F(LaterRelease, WhatIsNotUnderstoodIsAppliedStoredAndPassedOn) {
  RelayInfo newer = draw_relay(random_);
  newer.extensions.set(may_ignore(1), Bytes{1});
  ASSERT_EQ(extend({newer, wire::UnknownKind{200, {1, 2}}, wire::SetParameter{ParameterKey{99}, 5},
                    wire::SetAttribute{relay_.id, may_ignore(2), Bytes{2}},
                    wire::SetAttribute{{}, may_ignore(3), Bytes{3}}}),
            Adoption::kAdopted);
  wire::Entry entry = draft();
  entry.header.extensions.set(may_ignore(4), Bytes(32));
  ASSERT_EQ(view_->adopt(sealed(entry)), Adoption::kAdopted);
  restart();
  Chain peer(network_.file);
  ASSERT_EQ(peer.adopt(view_->update_from(0)), Adoption::kAdopted);
  const Roster& roster = *peer.roster();
  EXPECT_EQ(peer.head(), digest_of(entry.header));
  EXPECT_EQ(voted_value(roster.state(), ParameterKey{99}), 5);
  EXPECT_EQ(roster.find(newer.id)->extensions, newer.extensions);
  EXPECT_TRUE(roster.find(relay_.id)->attributes.find(may_ignore(2)));
  EXPECT_TRUE(roster.state().attributes.find(may_ignore(3)));
  EXPECT_FALSE(view_->trouble());
}

TEST_F(LaterRelease, AnAttributeCanBeTakenAwayAndCannotMakeTheRosterUnreadable) {
  extend({wire::SetAttribute{{}, may_ignore(1), Bytes{1}}});
  extend({wire::SetAttribute{{}, may_ignore(1)}, wire::SetAttribute{{}, may_ignore(0), Bytes()},
          wire::SetAttribute{{}, must_understand(2), Bytes()},
          wire::SetAttribute{{}, may_ignore(3), Bytes(wire::kMostExtensionBytes)},
          wire::SetAttribute{NodeId{}, may_ignore(4), Bytes()}});
  restart();
  EXPECT_EQ(state().height, 3);
  EXPECT_TRUE(state().attributes.empty());
}

TEST_F(LaterRelease, ALaterVersionSaysUpgradeThroughAHandoverWhateverFollowsItsHead) {
  const auto keys = TestNetwork::draw_keys(random_, 4);
  const auto cards = TestNetwork::cards_of(keys);
  wire::Header header = network_.chain.draft(clock_.wall(), {wire::SetAuthorities{cards}}).header;
  header.version = 200;
  const wire::Handover handover{header, network_.certify(header), cards};
  network_.keys = keys;
  header.height += 1000;
  Bytes update = wire::encode(std::optional<wire::Fork>());
  append(update, wire::encode(wire::SignedHead{header, network_.certify(header), {handover}}));
  update.resize(update.size() + 100, 0xff);
  EXPECT_EQ(view_->adopt(update), Adoption::kTooNew);
  EXPECT_THAT(view_->trouble(), Optional(HasSubstr("upgrade")));
  EXPECT_EQ(state().height, 1);
  EXPECT_EQ(Chain(network_.file).adopt(view_->chain().proof_of_outdating()), Adoption::kTooNew);
}

TEST_F(LaterRelease, OnlyTheAuthoritiesCanSayUpgrade) {
  wire::Entry entry = draft();
  const wire::Certificate for_another = network_.certify(entry.header);
  entry.header.extensions.set(must_understand(1), {});
  EXPECT_EQ(view_->adopt(network_.chain.seal(entry, for_another)), Adoption::kInvalid);
  EXPECT_FALSE(view_->too_old());
  EXPECT_EQ(view_->adopt(sealed(entry)), Adoption::kTooNew);
  EXPECT_TRUE(view_->too_old());
  view_->adopt(network_.recover(1, clock_.wall()));
  EXPECT_FALSE(view_->too_old());
}

TEST_F(LaterRelease, AFeatureStartsAtItsTimeWithNoFurtherEntry) {
  schedule(ParameterKey::kStart, kLater, 101s);
  const Time voted = clock_.now();
  std::optional<Time> told;
  const auto subscription = view_->subscribe([&] {
    if (!told && view_->has_started(kLater)) told = clock_.now();
  });
  clock_.advance(5min);
  EXPECT_EQ(told, voted + 101s);
  EXPECT_FALSE(view_->too_old());
}

TEST_F(LaterRelease, ARequirementIsANoticeUntilItsTimeAndOutlastsARestart) {
  schedule(ParameterKey::kRequire, Capability::kBase, 0s);
  schedule(ParameterKey::kRequire, kLater, 100s);
  clock_.advance(99s);
  extend({});
  EXPECT_FALSE(view_->too_old());
  EXPECT_THAT(view_->upgrade_notice(), Optional(HasSubstr(format_time(clock_.wall() + 1s))));
  clock_.advance(2s);
  restart();
  EXPECT_THAT(view_->trouble(), Optional(HasSubstr("requires capability 7")));
}

TEST_F(LaterRelease, ANodeThatWasOffDoesNotGoByADateThatMayHaveBeenPutOff) {
  schedule(ParameterKey::kRequire, kLater, 1h);
  clock_.advance(2h);
  restart();
  EXPECT_FALSE(view_->too_old());
  extend({});
  EXPECT_TRUE(view_->too_old());
}

TEST_F(LaterRelease, NoQuorumTakesAParameterPastItsBounds) {
  extend({wire::SetParameter{ParameterKey::kMostWeight, 0},
          wire::SetParameter{ParameterKey::kProbation, 0},
          wire::SetParameter{key_for(ParameterKey::kRequire, kLater), UINT64_MAX}});
  clock_.advance(1min);
  EXPECT_EQ(most_weight(state()), 1000);
  EXPECT_EQ(probation(state()), network_.file.parameters.probation);
  EXPECT_FALSE(view_->too_old());
}

}  // namespace
}  // namespace lh
