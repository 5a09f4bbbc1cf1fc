// For each rule, a schedule that breaks a promise if and only if that rule is switched off.
#include <gtest/gtest.h>

#include "world.h"

namespace lh {
namespace {

using Kind = World::Kind;
using Node = World::Node;

// Five seats, a to e, that all hold revision 1.
class Race {
 public:
  explicit Race(Rule off) : world({.off = off}) {
    world.refreshes = false;
    world.fate = [this](const World::Message& message) {
      return World::Fate{
          .held = std::ranges::count(blocked_[message.kind], message.to) > 0 &&
                  (!only_from_ || message.kind != Kind::kCatchUp || message.from == only_from_)};
    };
    publish();
    EXPECT_EQ(world.acknowledged(world.period()), 1U);
  }

  void block(Kind kind, std::vector<Node> relays, std::optional<Node> only_from = std::nullopt) {
    blocked_[kind] = std::move(relays);
    if (kind == Kind::kCatchUp) only_from_ = only_from;
    world.release();
    world.run(500ms);
  }
  void publish() {
    world.publish();
    world.run(3s);
  }
  void restart(Node relay, const Disk& disk) {
    world.crash(relay);
    world.disk(relay) = disk;
    world.restart(relay, 0);
    world.run(500ms);
  }
  // Removes `a`, which is never told. Returns the new seat.
  Node replace_a() {
    world.remove(a);
    for (const Node seat : world.seats()) {
      if (std::ranges::count(seats, seat) == 0) return seat;
    }
    return a;
  }
  void teach(const std::vector<Node>& nodes) {
    for (const Node node : nodes) world.teach(node, world.newest());
    world.run(1s);
  }
  void fetch_without(std::vector<Node> relays) {
    world.kill_service();
    block(Kind::kGet, std::move(relays));
    world.fetch();
    world.run(26s);
  }

  World world;
  const std::vector<Node> seats = world.seats();
  const Node a = seats[0], b = seats[1], c = seats[2], d = seats[3], e = seats[4];

 private:
  std::map<Kind, std::vector<Node>> blocked_;
  std::optional<Node> only_from_;
};

void expect_needed(Rule rule, const std::function<void(Race&)>& script) {
  Race with(Rule::kNoneOff);
  script(with);
  EXPECT_EQ(with.world.broken, "");
  Race without(rule);
  script(without);
  EXPECT_EQ(without.world.broken, "a fetch gave revision 1 after 2 was acknowledged");
}

TEST(Races, AnOldDiskLooksLikeAGoodOne) {
  expect_needed(Rule::kCatchUpAfterRestart, [](Race& race) {
    const Disk old = race.world.disk(race.a);
    race.block(Kind::kPut, {race.d, race.e});
    race.publish();
    race.block(Kind::kCatchUp, {race.b, race.c});
    race.restart(race.a, old);
    race.fetch_without({race.b, race.c});
  });
}

TEST(Races, AnOldQuorumAcknowledgesAfterANewSeatHasCaughtUp) {
  expect_needed(Rule::kCatchUpSpreadsRoster, [](Race& race) {
    race.teach({race.replace_a()});
    race.block(Kind::kPut, {race.d, race.e});
    race.publish();
    race.teach({race.d, race.e, race.world.client});
    race.fetch_without({race.b, race.c});
  });
}

TEST(Races, AClientAsksARemovedSeat) {
  expect_needed(Rule::kFetchMatchesGeneration, [](Race& race) {
    race.teach({race.replace_a(), race.b, race.c, race.d, race.e, race.world.service});
    race.block(Kind::kPut, {race.d, race.e});
    race.publish();
    race.fetch_without({race.b, race.c});
  });
}

TEST(Races, EveryHolderComesBackEmptyFromAWideOutage) {
  expect_needed(Rule::kWideOutageNeedsDisks, [](Race& race) {
    race.block(Kind::kPut, {race.d, race.e});
    race.publish();
    race.world.kill_service();
    for (const Node seat : race.seats) race.world.crash(seat);
    for (const Node seat : {race.a, race.b, race.c}) race.restart(seat, {});
    for (const Node seat : {race.d, race.e}) race.restart(seat, Disk(race.world.disk(seat)));
    race.world.run(5s);
    race.fetch_without({});
  });
}

TEST(Races, ASeatAnswersAndLosesItsDiskBeforeTheOthersAreReached) {
  expect_needed(Rule::kPublishTwoRounds, [](Race& race) {
    race.block(Kind::kPut, {race.b, race.c, race.d, race.e});
    race.publish();
    race.restart(race.a, {});
    race.block(Kind::kPut, {race.d, race.e});
    race.world.run(3s);
    race.fetch_without({race.b, race.c});
  });
}

TEST(Races, ASeatAnswersANewOneAndGoesBackToAnOldDisk) {
  expect_needed(Rule::kCatchUpTwoRounds, [](Race& race) {
    const Disk old = race.world.disk(race.b);
    const Node x = race.replace_a();
    race.block(Kind::kCatchUp, {race.c, race.d, race.e}, x);
    race.teach({race.b, x});
    race.restart(race.b, old);
    race.teach({race.d, race.e});
    race.block(Kind::kCatchUp, {race.c}, x);
    race.block(Kind::kPut, {race.d, race.e});
    race.publish();
    race.teach({race.world.client});
    race.fetch_without({race.b, race.c});
  });
}

// The roster is stored lazily, so it is the mark beside the descriptors that must remember.
TEST(Races, ASeatAnswersANewOneAndRestartsWithAnOldRoster) {
  Race race(Rule::kNoneOff);
  race.teach({race.replace_a(), race.b, race.d, race.e});
  for (const Node seat : race.seats) race.world.crash(seat);
  for (const Node seat : race.seats) race.restart(seat, Disk(race.world.disk(seat)));
  race.world.run(5s);
  race.publish();
  EXPECT_EQ(race.world.acknowledged(race.world.period()), 1U);
  race.world.teach_all();
  race.world.run(20s);
  EXPECT_EQ(race.world.acknowledged(race.world.period()), 2U);
}

}  // namespace
}  // namespace lh
