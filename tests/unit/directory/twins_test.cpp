// Twins are two descriptors of one count, which only their random digits order.
#include "story.h"
#include "wire/codec.h"

namespace lh {
namespace {

class Twins : public testing::Test, public Story {
 protected:
  static constexpr Revision kLowest = 2 * kRevisionsInCount;
  static constexpr Revision kHighest = 3 * kRevisionsInCount - 1;

  // As from a host that then died.
  void leave(Revision revision, const Nodes& holders) {
    const Bytes put = wire::encode<wire::DirectoryRequest>(wire::PutDescriptor{
        false,
        seal_descriptor(identity.public_key(), delegation(period()), revision, {}, {}, random)});
    for (const Node seat : holders) directory(seat)->handle(put, [](const auto&) {});
    run(100ms);
  }
  void publish_beside(Revision twin) {
    leave(twin, {f, g});
    cut_off({f, g});
    ASSERT_TRUE(publishes());
    ASSERT_EQ(acknowledged_count(), 2U);
  }
  // Whichever answer comes last. The world checks the bytes.
  void expect_fetches(Revision revision) {
    const auto usual = fate;
    for (const Node slow : seats()) {
      fate = [=](const Message& message) {
        Fate its = usual(message);
        its.back += message.to == slow ? 50ms : 0ms;
        return its;
      };
      const Seen& seen = fetch();
      ASSERT_EQ(outcome(seen), Outcome::kFound);
      EXPECT_EQ(seen.result->found.revision, revision);
    }
    fate = usual;
  }
};

TEST_F(Twins, TheAcknowledgedOneWinsAgainstALowerOneThatMoreSeatsShow) {
  publish_beside(kLowest);
  kill_service();
  cut_off({a, b});
  crash(c);
  disk(c) = disk(f);
  restart_intact({c});
  settle();
  expect_fetches(acknowledged(period()));
}

TEST_F(Twins, AHigherOneIsALaterRevisionUntilTheHostIsShownIt) {
  publish_beside(kHighest);
  cut_off({a, b, service});
  expect_fetches(kHighest);
  cut_off({});
  settle();
  EXPECT_EQ(acknowledged_count(), 3U);
}

TEST_F(Twins, AHostIsShownEvenTheLowest) {
  leave(kLowest, seats());
  EXPECT_TRUE(publishes());
  EXPECT_EQ(rivals, std::vector<Revision>{kLowest});
  EXPECT_EQ(acknowledged_count(), 3U);
}

TEST_F(Twins, AnEmptySeatThatIsSentTheOtherFirstTakesTheAcknowledgedOne) {
  publish_beside(kLowest);
  kill_service();
  cut_off({});
  restart_with(a, {});
  leave(kLowest, {a});
  settle();
  EXPECT_TRUE(sure(a, period()));
}

TEST_F(Twins, OfAHostsOwnTheLatestIsTheHighest) {
  cut_off({service});
  Revision last = 0;
  for (int i = 0; i < 20; ++i) {
    publish();
    run(10ms);
    EXPECT_LT(std::exchange(last, publisher()->revision(period())),
              publisher()->revision(period()));
    EXPECT_EQ(count_of(last), 2U);
  }
}

// They begin together, so asking the seats before signing would not have helped.
TEST_F(Twins, OfTwoHostsHaveDifferentRevisions) {
  kill_service();
  publish(other_host);
  publish();
  run(1ms);
  EXPECT_NE(publisher(other_host)->revision(period()), publisher()->revision(period()));
  settle();
  EXPECT_GT(acknowledged_count(), 2U);
}

}  // namespace
}  // namespace lh
