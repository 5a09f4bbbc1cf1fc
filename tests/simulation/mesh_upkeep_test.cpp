// What one relay sends when its neighbours are slow or gone, over the simulation's TCP.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <set>

#include "director.h"
#include "link/conversation.h"
#include "link/links.h"
#include "machine/fabric.h"
#include "machine/process.h"
#include "running.h"

namespace lh::sim {
namespace {

struct MeshNode {
  explicit MeshNode(Node& node) : process(node) {
    process.defer([this] {
      const NodeKey key(Secret::generate());
      links.emplace(process, Links::Options{.identity = key});
      peer = {key.public_key(), {links->listen(process.node().address(1000))}};
      links->share_window([](const NodeId& /*id*/) { return true; });
      links->heed_marks([this](const NodeId& id) { return marked.contains(id); });
      links->serve(Topic::kCircuit, [this](std::unique_ptr<Channel> got) { hold(std::move(got)); });
    });
  }
  ~MeshNode() {
    const Acting acting(process.node());
    talks.clear();
    links.reset();
  }

  void hold(std::unique_ptr<Channel> channel) {
    Conversation& talk = talks.emplace_back(std::move(channel), 100);
    talk.on_message = [](ByteSpan /*message*/) {};
    talk.on_closed = [this] { ++closed; };
    talk.send({});
  }
  void open(const MeshNode& to) {
    process.defer([this, &to] { hold(links->open(to.peer, Topic::kCircuit)); });
  }
  void mark(const MeshNode& other) {
    process.defer([this, &other] {
      marked.insert(other.peer.id);
      links->doubt(other.peer.id);
    });
  }
  Machine& machine() { return process.node().machine; }

  Process process;
  std::optional<Links> links;
  Peer peer;
  std::set<NodeId> marked;
  std::deque<Conversation> talks;
  int closed = 0;
};

// The hub has an idle circuit to each of twenty neighbours.
class MeshUpkeep : public testing::Test {
 protected:
  MeshUpkeep() {
    while (others_.size() < 20) others_.emplace_back(add_node());
    run_for(1s);
    for (const MeshNode& other : others_) hub_.open(other);
    run_for(4s);
  }
  Node& add_node() { return fabric_.add_node(fabric_.add_machine({}), Role::kRelay); }
  void run_for(Duration span) { fabric_.run_until(fabric_.now() + span); }
  void cut_and_mark_all() {
    for (MeshNode& other : others_) {
      other.machine().cut();
      hub_.mark(other);
    }
  }

