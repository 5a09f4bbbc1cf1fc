#pragma once

#include <set>

#include "world.h"

namespace lh {

// One random schedule: a storm of faults, and then a calm in which what is owed must be delivered.
class Schedule {
 public:
  // Of the arcs.
  struct Shape {
    std::uint8_t k = 3;
    std::uint8_t seats = 7;
    bool unanimous = false;
    // How many seats may be bad if one lies or runs twice.
    int most_bad = unanimous ? 0 : k - 1;
    bool fixes2 = false;

    // How many may have failed, with a fetch still owed.
    int most_failed() const { return seats >= 3 * k ? k : k - 1; }
    // Likewise for an acknowledgement, or for a newcomer's catching up.
    int most_failed_for_change() const { return std::min(most_failed(), seats - (2 * k - 1)); }
  };

  Schedule(std::uint64_t seed, const Shape& shape);

  void run();
  World& world() { return world_; }
  // Whether a fetch was owed after the storm, and was so with seats still dead.
  bool owed() const { return owed_; }
  bool owed_with_seats_dead() const { return owed_with_seats_dead_; }
  // Whether the arc had lost its quorum for good. The next ring must then acknowledge.
  bool stuck() const { return stuck_; }

 private:
  using Node = World::Node;
  using Seats = std::vector<SeatHistory>;
  // For one of the service's arcs. A disk has lost data until its seat is next sure.
  struct Damage {
    // Of every generation so far.
    std::vector<Seats> memberships;
    // How many of those are from before a recovery entry, until every seat has caught up with it.
    std::size_t before_recovery = 0;
    // Each relay that has been seen to be sure, with the height at which it had joined.
    std::set<std::pair<Node, Height>> caught_up;
    std::set<Node> lost;
    // Those of them that are old copies, and not empty.
    std::set<Node> old;
    // Those that lie or have run twice.
    std::set<Node> false_seats;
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
  // Those that the seat rests on: its holder, and before a newcomer has caught up, the one before.
  // Empty if the roster no longer names them all.
  std::vector<Node> bearers(const Damage& damage, const SeatHistory& seat) const;
  // Makes the change, unless it would put the arcs past what the design promises to survive.
  bool afford(const std::function<void(Damages&)>& change);
  bool afford_loss(Node relay, bool old);
  bool afford_falsehood(Node relay);
  void add_neighbours();

  void act();
  void use_host();
  void lose_first_answer(Node host);
  void shake_network();
  void deafen(std::size_t count);
  void break_relay();
  void restart(Node process);
  void remove(Node relay);
  void recover();

  // Each arc's seats, for a failure's message.
  std::string describe() const;

  // A later ring may differ from the first.
  Shape shape_of(Period period) const;
  void calm();
  void run_calmly(Duration span);
  bool within_bounds(Period period, const Seats& seats, int most_failed,
                     bool newcomers_count) const;
  bool can_change(Period period) const;
  bool can_recover(Period period) const;
  bool demand_recovery(const std::string& when);
  bool demand_fetch(const std::vector<Period>& recoverable, const std::string& when);
  void demand_catching_up();
  void demand_publishing();
  std::vector<Period> recoverable_periods() const;

  World world_;
  const Shape shape_;
  // The roster that announced the last ring.
  std::size_t announced_ = 0;
  Damages damages_;
  std::set<Node> ever_lost_;
  // Those of them that have done so since the roster last listed a new process of theirs.
  std::set<Node> unlisted_losses_;
  std::map<Node, std::vector<Disk>> snapshots_;
  // Other services' descriptors, which make the first arc several pages long.
  std::vector<Delegation> neighbours_;
  // Bits by node.
  std::uint64_t side_ = 0;
  std::uint64_t uninformed_ = 0;
  std::array<std::uint64_t, 5> slow_{};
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
  bool recovering_ = false;
  bool stuck_ = false;
  bool owed_with_seats_dead_ = false;
};

}  // namespace lh
