#pragma once

#include <set>

#include "world.h"

namespace lh {

// One random schedule: a storm of faults, and then a calm in which what is owed must be delivered.
class Schedule {
 public:
  Schedule(std::uint64_t seed, Rule off);

  void run();
  const World& world() const { return world_; }
  // Whether the storm left the arcs able to recover, so that the calm's checks were made.
  bool recovered() const { return recovered_; }

 private:
  using Node = World::Node;
  // For one of the service's arcs.
  struct Damage {
    // Of every generation so far.
    std::vector<std::vector<Node>> seatings;
    // Those whose disks have never been sure of it, or are old and do not know it.
    std::set<Node> blank;
    std::set<Node> rolled_back;
  };
  struct Damages {
    std::map<Period, Damage> arcs;
    std::set<Node> written_off;
  };

  bool odds(std::uint64_t one_in) { return world_.random.below(one_in) == 0; }
  World::Fate fate(const World::Message& message);
  Node pick_seat();
  void spread_roster();
  void spread_to(Node node);
  void note_recoveries();
  // Makes the change, unless it would put the arcs past what the design promises to survive.
  bool afford(const std::function<void(Damages&)>& change);

  void act();
  void shake_network();
  void deafen(std::size_t count);
  void break_relay();
  void restart(Node relay);
  void remove(Node relay);
  void calm();
  bool can_recover(Period period) const;
  void demand_fetch(const std::string& when);

  World world_;
  Damages damages_;
  std::map<Node, std::vector<Disk>> snapshots_;
  // Bits by node.
  std::uint64_t side_ = 0;
  std::uint64_t uninformed_ = 0;
  std::array<std::uint64_t, 4> slow_{};
  // Those that no PutDescriptor reaches.
  std::set<Node> deaf_;
  // Those that no roster reaches.
  std::set<Node> forgotten_;
  std::uint64_t loss_odds_ = 0;
  std::uint64_t fault_odds_ = 0;
  std::uint64_t lag_odds_ = 0;
  bool ruinous_ = false;
  bool recovered_ = false;
};

}  // namespace lh
