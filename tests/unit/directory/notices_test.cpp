// Revisions that a fetch has given, though they were never acknowledged.
#include "story.h"
#include "wire/codec.h"

namespace lh {
namespace {

class Unacknowledged : public testing::Test, public Story {
 protected:
  // Notices are all that there is until fixes2 starts.
  explicit Unacknowledged(bool fixes2 = false) : Story(7, false, fixes2) {}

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
  Revision fetch_with_a() {
    cut_off({f, g});
    const Seen& seen = fetch();
    EXPECT_EQ(outcome(seen), Outcome::kFound);
    cut_off({});
    return seen.result->found.revision;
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

struct SkippedCounts : Unacknowledged {
  SkippedCounts() : Unacknowledged(true) {}
};

TEST_F(Unacknowledged, ARestartedHostPassesWhatAFetchHasGiven) {
  die_after(8);
  expect_host_to_pass(fetch_and_lose());
}

TEST_F(SkippedCounts, AFetchGivesWhatTheRestartedHostHadAcknowledged) {
  die_after(8);
  fill_others(false);
  cut_off({a});
  ASSERT_TRUE(publishes());
  cut_off({f, g});
  const Seen& seen = fetch();
  ASSERT_EQ(outcome(seen), Outcome::kFound);
  EXPECT_EQ(seen.result->found.revision, acknowledged(period()));
}

TEST_F(Unacknowledged, EvenIfEverySeatRestartsFirst) {
  die_after(8);
  const Fetched lost = fetch_and_lose();
  settle();
  restart_intact({b, c, d, e, f, g});
  settle();
  expect_host_to_pass(lost);
}

TEST_F(SkippedCounts, AHostPassesWhatAFetchHasGivenThoughEveryNoticeIsLost) {
  die_after(8);
  const Fetched lost = fetch_and_lose();
  // Or a spare holder of the revision would succeed a.
  authorities_work = false;
  // Before any has found that its disk works again.
  restart_intact({b, c, d, e, f, g});
  settle();
  expect_host_to_pass(lost);
}

TEST_F(SkippedCounts, EachOfSeveralRunsPassesTheLast) {
  Revision last = 0;
  for (int runs = 0; runs < 5; ++runs) {
    die_after(8);
    last = fetch_with_a();
    EXPECT_GT(last, acknowledged(period()));
  }
  fill_others(false);
  cut_off({a});
  ASSERT_TRUE(publishes());
  EXPECT_GT(acknowledged(period()), last);
}

// It may have another host's revocation, and that host would serve beside this one.
TEST_F(SkippedCounts, NoDescriptorIsPassedWithoutBeingShown) {
  for (const Node host : {other_host, service, other_host}) {
    kill_host(host);
    run(10s);
    const Revision before = acknowledged(period());
    rivals.clear();
    publish(host);
    run(3s);
    EXPECT_GT(count_of(acknowledged(period())), count_of(before) + 100);
    EXPECT_EQ(rivals, std::vector{before});
  }
}

TEST_F(SkippedCounts, AreOnlyForPeriodsInWhichAnEarlierRunMayHavePublished) {
  const Period coming = next(period());
  run_signed(calendar().announcement(coming) - scheduler.wall());
  announce(coming);
  run_signed(calendar().start(coming) - scheduler.wall());
  EXPECT_EQ(count_of(acknowledged(coming)), 1U);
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
