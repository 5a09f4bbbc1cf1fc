// Four councils, whose links and processes a test controls.
#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <set>

#include "authority/decide.h"
#include "authority/withdrawals.h"
#include "roster/parameters.h"
#include "support/manual_scheduler.h"
#include "support/test_network.h"
#include "unit/authority/node.h"
#include "wire/codec.h"

namespace lh {
namespace {

class Voting : public testing::Test, public Node::Surroundings {
 protected:
  // The first entry is the second authority's to propose.
  static constexpr std::size_t kProposer = 1;

  Voting() {
    for (std::size_t i = 0; i < 4; ++i) nodes_.emplace_back(*this, i, Flaw::kNone);
  }

  void send(Node& from, const NodeId& to, ByteSpan bytes) override {
    auto decoded = wire::decode<wire::AgreementMessage>(bytes).value();
    if (std::holds_alternative<wire::Vote>(decoded) && losing_votes_) return;
    if (auto* sent = std::get_if<wire::SignedReport>(&decoded)) {
      last_reports_[from.index] = sent->report;
      // This spoils the signature, so the report is in no value, like one that always comes late.
      if (from.index == runs_050_) sent->report.extensions = {};
    }
    auto* status = std::get_if<wire::Status>(&decoded);
    if (status != nullptr && from.index == runs_041_) status->software = {0, 4, 1};
    Node& target = nodes_[index_of(to)];
    const NodeId sender = network_.keys[from.index].public_key();
    timers_.emplace_back(clock_).start(delay_, [&target, sender, message = wire::encode(decoded)] {
      if (target.council) target.council->receive(sender, message);
    });
  }
  bool connected(const NodeId& peer) override { return !closed_.contains(index_of(peer)); }
  bool store(Node& node, const VoteRecord& record) override {
    node.disk = {record, node.view->update_from(0)};
    return true;
  }
  void after_a_sync(Task task) override { clock_.defer(std::move(task)); }

  std::size_t index_of(const NodeId& id) const {
    return find_by_id(network_.file.authorities, id) - network_.file.authorities.data();
  }
  void start(std::size_t index, std::vector<wire::Wish> wishes = {}) {
    Node& node = nodes_[index];
    node.wanted = std::move(wishes);
    node.view.emplace(clock_, network_.file);
    node.council.emplace(clock_, random_, node, *node.view, network_.keys[index], node.disk.record);
  }
  // The roster stands, and the proposer does not hear that the other has withdrawn.
  void two_vote_and_one_leaves() {
    start(0, {motion_});
    start(kProposer, {motion_});
    clock_.advance(5s);
    nodes_[0].stop();
  }
  void the_others_return_and_one_votes() {
    start(2, {motion_});
    start(3);
    clock_.advance(30s);
    EXPECT_GT(roster().height(), 1);
  }
  void withdraw() {
    nodes_[0].wanted.clear();
    withdrawals_.emplace(clock_, *nodes_[0].view).note(motion_);
  }
  std::optional<WithdrawalOutcome> answer() {
    std::optional<WithdrawalOutcome> said;
    withdrawals_->await(motion_, [&](WithdrawalOutcome outcome) { said = outcome; });
    clock_.advance(Withdrawals::kPatience + 1s);
    return said;
  }
  // After a while: how many of the first three say so in their reports.
  std::ptrdiff_t reporting(const std::function<bool(const wire::Report&)>& says) {
    clock_.advance(30s);
    return std::ranges::count_if(std::span(last_reports_).first(3), says);
  }
  const Roster& roster() const { return *nodes_[kProposer].view->current(); }
  bool carried() const { return !roster().state().rulings.empty(); }

