#pragma once

#include <list>
#include <map>
#include <set>

#include "authority/seat_repair.h"
#include "directory/lookup.h"
#include "directory/publisher.h"
#include "dirstore/directory.h"
#include "memory_store.h"
#include "roster/edit.h"
#include "support/manual_scheduler.h"

namespace lh {

// Relays, two hosts of one service and a client, all running the production state machines on one
// scheduler. One authority signs whatever the production rules for repairs grant. The
// world watches the promises.
class World {
 public:
  // Relays are numbered from 0. Then come the two hosts, the client, and a copy of each relay.
  using Node = std::size_t;
  enum class Kind : std::uint8_t { kGet, kPut, kAudit, kCatchUp, kBeat };
  struct Message {
    Node from = 0;
    // For a beat, the same as `from`.
    Node to = 0;
    Kind kind = Kind::kGet;
  };
  struct Fate {
    // Until `release`. A beat is lost instead.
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
    // Of each arc, if not as many as k allows.
    std::optional<std::uint8_t> seats;
    // The first ring is one that an earlier release drew.
    bool unanimous = false;
    std::size_t relays = 16;
    std::chrono::seconds period = 4h;
    Duration into_period = 1h;
    std::chrono::seconds settling = 0s;
    std::uint64_t storage_limit = 1 << 26;
    TollStage steady = TollStage::kSteadyStarted;
    // Whether it has started. A host then begins with a count that goes by the clock.
    bool fixes2 = false;
    // Relays take up no seat on an arc that the service is not on, to save time.
    bool only_service_arcs = false;
  };

  explicit World(const Options& options);

  void run(Duration span) { scheduler.advance(span); }
  void after(Duration delay, Task task) { plan(delay, std::move(task)); }

  // The authorities. Each of these signs an entry, which reaches a node only when it is taught.
  const Roster& roster() const { return *rosters_.back(); }
  std::size_t newest() const { return rosters_.size() - 1; }
  void announce(Period period);
  void mark_down(Node relay, std::optional<WallTime> since);
  // Replaces it, unasked. False if a ring has no successor, or the result is not `acceptable`.
  bool remove(Node relay);
  // Gives its seat on the service's arc to another, and leaves it in the ring.
  void relieve(Node relay) {
    sign({wire::ReplaceSeats{period(), id(relay), {arc(period()).index}}});
  }
  // Lets a later draw add the directories that the ring lacks.
  void top_up(Period period) { announce(period); }
  // A recovery entry on that roster. It leaves out those after.
  bool recover(std::size_t parent);
  // The next entries follow that roster. No node may hear of them before a recovery entry.
  void restore(std::size_t backup);
  // Takes the roster so far for one that an earlier release signed, with those seats behind.
  void migrate(const std::set<Node>& behind = {});
  void heartbeat() { sign({}); }
  // Gives a node that roster, if it is newer than its own.
  void teach(Node node, std::size_t roster);
  void teach_all();
  std::size_t known(Node node) const { return nodes_[node].known; }
  // While this is set they also list restarts and replace the dead, and then call `spread`.
  bool authorities_work = true;
  Task spread = [this] { after(20ms, [this] { teach_all(); }); };
  // Whether they may sign a roster that has other seats.
  std::function<bool(const Roster&)> acceptable = [](const Roster&) { return true; };

  // The relays. `restart` keeps the disk as it is, and begins with the given roster.
  void crash(Node process);
  void restart(Node process, std::size_t roster);
  // Starts the relay's other process, from a copy of this one's folder.
  Node copy(Node process);
  Node relay_of(Node process) const { return process > client ? process - client - 1 : process; }
  Node twin_of(Node process) const {
    return process > client ? relay_of(process) : process + client + 1;
  }
  // The process that the roster listed last.
  Node holder(Node relay) const { return nodes_[relay].holder; }
  // Whether the newest roster has that process's incarnation.
  bool listed(Node process) const {
    return roster().find(id(process))->incarnation == nodes_[process].incarnation;
  }
  Disk& disk(Node process) { return nodes_[process].disk; }
  // Null while it is crashed.
  Directory* directory(Node process) const { return nodes_[process].directory.get(); }
  const NodeId& id(Node process) const { return nodes_[process].id; }
  bool sure(Node process, Period period) const;
  std::size_t nodes() const { return nodes_.size(); }

  // The service's place, by the newest roster.
  Period period() const { return calendar().period_at(scheduler.wall()); }
  Calendar calendar() const { return Calendar(network_.parameters); }
  BlindedKey blinded(Period period) const { return delegation(period).certificate.blinded; }
  wire::ArcName arc(Period period) const;
  std::vector<Node> seats(Period period) const;
  std::vector<Node> seats() const { return seats(period()); }
  Seating seating(const Roster& roster, Period period) const;
  Node node_of(const NodeId& id) const;
  const Delegation& delegation(Period period) const;
  // Another service on that arc.
  Delegation neighbour(Period period);
  // Gives each seat a large descriptor of that service's.
  void store_large(const Delegation& other);

  // Publishes new contents, first starting the host from its key alone if it is dead.
  void publish() { publish(service); }
  void publish(Node host);
  // With the network time of that roster, as after being switched off since. It must be dead.
  void reboot_host(std::size_t roster);
  void kill_service() { kill_host(service); }
  void kill_host(Node host);
  // Null while it is dead.
  PublisherPool& pool() const { return *hosts_[0].pool; }
  Publisher* publisher() const { return publisher(service); }
  Publisher* publisher(Node host) const { return hosts_[host - service].publisher.get(); }
  // The highest so far.
  Revision acknowledged(Period period) const;

