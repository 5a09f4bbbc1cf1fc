// From measurements to weights. tests/simulation/measuring_test.cpp has the measuring itself.
#include <gtest/gtest.h>

#include <set>

#include "authority/decide.h"
#include "authority/listing.h"
#include "authority/reports.h"
#include "roster/classes.h"
#include "scanner/capacity_steps.h"
#include "scanner/scanner.h"
#include "support/manual_scheduler.h"
#include "support/temp_folder.h"
#include "support/test_network.h"

namespace lh {
namespace {

class Weighing : public testing::Test {
 protected:
  RelayInfo add(RelayClass relay_class, bool measured, std::uint32_t declared = 0) {
    RelayInfo relay = draw_relay(random_);
    relay.relay_class = relay_class;
    relay.guard = relay_class == RelayClass::kPinnable;
    relay.directory = relay.meeting_point = !relay.guard;
    relay.weight = kAssumedCapacity;
    relay.measured = measured;
    relay.declared = declared;
    network_.extend(now_ += 1s, {relay});
    return relay;
  }
  void add_enough_to_measure(bool measured) {
    for (int i = 0; i < 3; ++i) add(RelayClass::kPinnable, measured);
    for (int i = 0; i < 8; ++i) add(RelayClass::kVisible, measured);
  }
  // One report for each rate, in kB/s. 0 is from an authority that has not measured the relay.
  RelayInfo weigh(const NodeId& id, const std::vector<double>& rates,
                  const std::vector<wire::Wish>& wishes = {}) {
    std::vector<wire::SignedReport> reports;
    now_ += 1s;
    for (std::size_t i = 0; i < rates.size(); ++i) {
      std::vector<wire::CapacityStep> steps;
      for (const RelayInfo& relay : roster().relays()) {
        steps.push_back(relay.id == id && rates[i] > 0 ? step_for(rates[i], relay.declared) : 0);
      }
      reports.push_back(write_report(network_.chain, network_.keys[i], i, now_, wishes, steps));
    }
    const Decision decision = decide(roster(), reports);
    changes_ = decision.changes.size();
    network_.extend(decision.time, decision.changes);
    return *roster().find(id);
  }
  RelayInfo enrol(std::uint32_t declared) {
    const wire::Description relay{
        .id = random_.draw<NodeId>(), .addresses = {loopback(9)}, .bandwidth = declared};
    return weigh(relay.id, {0, 0, 0}, {relay});
  }
  const Roster& roster() const { return *network_.chain.roster(); }