  ManualScheduler clock_;
  Random random_{1};
  TestNetwork network_{random_, 4, test_parameters(5)};
  const wire::Motion motion_ = wire::BarRelay{NodeId{{1}}};
  std::deque<Node> nodes_;
  std::deque<Timer> timers_;
  std::optional<Withdrawals> withdrawals_;
  std::set<std::size_t> closed_;
  Duration delay_ = 10ms;
  bool losing_votes_ = false;
  std::optional<std::size_t> runs_050_;
  std::optional<std::size_t> runs_041_;
  std::array<wire::Report, 4> last_reports_;
};

TEST_F(Voting, TheVoteOfAnAuthorityThatFellSilentIsNotCounted) {
  two_vote_and_one_leaves();
  clock_.advance(9s);
  the_others_return_and_one_votes();
  EXPECT_FALSE(carried());
  start(0, {motion_});
  clock_.advance(20s);
  EXPECT_TRUE(carried());
}

// One that wakes from a pause reads old reports as if they were new, and then the link's end.
TEST_F(Voting, TheVoteOfAnAuthorityWhoseLinkClosedIsNotCounted) {
  two_vote_and_one_leaves();
  closed_ = {0};
  the_others_return_and_one_votes();
  EXPECT_FALSE(carried());
}

TEST_F(Voting, AMotionIsCarriedOverSlowLinksWithOneAuthorityDown) {
  delay_ = 10s;
  for (std::size_t i = 1; i < 4; ++i) start(i, {motion_});
  for (int i = 0; i < 3600 && !carried(); ++i) clock_.advance(1s);
  EXPECT_TRUE(carried());
}

TEST_F(Voting, AWithdrawalThatComesTooLateIsUnknownAndThenCarried) {
  losing_votes_ = true;
  for (std::size_t i = 0; i < 3; ++i) start(i, {motion_});
  clock_.advance(2s);
  withdraw();
  EXPECT_EQ(answer(), WithdrawalOutcome::kUnknown);
  ASSERT_EQ(roster().height(), 0);
  losing_votes_ = false;
  EXPECT_EQ(answer(), WithdrawalOutcome::kCarried);
  EXPECT_TRUE(carried());
}

TEST_F(Voting, AVoteThatIsSaidToBeWithdrawnNeverCounts) {
  start(0, {motion_});
  start(kProposer, {motion_});
  start(3);
  clock_.advance(5s);
  withdraw();
  EXPECT_EQ(answer(), WithdrawalOutcome::kWithdrawn);
  start(2, {motion_});
  clock_.advance(30s);
  EXPECT_FALSE(carried());
}

TEST_F(Voting, AnEntryFromBeforeARestartDoesNotShowThatAVoteIsWithdrawn) {
  const Bytes entry = network_.extend(clock_.wall());
  clock_.advance(1s);
  start(0);
  withdraw();
  nodes_[0].view->adopt(entry);
  EXPECT_EQ(answer(), WithdrawalOutcome::kUnknown);
}

TEST_F(Voting, AnAuthoritySaysIfAnotherLastReportedWithoutFixes2) {
  const auto warns = [](const wire::Report& report) {
    return report.extensions.get<wire::Fixes2Report>().value().another_lacks_it;
  };
  for (std::size_t i = 0; i < 4; ++i) start(i);
  EXPECT_EQ(reporting(warns), 0);
  runs_050_ = 3;
  EXPECT_EQ(reporting(warns), 3) << "it has gone back";
  runs_050_.reset();
  EXPECT_EQ(reporting(warns), 0);
  runs_050_ = 3;
  EXPECT_EQ(reporting(warns), 3);
  nodes_[3].stop();
  EXPECT_EQ(reporting(warns), 3) << "it may return as it was";
}

// It reads no marks, and would be the third voter as soon as another failed.
TEST_F(Voting, NoAuthorityAsksForALateMarkBesideOneOfRelease041UntilSteadyIsRequired) {
  const auto asks = [](const wire::Report& it) { return !late_marks_in(it).places.empty(); };
  for (std::size_t i = 0; i < 3; ++i) {
    nodes_[i].marks.places = {1};
    start(i);
  }
  EXPECT_EQ(reporting(asks), 3) << "the fourth is only down";
  runs_041_ = 3;
  start(3);
  EXPECT_EQ(reporting(asks), 0);
  runs_041_.reset();
  EXPECT_EQ(reporting(asks), 3) << "it has been upgraded";
  runs_041_ = 3;
  EXPECT_EQ(reporting(asks), 0);
  nodes_[3].stop();
  EXPECT_EQ(reporting(asks), 0) << "it may return as it was";
  const wire::SetParameter require{key_for(ParameterKey::kRequire, Capability::kSteady), kSoon};
  for (std::size_t i = 0; i < 3; ++i) nodes_[i].wanted = {wire::Motion(require)};
  clock_.advance(roster().parameters().settling);
  EXPECT_EQ(reporting(asks), 3);
}

}  // namespace
}  // namespace lh
