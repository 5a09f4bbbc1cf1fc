#include "authority/late_relays.h"

#include <gmock/gmock.h>

#include "authority/decide.h"
#include "feed/enrolment.h"
#include "roster/edit.h"
#include "roster/late_marks.h"
#include "roster/parameters.h"
#include "support/manual_scheduler.h"
#include "support/test_network.h"

namespace lh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Places = std::vector<wire::Place>;

// Thirty visible relays, and then thirty pinnable ones, of equal weight.
class LateRelaysTest : public testing::Test {
 protected:
  static constexpr wire::Place kPin = 30;
  enum class Beat : std::uint8_t { kPrompt, kDelayed, kSaysLate, kSaysStalled };

  LateRelaysTest() {
    RosterState state{.time = clock_.wall(), .voted = {{kStartOfSteady, kAtFounding}}};
    state.authorities.resize(4);
    for (std::uint8_t place = 0; place < 2 * kPin; ++place) {
      const bool pin = place >= kPin;
      state.relays.push_back({.id = {{place}},
                              .weight = 1000,
                              .relay_class = pin ? RelayClass::kPinnable : RelayClass::kVisible,
                              .meeting_point = !pin,
                              .guard = pin,
                              .directory = !pin});
    }
    roster_ = std::make_shared<Roster>(state);
  }

  // Those relays beat so, the others promptly, and three authorities report alike.
  void run(std::int64_t beats, const Places& places = {}, Beat how = Beat::kPrompt) {
    for (; beats > 0; --beats) {
      clock_.advance(kBeatEvery);
      for (const RelayInfo& relay : roster_->relays()) {
        const Beat own = std::ranges::count(places, relay.id.bytes[0]) > 0 ? how : Beat::kPrompt;
        wire::Beat beat;
        if (own >= Beat::kSaysLate)
          beat.extensions.set(wire::RunningLate{own == Beat::kSaysStalled});
        late_.hear(relay, beat, kBeatEvery + (own == Beat::kDelayed ? 3s : 0s));
      }
      const Places changes = late_.changes(roster_, may_mark_).places;
      agree({changes, changes, changes});
    }
  }
  void agree(const std::vector<Places>& changes) {
    std::vector<wire::SignedReport> reports;
    for (const Places& places : changes) {
      wire::Report& report = reports.emplace_back().report;
      report.clock = clock_.wall();
      report.extensions.set(wire::LateMarkChanges{places});
    }
    RosterEdit edit(*roster_);
    for (const wire::Change& change : decide(*roster_, reports).changes) edit.apply(change);
    roster_ = std::make_shared<Roster>(edit.state);
  }
  void change(const std::function<void(RosterState&)>& how) {
    RosterState state = roster_->state();
    how(state);
    roster_ = std::make_shared<Roster>(state);
  }
  static Places marks_of(const Roster& roster) {
    Places places;
    for (const RelayInfo& relay : roster.relays()) {
      if (is_late(relay)) places.push_back(relay.id.bytes[0]);
    }
    return places;
  }
  Places marks() const { return marks_of(*roster_); }
  bool is_drawn(wire::Place place, Purpose purpose) {
    for (int draws = 0; draws < 1000; ++draws) {
      if (roster_->pick(random_, purpose) == &roster_->relays()[place]) return true;
    }
    return false;
  }

  ManualScheduler clock_;
  Random random_{1};
  RosterPtr roster_;
  LateRelays late_{clock_};
  bool may_mark_ = true;
};

TEST_F(LateRelaysTest, BeatsThatAQueueHasBunchedMarkNoGuard) {
  wire::Beat stalled;
  stalled.extensions.set(wire::RunningLate{.stalled = true});
  for (int stall = 0; stall < 9; ++stall) {
    clock_.advance(8s);
    late_.hear(roster_->relays()[kPin], stalled, 8s);
    for (int beat = 0; beat < 2; ++beat) late_.hear(roster_->relays()[kPin], {}, 0s);
    EXPECT_THAT(late_.changes(roster_, true).places, IsEmpty());
  }
}

TEST_F(LateRelaysTest, ASecondBeatAtTheEndOfEachStallHidesNothing) {
  wire::Beat stalled;
  stalled.extensions.set(wire::RunningLate{.stalled = true});
  for (int stall = 0; stall < 3; ++stall) {
    clock_.advance(4s);
    late_.hear(roster_->relays()[0], stalled, 4s);
    late_.hear(roster_->relays()[0], {}, 0s);
  }
  EXPECT_THAT(late_.changes(roster_, true).places, ElementsAre(0));
}

