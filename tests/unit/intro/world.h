#pragma once

#include <set>

#include "intro/point_set.h"
#include "relay/intro_point.h"
#include "support/manual_scheduler.h"

// Real introduction points, point sets and admission, joined by simulated circuits and a simulated
// machine, on a clock that the test moves.
namespace lh::sim {

// Four links of 50 ms round trip.
inline constexpr Duration kOneWay = 100ms;

class World;

// A circuit. Either end is null once it has let go.
struct Wire {
  PointCircuit* origin = nullptr;
  Hop* hop = nullptr;
  bool replied = false;
  bool cut = false;
  NodeId relay;
  Duration held_up{};
  bool told_late = false;
};

// A service, whose visits cost the machine time but need no keys.
class FakeService final : public Receiver {
 public:
  FakeService(World& world, std::size_t replay_limit = ReplayMemory::kDefaultLimit);
  void receive(Introduction introduction) override;
  std::optional<wire::EarlyStamp> early_stamp() const override { return wire::EarlyStamp{}; }

  World& world;
  PointSet points;
  std::size_t revisions = 0;
  std::size_t received = 0;
  std::size_t joins = 0;
  // The backend takes this many visits a second, and the rest find it backed up.
  double backend_rate = 1e9;

 private:
  std::vector<ListedPoint> published_;
  Time backend_free_{};
};

// What became of a group of visitors.
struct Tally {
  std::size_t visits = 0;
  std::size_t sent = 0;
  std::size_t accepted = 0;
  std::size_t busy = 0;
  std::size_t gone = 0;
  // Replies after the outcome.
  std::size_t surplus = 0;
  Duration longest_reply{};
  // From the first try to being accepted.
  std::vector<Duration> waits;

  Duration percentile(double share) const;
};

struct Habit {
  // Pays and tries again after busy, for 8 s, and goes to another point after gone.
  bool persistent = false;
  // How long its rendezvous point keeps the host waiting.
  bool stalls = false;
};

class World final : public PointNetwork {
 public:
  explicit World(std::uint64_t seed, std::size_t relays = 24);
  ~World() override;

  bool online() const override { return host_online; }
  bool has_fixes2() const override { return fixes2; }
  bool fixes2 = true;
  std::optional<NodeId> pick(const std::vector<NodeId>& taken) override;
  std::uint32_t relay_weight = 12'500;
  std::uint32_t weight(const NodeId& /*relay*/) const override { return relay_weight; }
  bool is_up(const NodeId& relay) const override { return !marked_down.contains(relay); }
  std::unique_ptr<PointCircuit> dial(const NodeId& relay) override;

  FakeService& add_service(std::size_t replay_limit = ReplayMemory::kDefaultLimit);
  void visit(FakeService& service, Tally& tally, Habit habit);
  // Evenly spread, with jitter, from now on.
  void offer(FakeService& service, Tally& tally, Habit habit, double per_second, Duration span);
  void after(Duration delay, Task task);
  // Breaks the host's circuits to a relay.
  void cut(const NodeId& relay);
  // Delays what comes to the host on the circuits that it has now.
  void hold_up(Duration delay, const std::optional<NodeId>& from = std::nullopt);

  ManualScheduler clock;
  Random random;
  Admission admission{clock};
  UpkeepGate gate{clock, [this] { return host_strained; }};
  DialPace pace{clock, gate};

  // What a join costs of the host's scarcest resource, which serves one at a time.
  Duration join_cost = 500us;
  Time machine_free{};
  // The same for the relays beyond its guard.
  Duration relay_cost{};
  Time relays_free{};
  // Added to every join, however few there are.
  Duration guard_delay{};
  Duration relay_delay{};
  bool host_online = true;
  bool host_strained = false;
  // Nothing that the host sends arrives.
  bool host_frozen = false;
  std::set<NodeId> dead;
  std::set<NodeId> marked_down;
  std::set<NodeId> dialled;
  std::size_t dials = 0;
  // How many visitors have had a late signal.
  std::size_t told_late = 0;
  // How often the host has sent wire::Detour.
  std::size_t detours = 0;
  // Whether a host can tell that an overdue probe is not the doing of its pins.
  bool pins_answer = false;

 private:
  struct Visitor;
  std::unique_ptr<PointCircuit> connect(const NodeId& relay, Bytes request, bool from_host);
  void introduce(const std::shared_ptr<Visitor>& visitor,
                 const std::optional<wire::IntroBusy>& busy);
  void hear(const std::shared_ptr<Visitor>& visitor, const wire::IntroReply& reply);

  bool ending_ = false;
  std::uint64_t next_event_ = 0;
  std::map<std::uint64_t, Timer> events_;
  std::map<NodeId, std::unique_ptr<IntroPoint>> relays_;
  std::vector<std::weak_ptr<Wire>> host_wires_;
  std::list<FakeService> services_;
  std::set<std::shared_ptr<Visitor>> visitors_;
};

}  // namespace lh::sim