  struct Seen {
    std::vector<Fetched> hints;
    // Those that an application's bytes may go by.
    std::vector<Fetched> seconded;
    std::optional<LookupResult> result;
    Duration took{};
    std::unique_ptr<Lookup> lookup;
  };
  // Its network time is then that roster's. No lookup may be under way.
  void restart_client(std::size_t roster, std::chrono::seconds skew = 0s) {
    start_view(client, roster, skew);
  }
  const Seen& look_up(LookupRequest request);
  const Seen& fetch() { return look_up({identity.public_key(), Lookup::Purpose::kFetch}); }
  const Seen& visit() { return look_up({identity.public_key()}); }

  // The network.
  std::unique_ptr<Courier> courier(Node from);
  RosterRings& rings(Node node) { return *nodes_[node].rings; }
  std::function<Fate(const Message&)> fate = [](const Message&) { return Fate{}; };
  // Which process a message for that relay reaches.
  std::function<Node(Node relay)> route = [this](Node relay) { return holder(relay); };
  // May change a reply to a host or the client.
  std::function<void(Node relay, wire::DirectoryReply&)> tamper;
  // Each says yes to everything, at whatever generation its asker has. It keeps the first
  // descriptor that it is sent, and lets nobody copy that.
  std::set<Node> liars;
  // Liars that let no seat copy them at all.
  std::set<Node> withholders;
  // Liars that name a membership which never was.
  std::set<Node> inventors;
  // Sends on the held messages for which `fate` now says otherwise.
  void release();
  // Whether a node that asks for a newer roster gets it.
  bool refreshes = true;
  std::map<Kind, std::size_t> sent;

  // The first promise that was broken.
  std::string broken;
  // What to add to that.
  std::function<std::string()> circumstances = [] { return std::string(); };
  // Asks every relay at this instant, and checks every fetch that their answers could make up.
  void check_every_quorum(Period period);
  void check(bool kept, const std::string& otherwise);
  struct Counts {
    std::size_t acknowledgements = 0;
    std::size_t fetches = 0;
    std::size_t replacements = 0;
    std::size_t recoveries = 0;
  } counts;
  // The relays that have run twice.
  std::set<Node> copied;

  ManualScheduler scheduler;
  Random random;
  bool strained = false;
  UpkeepGate gate{scheduler, [this] { return strained; }};
  // One thread, on which every slice of a toll takes this long.
  Duration slice_time = 30ms;
  std::size_t slices = 0;
  const TollQueue::Threads solvers{1, [this](Task work, Task done) {
                                     after(slice_time,
                                           [this, work = std::move(work), done = std::move(done)] {
                                             ++slices;
                                             work();
                                             done();
                                           });
                                   }};
  const Options options;
  const Node service;
  const Node other_host;
  const Node client;
  const IdentityKey identity;
  std::vector<Revision> rivals;
  // Whether a host adopts them, as one that shares an address does.
  bool rivals_suffice = false;

 private:
  class SimulatedCourier;
  struct Machine {
    NodeId id;
    Incarnation incarnation;
    Disk disk;
    // For a liar.
    std::map<Period, Bytes> first_sent;
    Digest last_sent;
    std::size_t known = 0;
    std::unique_ptr<RosterView> view;
    std::unique_ptr<RosterRings> rings;
    std::unique_ptr<MemoryStore> store;
    std::unique_ptr<Courier> peers;
    std::unique_ptr<Directory> directory;
    // The authorities' view of a relay.
    Node holder = 0;
    std::optional<std::pair<Node, Incarnation>> enrolled;
  };
  struct Host {
    std::unique_ptr<PublisherPool> pool;
    std::unique_ptr<Publisher> publisher;
    DescriptorContents contents;
    // What had been acknowledged when its contents last changed.
    std::map<Period, Revision> to_exceed;
  };
  struct Parcel {
    Message message;
    Bytes request;
    Courier::Answered done;
  };
  using Acknowledged = std::map<Period, std::map<Revision, Digest>>;

  std::list<Timer>::iterator plan(Duration delay, Task task);
  Arc arc_on(const Ring& ring) const;
  void start_view(Node node, std::size_t roster, std::chrono::seconds skew = 0s);
  void start_relay(Node process, std::size_t roster);

  bool sign(const std::vector<wire::Change>& changes);
  bool adopt(RosterEdit edit);
  void beat(Node process);
  void send_beat(Node process, Duration delay);
  void tick(unsigned count);
  void agree();

  // Of those that have answered the client since then.
  std::size_t false_seats(Time since) const;
  void note_acknowledgements();
  void check_result(const LookupResult& result, Period asked, Acknowledged owed);

  void send(Parcel parcel);
  std::optional<Bytes> lie(const Parcel& parcel);
  void deliver(const Parcel& parcel, const Courier::Answered& reply);

  NetworkFile network_;
  std::shared_ptr<Chain> chain_;
  std::vector<RosterPtr> rosters_;
  SeatRepair repair_{scheduler};
  mutable std::map<Period, Delegation> delegations_;
  // The service's, by the ring's seed.
  mutable std::vector<std::pair<Digest, Arc>> arcs_;
  std::list<Timer> timers_;
  std::vector<Parcel> held_;
  std::vector<Machine> nodes_;
  std::map<Node, Time> answered_client_at_;
  Acknowledged acknowledged_;
  std::list<Seen> seen_;
  std::array<Host, 2> hosts_;
};

}  // namespace lh