  Fabric fabric_{{}};
  MeshNode hub_{add_node()};
  std::deque<MeshNode> others_;
};

TEST_F(MeshUpkeep, ALinkThatIsOnlyHeldUpKeepsItsCircuitsAndIsNotPinged) {
  others_[0].machine().cut();
  const auto before = hub_.links->traffic();
  hub_.open(others_[0]);
  run_for(7s);
  EXPECT_EQ(hub_.closed, 0);
  EXPECT_EQ(hub_.links->traffic().sent - before.sent, FrameStream::frame_size(1));
  hub_.open(others_[0]);
  run_for(10ms);
  EXPECT_EQ(hub_.closed, 1);

  others_[0].machine().mend();
  run_for(10s);
  hub_.open(others_[0]);
  run_for(1min);
  EXPECT_EQ(hub_.closed, 1);
  EXPECT_EQ(hub_.links->traffic().connections, before.connections);
}

TEST_F(MeshUpkeep, MarksEndIdleCircuitsOneLinkAtATimeAndOneInUseAtOnce) {
  cut_and_mark_all();
  run_for(5s);
  EXPECT_EQ(hub_.closed, 3);
  hub_.process.defer([this] { hub_.talks.back().send({}); });
  run_for(500ms);
  EXPECT_EQ(hub_.closed, 4);
  run_for(40s);
  EXPECT_EQ(hub_.closed, 20);
}

TEST_F(MeshUpkeep, AnUnusedLinkIsNotLeftInTcpsBackOff) {
  others_[0].machine().cut();
  hub_.process.defer([this] { hub_.talks.pop_front(); });
  run_for(1min);
  EXPECT_EQ(hub_.links->link_count(), 19U);
}

TEST_F(MeshUpkeep, OnlyAnUnusedLinkToANodeThatHasLeftTheRosterIsClosed) {
  // The first has left, and so has the second, which keeps a circuit. The fourth is as a bridge.
  std::set<NodeId> roster{others_[0].peer.id, others_[1].peer.id, others_[2].peer.id};
  hub_.links->heed_departures([&](const NodeId& id) { return roster.contains(id); });
  for (const int i : {0, 2, 3}) others_[i].process.defer([this, i] { others_[i].talks.clear(); });
  run_for(5min);
  ASSERT_EQ(hub_.links->link_count(), 20U);
  roster = {others_[2].peer.id};
  run_for(5min);
  EXPECT_EQ(hub_.links->link_count(), 19U);
  EXPECT_FALSE(hub_.links->round_trip(others_[0].peer.id));
}

TEST_F(MeshUpkeep, AWrongMarkEndsNothing) {
  for (const MeshNode& other : others_) hub_.mark(other);
  run_for(1min);
  EXPECT_EQ(hub_.closed, 0);
}

TEST_F(MeshUpkeep, CircuitsTowardsTheDeadFailAtOnceAndShareOneBudgetOfDials) {
  cut_and_mark_all();
  run_for(1min);
  const auto before = hub_.links->traffic().connections;
  for (const MeshNode& other : others_) hub_.open(other);
  run_for(10ms);
  EXPECT_EQ(hub_.closed, 40);
  EXPECT_EQ(hub_.links->traffic().connections, before + 1);
}

TEST_F(MeshUpkeep, ANewLinkShowsTheQuietEndThatTheOldOneHasBroken) {
  MeshNode& quiet = others_[0];
  bool broken = false;
  hub_.links->on_broken = [&](const NodeId& id) { broken = id == quiet.peer.id; };
  quiet.machine().cut();
  hub_.process.defer([&] { hub_.links->probe(quiet.peer, [](bool /*alive*/) {}); });
  run_for(17s);
  ASSERT_TRUE(broken);
  quiet.machine().mend();
  hub_.process.defer([&] { hub_.links->probe_in_turn(quiet.peer, [](bool /*alive*/) {}); });
  run_for(1s);
  EXPECT_EQ(quiet.closed, 1);
}

constexpr std::string_view kNetwork = R"(
duration_s = 1500
warm_up_s = 30
lead_in_s = 0
period_s = 60
machines = [
  { name = "ends", hosts = 1, services = 4, clients = 4 },
  { name = "network", count = 16, authorities = 1, relays = 16 },
]
traffic = [{ kind = "visits", rate = 5, sizes = [100], until_s = 30 }]
)";

TEST(FrozenRelay, HoldsNoFileOfOthersOnceTheRosterHasDroppedIt) {
  Cast cast(Scenario::parse(kNetwork, "network"), 1);
  const Director director(cast, false);
  Member& frozen = cast.members.back();
  // The fewest in a while, since the authority's probes come and go.
  const auto others_links = [&] {
    int fewest = std::numeric_limits<int>::max();
    for (int i = 0; i < 5; ++i) {
      cast.fabric.run_until(cast.fabric.now() + 1s);
      int links = 0;
      for (const Member& member : cast.members) {
        if (member.node.role != Role::kRelay || &member == &frozen) continue;
        const Acting acting(member.node);
        links += member.program->status().at("links").get<int>();
      }
      fewest = std::min(fewest, links);
    }
    return fewest;
  };
  cast.fabric.run_until(cast.zero + 30s);
  // The visits have made links. One that is used again would be pinged, and so closed.
  for (Member& member : cast.members) {
    if (member.group == 0) kill(member);
  }
  cast.fabric.run_until(cast.zero + 80s);
  frozen.process->freeze(true);
  cast.fabric.run_until(cast.zero + 20min);
  const int while_frozen = others_links();
  kill(frozen);
  EXPECT_EQ(others_links(), while_frozen);
}

}  // namespace
}  // namespace lh::sim