TEST_F(LateRelaysTest, FourLateBeatsOrTwoStallsMarkARelay) {
  run(3, {1}, Beat::kDelayed);
  EXPECT_THAT(marks(), IsEmpty());
  run(1, {1}, Beat::kSaysLate);
  EXPECT_THAT(marks(), ElementsAre(1));
  run(2, {2, kPin}, Beat::kSaysStalled);
  EXPECT_THAT(marks(), ElementsAre(1, 2, kPin));
}

TEST_F(LateRelaysTest, APauseNowAndThenMarksNobody) {
  for (int pauses = 0; pauses < 20; ++pauses) {
    run(1, {1, kPin}, Beat::kSaysStalled);
    run(2);
  }
  EXPECT_THAT(marks(), IsEmpty());
}

TEST_F(LateRelaysTest, NoQueueMarksAPinnableRelay) {
  run(20, {kPin}, Beat::kDelayed);
  run(20, {kPin}, Beat::kSaysLate);
  EXPECT_THAT(marks(), IsEmpty());
}

TEST_F(LateRelaysTest, NobodyIsMarkedWhileManyAreBecomingLate) {
  run(2, {1}, Beat::kSaysLate);
  run(20, {1, 2}, Beat::kSaysLate);
  run(20, {1, 2, 3, 4}, Beat::kSaysStalled);
  EXPECT_THAT(marks(), IsEmpty());
}

TEST_F(LateRelaysTest, QueuesInTurnGetATwentiethMarkedAndStallsATenth) {
  for (wire::Place place = 0; place < 10; ++place) {
    run(4, {place}, place < 5 ? Beat::kSaysLate : Beat::kSaysStalled);
    run(4);
  }
  EXPECT_THAT(marks(), ElementsAre(0, 5, 6));
}

TEST_F(LateRelaysTest, ManyQueuesDoNotHideAStall) {
  run(4, {2, 3, 4, 5, 6, 7}, Beat::kSaysLate);
  run(2, {1}, Beat::kSaysStalled);
  EXPECT_THAT(marks(), ElementsAre(1));
}

TEST_F(LateRelaysTest, AMarkIsLiftedAfterFivePromptMinutesAndTheNextAfterTen) {
  for (const Duration hold : {5min, 10min}) {
    run(400, {1}, Beat::kSaysLate);
    run(hold / kBeatEvery - 1);
    EXPECT_THAT(marks(), ElementsAre(1));
    run(1);
    EXPECT_THAT(marks(), IsEmpty());
  }
}

TEST_F(LateRelaysTest, AnAuthorityInDoubtOnlyLiftsMarksThoughItNeverSawTheirCause) {
  agree({{1}, {1}, {1}});
  may_mark_ = false;
  run(5min / kBeatEvery, {2}, Beat::kSaysStalled);
  EXPECT_THAT(marks(), ElementsAre(1));
  run(1);
  EXPECT_THAT(marks(), IsEmpty());
}

TEST_F(LateRelaysTest, AMarkTakesAQuorumOfReports) {
  agree({{1, 1, 2, 9999}, {1, 2, 9999}, {2, 9999}, {}});
  EXPECT_THAT(marks(), ElementsAre(2));
}

TEST_F(LateRelaysTest, NoMarkIsMadeOrHeededBeforeTheVotedStart) {
  run(2, {1}, Beat::kSaysStalled);
  change([](RosterState& state) { state.voted.clear(); });
  run(2, {2}, Beat::kSaysStalled);
  EXPECT_THAT(marks(), ElementsAre(1));
  EXPECT_THAT(marks_of(*without_excess_marks(roster_)), IsEmpty());
}

TEST_F(LateRelaysTest, OriginsHeedNoMarksOfAKindThatHasOverATenth) {
  const Places places{1, 2, 3, kPin};
  agree({places, places, places});
  EXPECT_EQ(without_excess_marks(roster_), roster_);
  change([](RosterState& state) { state.relays[4].down_since = state.time; });
  EXPECT_THAT(marks_of(*without_excess_marks(roster_)), ElementsAre(kPin));
}

TEST_F(LateRelaysTest, AMarkedRelayIsAHopOfLastResortButStillASeatOrANewPin) {
  run(2, {1, kPin}, Beat::kSaysStalled);
  EXPECT_FALSE(is_drawn(1, Purpose::kMiddle));
  EXPECT_FALSE(is_drawn(1, Purpose::kMeeting));
  const auto only = [](const RelayInfo& relay) { return is_late(relay); };
  EXPECT_NE(roster_->pick(random_, Purpose::kMiddle, only), nullptr);
  EXPECT_EQ(RosterEdit(*roster_).directories().size(), kPin);
  EXPECT_TRUE(is_drawn(kPin, Purpose::kGuard));
}

}  // namespace
}  // namespace lh
