// Twins are two descriptors of one revision. Here are the ways in which a seat could come to hold
// the wrong one alone, and so help to acknowledge a revision twice.
#include "scene.h"

namespace lh {
namespace {

using Kind = World::Kind;
using Node = World::Node;

// Three seats, of which c answers first.
class Twins : public testing::Test {
 protected:
  Twins() {
    scene_.fate = [this](const World::Message& message) {
      return World::Fate{
          .request_lost = message.kind == Kind::kCatchUp
                              ? !seats_talk_
                              : std::ranges::count(reach_[message.from], message.to) == 0,
          .back = message.to == c_ ? 1ms : 50ms};
    };
  }

  void reach(std::vector<Node> seats) { reach_[scene_.service] = std::move(seats); }
  void restart(Node seat, const Disk& disk) {
    scene_.crash(seat);
    scene_.disk(seat) = disk;
    scene_.restart(seat, 0);
    scene_.run(1s);
  }
  // Revision 2 is acknowledged by a and b. The restarted service hears only from c, which shows it
  // revision 1, and is given another revision 2.
  void sign_twins() {
    reach({a_, b_, c_});
    scene_.published();
    reach({a_, b_});
    ASSERT_EQ(scene_.published().revision, 2U);
    scene_.kill_service();
    reach({c_});
    ASSERT_EQ(scene_.published().revision, 0U);
    ASSERT_EQ(scene_.rivals, std::vector<Revision>{1});
  }
  void expect_both_outbid() {
    scene_.run(20s);
    EXPECT_EQ(scene_.publisher->status().revision, 3U);
  }

  Scene scene_{{.k = 2}};
  const Node a_ = scene_.seats()[0], b_ = scene_.seats()[1], c_ = scene_.seats()[2];
  // The seats that each host can reach.
  std::map<Node, std::vector<Node>> reach_;
  bool seats_talk_ = true;
};

TEST_F(Twins, AnEmptySeatIsSentTheUnacknowledgedOneFirst) {
  sign_twins();
  restart(b_, {});
  reach({b_, c_});
  expect_both_outbid();
}

TEST_F(Twins, ASeatThatListsOneIsSentTheOther) {
  sign_twins();
  seats_talk_ = false;
  restart(b_, {});
  reach({b_, c_});
  scene_.run(10s);
  ASSERT_EQ(scene_.directory(b_)->shelf().count(), 1U);
  seats_talk_ = true;
  expect_both_outbid();
}

TEST_F(Twins, BothOutlastTheFirstHoldersAndAWideOutage) {
  sign_twins();
  for (const Node seat : {a_, b_}) restart(seat, {});
  for (const Node seat : {a_, b_, c_}) scene_.crash(seat);
  for (const Node seat : {a_, b_, c_}) restart(seat, Disk(scene_.disk(seat)));
  reach({a_, b_, c_});
  expect_both_outbid();
  EXPECT_EQ(scene_.directory(a_)->shelf().used(), kSmallDescriptor);
}

// They begin together, so asking the seats before signing would not have helped.
TEST_F(Twins, TwoHostsWithOneKeyAreNotBothAcknowledged) {
  const Node elsewhere = scene_.client;
  PublisherPool pool(scene_.scheduler, scene_.random, scene_.rings(elsewhere));
  Publisher other(pool, {scene_.identity.public_key(),
                         [this](Period period) { return scene_.delegation(period); },
                         [=, this] { return scene_.courier(elsewhere); }});
  reach({a_, b_});
  reach_[elsewhere] = {c_};
  other.set_contents({});
  ASSERT_EQ(scene_.published().revision, 1U);
  restart(b_, {});
  reach_[elsewhere] = {b_, c_};
  scene_.run(20s);
  EXPECT_EQ(other.status().revision, 2U);
}

TEST_F(Twins, ADeadServiceCanStillBeFetched) {
  sign_twins();
  scene_.kill_service();
  for (const Node seat : {a_, b_, c_}) restart(seat, {});
  EXPECT_EQ(scene_.directory(c_)->shelf().used(), 2 * kSmallDescriptor);
  reach_[scene_.client] = {b_, c_};
  const auto& seen = scene_.fetch();
  ASSERT_EQ(scene_.outcome(seen), Scene::Outcome::kFound);
  EXPECT_EQ(seen.result->found.revision, 2U);
}

}  // namespace
}  // namespace lh