  Random random_{1};
  WallTime now_{1'800'000'000s};
  TestNetwork network_{random_, 4, test_parameters(12, 4h)};
  std::size_t changes_ = 0;
};

TEST_F(Weighing, TheDeclaredRateIsOnlyACeiling) {
  EXPECT_EQ(weigh(add(RelayClass::kVisible, false, 12'500).id, {300, 290, 310}).weight, 250);
  EXPECT_EQ(weigh(add(RelayClass::kVisible, false, 1900).id, {1700, 1650, 1800}).weight, 1900);
  EXPECT_EQ(weigh(add(RelayClass::kVisible, false).id, {1e6, 1.1e6, 9e5}).weight, 1'000'000);
}

TEST(CapacitySteps, NoDeclaredRateGainsOverOneStep) {
  for (std::uint32_t declared = 0; declared < 20'000; ++declared)
    ASSERT_LE(rate_of(step_for(4000, declared)), 6300) << declared;
}

TEST_F(Weighing, OneLiarMovesNothingAndTwoOfFourAreTooFew) {
  const NodeId id = add(RelayClass::kVisible, false).id;
  EXPECT_FALSE(weigh(id, {1e6, 1e6, 0, 0}).measured);
  EXPECT_EQ(weigh(id, {6300, 10'000, 16'000, 10'000}).weight, 10'000);
  // As the proposer, it may also leave out any honest report.
  for (const double lie : {0.0, 1.0, 1e9}) {
    for (const std::vector<double>& rates : {std::vector<double>{6300, 10'000, 16'000, lie},
                                             {6300, 10'000, lie},
                                             {6300, 16'000, lie},
                                             {10'000, 16'000, lie}}) {
      weigh(id, rates);
      EXPECT_EQ(changes_, 0);
    }
  }
  EXPECT_EQ(agreed_capacity(100, {255, 255, 255}, 3), 1'600'000);
}

TEST_F(Weighing, AGuardThatCarriesNothingKeepsItsRole) {
  add_enough_to_measure(true);
  const RelayInfo guard = weigh(add(RelayClass::kPinnable, true).id, {1, 1, 1, 1});
  EXPECT_EQ(guard.weight, 10);
  EXPECT_TRUE(usable(guard, Purpose::kGuard));
}

TEST_F(Weighing, ANewcomerHasLittleWeightAndNoClassUntilItIsMeasured) {
  add_enough_to_measure(true);
  const RelayInfo liar = enrol(12'500);
  const RelayInfo fast = enrol(0);
  EXPECT_EQ(liar.weight, 100);
  now_ += 48h;
  EXPECT_FALSE(has_role(weigh(liar.id, {0, 0, 0})));
  EXPECT_EQ(weigh(liar.id, {300, 300, 300}).relay_class, RelayClass::kVisible);
  EXPECT_EQ(weigh(fast.id, {9000, 9000, 9000}).relay_class, RelayClass::kPinnable);
}

TEST_F(Weighing, WithNothingMeasuredOnlyFoundersAreTakenAtTheirWord) {
  EXPECT_EQ(enrol(90'000).weight, 90'000);
  add_enough_to_measure(false);
  const RelayInfo later = enrol(90'000);
  EXPECT_EQ(later.weight, kAssumedCapacity);
  now_ += 1min;
  EXPECT_TRUE(has_role(weigh(later.id, {0, 0, 0})));
}

TEST_F(Weighing, ARestartKeepsTheCapacityWhateverItThenDeclares) {
  const RelayInfo slow = weigh(add(RelayClass::kVisible, false).id, {250, 250, 250});
  const wire::Description again{.id = slow.id, .addresses = {loopback(7)}, .bandwidth = 90'000};
  const RelayInfo line = weigh(slow.id, {0, 0, 0}, {again});
  EXPECT_EQ(line.declared, 90'000);
  EXPECT_EQ(line.weight, 250);
}

TEST_F(Weighing, NoTwoAuthoritiesHaveOneRelayAtOnceAndEachGetsItsTurn) {
  for (const std::size_t size : {12, 90, 170}) {
    std::vector<wire::Change> more;
    while (roster().relays().size() + more.size() < size) more.emplace_back(draw_relay(random_));
    network_.extend(now_ += 1s, more);
    for (const RelayInfo& relay : roster().relays()) {
      std::set<NodeId> had;
      for (WallTime time = now_; time < now_ + 2min; time += 5s) {
        int at_once = 0;
        for (const AuthorityCard& card : roster().authorities()) {
          if (!has_turn(roster(), card.id, relay.id, time)) continue;
          had.insert(card.id);
          EXPECT_EQ(++at_once, 1);
        }
      }
      EXPECT_EQ(had.size(), 4);
    }
  }
}

class Recording : public Weighing {
 protected:
  void note(std::chrono::hours later, double rate) {
    network_.extend(now_ += later);
    record_->add(roster(), relay_.id, step_for(rate, relay_.declared), random_);
  }
  std::uint32_t best() const { return rate_of(record_->best(relay_.id)); }

  ManualScheduler clock_;
  TempFolder folder_;
  const Path file_ = folder_.path() / "capacities";
  std::optional<CapacityRecord> record_{std::in_place, clock_, file_};
  RelayInfo relay_ = add(RelayClass::kPinnable, false, 10'000);
};

TEST_F(Recording, DaysOfFloodingLowerNothingEvenOverARestart) {
  note(1h, 10'000);
  for (int i = 0; i < 4; ++i) note(24h, 100);
  record_.emplace(clock_, file_);
  EXPECT_EQ(best(), 10'000);
  note(48h, 100);
  EXPECT_EQ(best(), 100);
}

TEST_F(Recording, DeclaringMoreBringsATestOnlyIfTheOldRateWasReached) {
  RelayInfo raised = relay_;
  raised.declared = 50'000;
  for (int i = 0; i < 3; ++i) note(1h, 1000);
  EXPECT_GE(record_->due(raised), now_ + 24h);
  note(1h, 10'000);
  EXPECT_GE(record_->due(relay_), now_ + 24h);
  EXPECT_EQ(record_->due(raised), now_ + 2min);
}

TEST_F(Recording, ADamagedFileIsBegunAnew) {
  note(1h, 10'000);
  record_.reset();
  replace_file(file_, bytes_of("capacities 1\nnonsense"));
  EXPECT_EQ(record_.emplace(clock_, file_).due(relay_), std::nullopt);
}

}  // namespace
}  // namespace lh
