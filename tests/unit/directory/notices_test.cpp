// Revisions that a fetch has given, though they were never acknowledged.
#include <gtest/gtest-spi.h>

#include "story.h"
#include "wire/codec.h"

namespace lh {
namespace {

class Unacknowledged : public testing::Test, public Story {
 protected:
  // Only a takes the host's last revisions.
  void die_after(int revisions) {
    fill_others(true);
    for (int i = 0; i < revisions; ++i) published();
    kill_service();
    run(1s);
  }
  void fill_others(bool full) {
    for (const Node seat : {b, c, d, e, f, g}) disk(seat).failing = full;
  }
  // By a quorum that has a, which is then lost.
  Fetched fetch_and_lose() {
    cut_off({f, g});
    const Seen& seen = fetch();
    EXPECT_EQ(outcome(seen), Outcome::kFound);
    EXPECT_GT(seen.result->found.revision, acknowledged(period()));
    cut_off({});
    kill(a);
    fill_others(false);
    return seen.result->found;
  }
  void expect_host_to_pass(const Fetched& lost) {
    ASSERT_TRUE(publishes());
    const Seen& again = look_up(
        {.service = identity.public_key(), .purpose = Lookup::Purpose::kFetch, .floor = lost});
    ASSERT_EQ(outcome(again), Outcome::kFound);
    EXPECT_EQ(again.result->found.revision, acknowledged(period()));
  }
  void tell(Node seat, const Bytes& descriptor) {
    directory(seat)->handle(wire::encode<wire::DirectoryRequest>(wire::NoteDescriptor{descriptor}),
                            [](const Bytes&) {});
  }
  Bytes sealed(Revision revision) {
    return seal_descriptor(identity.public_key(), delegation(period()), revision, {}, {}, random);
  }
};

TEST_F(Unacknowledged, ARestartedHostPassesWhatAFetchHasGiven) {
  die_after(8);
  expect_host_to_pass(fetch_and_lose());
}

// A known issue: the promise is expected to fail.
TEST_F(Unacknowledged, AFetchCanGiveOneAboveWhatTheRestartedHostHadAcknowledged) {
  die_after(8);
  fill_others(false);
  cut_off({a});
  ASSERT_TRUE(publishes());
  cut_off({f, g});
  const Seen& seen = fetch();
  ASSERT_EQ(outcome(seen), Outcome::kFound);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(seen.result->found.revision, acknowledged(period())),
                          "acknowledged");
}

TEST_F(Unacknowledged, EvenIfEverySeatRestartsFirst) {
  die_after(8);
  const Fetched lost = fetch_and_lose();
  settle();
  restart_intact({b, c, d, e, f, g});
  settle();
  expect_host_to_pass(lost);
}

// A known issue: the promise is expected to fail.
TEST_F(Unacknowledged, OneCanOutlastTheAuditsIfFullSeatsRestart) {
  die_after(8);
  const Fetched lost = fetch_and_lose();
  // Or a spare holder of the revision would succeed a.
  authorities_work = false;
  // Before any has found that its disk works again.
  restart_intact({b, c, d, e, f, g});
  settle();
  ASSERT_TRUE(publishes());
  ASSERT_LT(acknowledged(period()), lost.revision);
  run_signed(35min);
  ASSERT_EQ(period(), lost.period);
  const Seen& again = look_up(
      {.service = identity.public_key(), .purpose = Lookup::Purpose::kFetch, .floor = lost});
  ASSERT_EQ(outcome(again), Outcome::kFound);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(again.result->found.revision, acknowledged(period())),
                          "acknowledged");
}

TEST_F(Unacknowledged, NoVisitorIsGivenItByTheSeatsThatWereTold) {
  die_after(8);
  fetch_and_lose();
  const Seen& seen = visit();
  ASSERT_EQ(outcome(seen), Outcome::kFound);
  EXPECT_EQ(seen.result->found.revision, acknowledged(period()));
}

TEST_F(Unacknowledged, ARunningHostPassesATwinAtItsNextAudit) {
  const Bytes twin = sealed(acknowledged(period()) + 1);
  for (const Node seat : seats()) tell(seat, twin);
  publisher()->audit_one();
  run(1s);
  EXPECT_EQ(acknowledged_count(), 2U);
}

TEST_F(Unacknowledged, AForgedNoticeHoldsUpNoHost) {
  Bytes forged = sealed(9 * kRevisionsInCount);
  forged.back() ^= 1;
  for (const Node seat : seats()) tell(seat, forged);
  EXPECT_TRUE(publishes());
}

TEST_F(Unacknowledged, SeatsThatAgreeAreToldNothing) {
  sent.clear();
  EXPECT_EQ(fetched(), 1U);
  EXPECT_EQ(sent[Kind::kGet], 7U);
}

TEST_F(Unacknowledged, ASeatThatShowsItLateStandsInForOneThatFallsSilent) {
  block(Kind::kPut, {e});
  ASSERT_TRUE(publishes());
  fate = [this, answered = false](const Message& message) mutable {
    return Fate{.request_lost = message.to == e &&
                                (message.kind != Kind::kGet || std::exchange(answered, true)),
                .back = message.to == f || message.to == g ? 200ms : 10ms};
  };
  const Seen& seen = fetch();
  ASSERT_EQ(outcome(seen), Outcome::kFound);
  EXPECT_EQ(seen.result->found.revision, acknowledged(period()));
  EXPECT_LT(seen.took, 1s);
}

TEST(Notices, AFloodOfThemTakesBoundedRoom) {
  Notices notices(Bytes{0});
  Random random(1);
  BlindedKey last;
  for (std::size_t i = 0; i < 3 * Notices::kMost; ++i) {
    last = random.draw<BlindedKey>();
    notices.add({.key = last, .precedence = {.revision = 1}});
  }
  EXPECT_NE(notices.find({}, last), nullptr);
  EXPECT_EQ(notices.take_changes().size(), Notices::kMost);
}

}  // namespace
}  // namespace lh
