#pragma once

#include <set>

#include "world.h"

namespace lh {

// One random schedule: a storm of faults, and then a calm in which what is owed must be delivered.
class Schedule {
 public:
  // With `stopping`, relays also stop cleanly, move to other machines, and restart with no boot.
  explicit Schedule(std::uint64_t seed, bool stopping = false);

  void run();
  World& world() { return world_; }
  // Whether a fetch was owed after the storm, and was so with seats still dead.
  bool owed() const { return owed_; }
  bool owed_with_seats_dead() const { return owed_with_seats_dead_; }
  // Whether so many relays had moved that the arc could safely acknowledge nothing more.
  bool held_up() const { return held_up_; }
  // Or whether it had lost every complete disk. In both cases the next ring must acknowledge.
  bool emptied() const { return emptied_; }

 private:
  using Node = World::Node;
  // For one of the service's arcs. A disk has lost data until its seat is next sure.
  struct Damage {
    // Of every generation so far.
    std::vector<std::vector<Node>> seatings;
    std::set<Node> lost;
    // Those of them that are old copies, and not empty.
    std::set<Node> old;
  };
  using Damages = std::map<Period, Damage>;

  bool odds(std::uint64_t one_in) { return world_.random.below(one_in) == 0; }
  World::Fate fate(const World::Message& message);
  Node pick_seat();
  Node pick_process();
  void spread_roster();
  void spread_to(Node node);
  void keep_calendar();
  void note_recoveries();
  // Makes the change, unless it would put the arcs past what the design promises to survive.
  bool afford(const std::function<void(Damages&)>& change);
  bool afford_loss(Node relay, bool old);
  void add_neighbours();

  void act();
  void use_host();
  void lose_first_answer(Node host);
  void shake_network();
  void deafen(std::size_t count);
  void break_relay();
  void restart(Node process);
  void stop_and_start(Node relay);
  void remove(Node relay);

  void calm();
  void run_calmly(Duration span);
  bool can_recover(Period period) const;
  bool demand_fetch(const std::vector<Period>& recoverable, const std::string& when);
  void demand_catching_up();
  bool has_rival_quorum();
  void demand_publishing();
  std::vector<Period> recoverable_periods() const;

  World world_;
  const bool stopping_;
  Damages damages_;
  std::map<Node, std::vector<Disk>> snapshots_;
  // Other services' descriptors, which make the first arc several pages long.
  std::vector<Delegation> neighbours_;
  // Bits by node.
  std::uint64_t side_ = 0;
  std::uint64_t uninformed_ = 0;
  std::array<std::uint64_t, 6> slow_{};
  // Those that no descriptor reaches but by catching up.
  std::set<Node> deaf_;
  // Those that no roster reaches.
  std::set<Node> forgotten_;
  std::uint64_t loss_odds_ = 0;
  std::uint64_t fault_odds_ = 0;
  std::uint64_t lag_odds_ = 0;
  bool copying_ = false;
  bool two_hosts_ = false;
  bool owed_ = false;
  bool held_up_ = false;
  bool emptied_ = false;
  bool owed_with_seats_dead_ = false;
};

}  // namespace lh
