#pragma once

#include <list>
#include <map>

#include "directory/directory.h"
#include "directory/lookup.h"
#include "directory/publisher.h"
#include "memory_store.h"
#include "support/manual_scheduler.h"

namespace lh {

// A rule is switched off by forging messages on the simulated network, so that the state machines
// behave as if they lacked it. They contain no switches.
enum class Rule : std::uint8_t {
  kNoneOff,
  kCatchUpAfterRestart,
  kCatchUpSpreadsRoster,
  kFetchMatchesGeneration,
  kWideOutageNeedsDisks,
  kPublishTwoRounds,
  kCatchUpTwoRounds,
};

// Relays, one service and one client, all running the production state machines on one scheduler.
// It plays the authorities itself, and watches the promises.
class World {
 public:
  // Relays are numbered from 0.
  using Node = std::size_t;
  enum class Kind : std::uint8_t { kGet, kPut, kConfirm, kCatchUp };
  struct Message {
    Node from = 0;
    Node to = 0;
    Kind kind = Kind::kGet;
  };
  struct Fate {
    // Until `release`.
    bool held = false;
    bool request_lost = false;
    bool reply_lost = false;
    Duration there = 10ms;
    Duration back = 10ms;
    std::optional<Duration> again_after;
  };
  struct Options {
    std::uint64_t seed = 1;
    std::uint8_t k = 3;
    std::size_t relays = 12;
    std::chrono::seconds period = 4h;
    Duration into_period = 1h;
    std::uint64_t storage_limit = 1 << 24;
    Rule off = Rule::kNoneOff;
    // Leaves unanswered the catching up of arcs that the service is not on, to save time.
    bool only_service_arcs = false;
  };

  explicit World(const Options& options);

  void run(Duration span) { scheduler.advance(span); }
  void after(Duration delay, Task task);

  // The authorities.
  const Roster& roster() const { return *rosters_.back(); }
  std::size_t newest() const { return rosters_.size() - 1; }
  void announce(Period period);
  void remove(Node relay);
  void mark(Node relay, std::optional<WallTime> down_since);
  void heartbeat();
  // Gives a node that roster, if it is newer than its own.
  void teach(Node node, std::size_t roster);
  void teach_all();
  std::size_t known(Node node) const { return nodes_[node].known; }

  // The relays. `restart` keeps the disk as it is, and begins with the given roster.
  void crash(Node relay);
  void restart(Node relay, std::size_t roster);
  Disk& disk(Node relay) { return nodes_[relay].disk; }
  // Null while it is crashed.
  Directory* directory(Node relay) const { return nodes_[relay].directory.get(); }
  const NodeId& id(Node relay) const { return nodes_[relay].id; }
  bool sure(Node relay, Period period) const;

  // The service's place, by the newest roster.
  Period period() const { return calendar().period_at(scheduler.wall()); }
  Calendar calendar() const { return Calendar(network_.parameters); }
  BlindedKey blinded(Period period) const { return delegation(period).certificate.blinded; }
  wire::ArcName arc(Period period) const;
  std::vector<Node> seats(Period period) const;
  std::vector<Node> seats() const { return seats(period()); }
  const Delegation& delegation(Period period) const;

  // Publishes new contents, first starting the service from its key alone if it is dead.
  void publish();
  void kill_service() { publisher.reset(); }
  // The highest so far.
  Revision acknowledged(Period period) const;

  struct Seen {
    std::vector<Fetched> hints;
    std::optional<LookupResult> result;
    Duration took{};
    std::unique_ptr<Lookup> lookup;
  };
  // Its network time is then that roster's. No lookup may be under way.
  void restart_client(std::size_t roster) { start_view(client, roster); }
  const Seen& look_up(LookupRequest request);
  const Seen& fetch() { return look_up({identity.public_key(), Lookup::Purpose::kFetch}); }
  const Seen& visit() { return look_up({identity.public_key()}); }

  // The network.
  std::unique_ptr<Courier> courier(Node from);
  RosterRings& rings(Node node) { return *nodes_[node].rings; }
  std::function<Fate(const Message&)> fate = [](const Message&) { return Fate{}; };
  // May change a reply to the client.
  std::function<void(Node relay, wire::DirectoryReply&)> tamper;
  // Sends on the held messages for which `fate` now says otherwise.
  void release();
  // Whether a node that asks for a newer roster gets it.
  bool refreshes = true;
  std::map<Kind, std::size_t> sent;

  // The first promise that was broken.
  std::string broken;
  // Asks every relay at this instant, and checks every fetch that their answers could make up.
  void check_every_quorum(Period period);
  void check(bool kept, const std::string& otherwise);
  std::size_t acknowledgements = 0;
  std::size_t fetches = 0;

  ManualScheduler scheduler;
  Random random;
  const Options options;
  const Node service;
  const Node client;
  const IdentityKey identity;
  std::vector<Revision> rivals;

 private:
  class SimulatedCourier;
  struct Machine {
    NodeId id;
    Incarnation incarnation;
    Disk disk;
    std::size_t known = 0;
    std::unique_ptr<RosterView> view;
    std::unique_ptr<RosterRings> rings;
    std::unique_ptr<MemoryStore> store;
    std::unique_ptr<Courier> peers;
    std::unique_ptr<Directory> directory;
  };
  struct Parcel {
    Message message;
    Bytes request;
    Courier::Answered done;
  };

  void start_view(Node node, std::size_t roster);
  void start_relay(Node relay, std::size_t roster);
  void sign(RosterState state, std::vector<RingPtr> rings);
  Node node_of(const NodeId& id) const;
  void take_status();
  void check_result(const LookupResult& result, Period asked, std::map<Period, Revision> owed);

  void send(Parcel parcel);
  void deliver(const Parcel& parcel, const Courier::Answered& reply);
  void deliver_to_peer(const Parcel& parcel, const Courier::Answered& reply);
  Bytes forge_reply(const Parcel& parcel, const Bytes& bytes);
  bool once_sure(Node relay, const wire::ArcName& arc) const;

  NetworkFile network_;
  std::shared_ptr<Chain> chain_;
  std::vector<RosterPtr> rosters_;
  mutable std::map<Period, Delegation> delegations_;
  std::list<Timer> timers_;
  std::vector<Parcel> held_;
  // The last first-round reply between two nodes about a period, to stand in for a second round.
  std::map<std::tuple<Node, Node, Period>, Bytes> first_round_;
  std::vector<Machine> nodes_;
  std::map<Period, Revision> acknowledged_;
  std::list<Seen> seen_;
  std::unique_ptr<PublisherPool> pool_;
  Publisher::Status last_status_;
  DescriptorContents contents_;

 public:
  // Last, since it uses all the rest. Null while the service is dead.
  std::unique_ptr<Publisher> publisher;
};

}  // namespace lh
