// Twins are two descriptors of one revision. Only one may be acknowledged, and then only that one
// may be fetched.
#include "story.h"
#include "wire/codec.h"

namespace lh {
namespace {

// Revision 2 reaches d and e, and its host dies. Restored, it has another acknowledged by a, b and
// c.
class Twins : public testing::Test, public Story {
 protected:
  Twins() {
    cut_off({d, e, service});
    publish();
    run(100ms);
    kill_service();
    stale_d = disk(d);
    stale_e = disk(e);
    cut_off({d, e});
    EXPECT_TRUE(publishes());
    EXPECT_EQ(rivals, std::vector<Revision>{1});
    EXPECT_EQ(acknowledged(period()), 2U);
    kill_service();
  }
  // Whichever answer comes last. The world checks the bytes.
  void expect_fetches() {
    const auto usual = fate;
    for (const Node slow : {c, d, e}) {
      fate = [=](const Message& message) {
        Fate its = usual(message);
        its.back += message.to == slow ? 50ms : 0ms;
        return its;
      };
      EXPECT_EQ(fetched(), 2U);
    }
  }

  Disk stale_d, stale_e;
};

TEST_F(Twins, TheAcknowledgedOneWinsAgainstSureSeatsThatAreBehind) {
  authorities_work = false;
  cut_off({a, b});
  expect_fetches();
}

TEST_F(Twins, SeatsThatRejoinTakeTheAcknowledgedOne) {
  cut_off({});
  settle();
  for (const Node seat : {a, b, c}) {
    restart_with(seat, {});
    settle(3s);
  }
  kill_all({a, b});
  expect_fetches();
  EXPECT_EQ(directory(d)->shelf().used(), kSmallDescriptor);
}

TEST_F(Twins, ItWinsAgainstTwoOldDisksAfterAWideOutage) {
  cut_off({});
  settle();
  kill_all({a, b, c, d, e});
  restart_with(d, stale_d);
  restart_with(e, stale_e);
  restart_intact({c});
  settle();
  expect_fetches();
}

TEST_F(Twins, AnEmptySeatThatIsSentTheOtherFirstTakesTheAcknowledgedOne) {
  block(Kind::kCatchUp, {b, c});
  restart_with(a, {});
  settle(2s);
  const Bytes twin =
      seal_descriptor(identity.public_key(), delegation(period()), 2, {}, {}, random);
  directory(a)->handle(wire::encode<wire::DirectoryRequest>(wire::PutDescriptor{false, twin}),
                       [](const auto&) {});
  run(100ms);
  block(Kind::kCatchUp, {});
  settle(3s);
  EXPECT_TRUE(sure(a, period()));
}

TEST_F(Twins, AHostOutbidsATwinThatOnlyItsSeatsPeersCanSee) {
  cut_off({});
  settle();
  const Bytes third =
      seal_descriptor(identity.public_key(), delegation(period()), 3, {}, {}, random);
  directory(e)->handle(wire::encode<wire::DirectoryRequest>(wire::PutDescriptor{false, third}),
                       [](const auto&) {});
  block(Kind::kPut, {e});
  EXPECT_TRUE(publishes());
  EXPECT_EQ(acknowledged(period()), 4U);
  EXPECT_EQ(seats(SeatMark::kComplete).size(), 5U);
}

// They begin together, so asking the seats before signing would not have helped.
TEST(TwoHosts, AreNotBothAcknowledgedWithOneRevision) {
  Story story;
  story.publish(story.other_host);
  story.publish();
  story.settle();
  EXPECT_GT(story.acknowledged(story.period()), 2U);
}

}  // namespace
}  // namespace lh
