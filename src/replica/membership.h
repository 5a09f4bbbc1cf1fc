#pragma once

#include <map>
#include <set>

#include "keys/config.h"
#include "keys/shared_record.h"

namespace lh {

// What one instance of a service knows of the others, and so whether it serves. It has no clock and
// no network: Siblings tells it what happens, and does what it asks.
//
// It stands by exactly while an instance that outranks it is known at first hand to be alive, so no
// old descriptor and no relay can take a lone host off the air. Before it serves it looks the
// descriptor up, and tells each instance that it does not share with, which stops before it
// answers. So two such serve together only while one finds the other silent.
class Membership {
 public:
  // An entry that has been found silent is dropped after this long.
  static constexpr auto kSilentEntryLife = 10min;

  enum class Role : std::uint8_t { kLooking, kServing, kStandingBy };
  // What this instance has itself found of another.
  enum class Liveness : std::uint8_t { kUnknown, kAlive, kSilent };
  // Of an instance whose process may yet fail to replace another. It counts as unwell, so it takes
  // no visits from one that is well. If that one serves, it publishes all the same, to show that it
  // could take its place.
  enum class Trial : std::uint8_t { kNone, kStandingBy, kPublishing };
  // Counts the changes that the others should hear of.
  using Edition = std::uint64_t;

  struct Sibling {
    Instance entry;
    // An answer has no room for points, so these may be newer than `entry`.
    std::uint32_t version = 0;
    wire::Priority priority;
    Liveness liveness = Liveness::kUnknown;
    bool serving = false;
    bool publishing = false;
    // It has knocked with news that no descriptor is known to have.
    bool unpublished = false;
    // As it last said, while it had the same revocations.
    std::optional<wire::ClientsMark> clients;
    // The order in which they became known.
    std::uint64_t met = 0;
    // By InstanceId::start: the runs of its host that it has lived beside, and the one it replaces.
    std::set<std::uint32_t> lived_beside;
    std::optional<std::uint32_t> replaces;
    // It is another loop of this process.
    bool is_own_loop = false;
    // The last edition that it has answered, or was too busy for, and the last that it answered.
    Edition asked = 0;
    Edition confirmed = 0;
    // The last at which it had all the revocations, and had them on its disk too.
    Edition holds = 0;
    Edition stored = 0;
    // Of the revocations, for the next knock.
    std::size_t page = 0;
    // As its knocks name them.
    Hosts further_loops;
    // The hosts that it has been told of, or has named itself.
    std::set<std::uint32_t> told;
  };

  Membership(const InstanceId& id, const ServiceConfig& config,
             std::shared_ptr<SharedRecord> record);

  // It is that instance of an earlier run, which the directories still list alone.
  void resume(const Instance& self);

  // Changes of its own.
  void configure(const ServiceConfig& config);
  // Someone else has changed the record.
  void follow_record();
  void set_fitness(wire::Fitness fitness);
  // Until its fitness is known, it serves only if it is alone.
  void note_fitness_known();
  void set_points(const std::vector<ListedPoint>& points);
  // It serves, and cannot get a descriptor to the directories, so another must do that for it.
  // Returns whether there are others to tell of a change.
  bool set_stuck(bool stuck);
  // It was frozen or cut off, so it has missed knocks, and the silences that it found mean nothing.
  // After a long absence, instances that it does not know of may have started.
  void note_absence(bool was_long);
  // It is taking the place of that run of its host, which is therefore no clone.
  void note_replaced(std::uint32_t start) { replaced_ = start; }
  void set_trial(Trial trial);

  // What the directories say. `merge` returns whether the descriptor has all that it would publish.
  bool merge(const DescriptorContents& shown);
  // See RevocationNotes.
  void take_note(const DescriptorContents& note);
  // A lookup that began at that edition is over. If it learned nothing, the rank is still open.
  void note_looked(Edition edition, bool learned);
  // Visitors can find a descriptor that lists it.
  void note_listed();

  // What the other instances say.
  wire::Knock knock_for(const InstanceId& id) const;
  wire::Knock knock_for(const Instance& entry) const;
  void take(const wire::Knock& knock);
  wire::KnockAnswer answer(const wire::Knock& knock) const;
  // Each of these is about a knock that was made at that edition. `told` is its `hosts_in`.
  void note_answer(const InstanceId& id, Edition edition, const wire::KnockAnswer& answer,
                   const Hosts& told);
  void note_busy(const InstanceId& id, Edition edition);
  // One that announced itself has not been heard again, and may have published before it died.
  void note_stranger() { changed_ = true; }
  // Nothing came from the points that the entry had at that version.
  void note_silent(InstanceId id, std::uint32_t version, WallTime now);
  void drop_expired(WallTime now);

  Role role() const { return role_; }
  // It has yet to serve or stand by, and was not asked to displace any host.
  bool is_newcomer() const {
    return starting_ && !replaces_ && precedence_ != Precedence::kTakeOver;
  }
  Trial trial() const { return trial_; }
  const Instance& self() const { return self_; }
  // For an instance with that precedence which follows it in this process.
  std::optional<FormerRank> rank_for(Precedence next) const;
  const std::map<InstanceId, Sibling>& siblings() const { return siblings_; }
  // Those that it has taken for its own dead runs. If this host is a clone of a whole disk, one may
  // be the original, and only cut off.
  const std::vector<Instance>& dropped_runs() const { return dropped_runs_; }
  SharedRecord& record() { return *record_; }
  const Revocations& revocations() const { return record_->revocations(); }
  bool is_private() const { return readers_.has_value(); }
  // Those whom the record admits.
  const Readers& readers() const { return readers_; }
  // A host stands by for one that it would share with and that lets in more clients, or those would
  // be turned away by it, and could not read the descriptors that it sealed. Null if there is none.
  const Sibling* better_listed() const;
  // An instance of another host that lets in a client whom this one does not. Null if none is
  // known.
  const Sibling* otherwise_listed() const;
  Edition edition() const { return edition_; }
  Edition revoked_at() const { return revoked_at_; }
  bool wants_lookup() const { return !looked_; }
  // Whether that instance should be knocked at now.
  bool owes(const Sibling& sibling) const;
  // Loops always do. They have one backend, though they learn of its health at different moments.
  bool shares_with(const Sibling& sibling) const;
  bool outranked_by(const Sibling& sibling) const;
  // It is another host's, and stands by while this one serves. No visitor waits for news of it.
  bool is_spare(const Sibling& sibling) const;
  // The best of those that it stands by for. Null if there is none.
  const Sibling* leader() const;
  // Whether a descriptor has listed it, and whether that is so or a serving instance will see to
  // it.
  bool listed() const { return listed_; }
  bool introduced() const { return listed_ || introduced_; }
  // For one that is leaving: another serves, or none is left that might.
  bool handed_over() const;
  // Every other instance is silent or leaving.
  bool is_last() const;
  // Where its revocations are not known to hold: the instances that lack them, and the hosts,
  // however long gone, that have not stored them.
  struct Unconfirmed {
    std::vector<InstanceId> instances;
    // Only those with none of `instances`.
    std::vector<std::uint32_t> hosts;
    bool empty() const { return instances.empty() && hosts.empty(); }
  };
  Unconfirmed unconfirmed() const { return lacking(revoked_at_, &Sibling::stored); }
  // It will compare revocations with every other instance. `unheard` names those that have yet to.
  Edition ask_all() { return ++edition_; }
  Unconfirmed unheard(Edition asked) const { return lacking(asked, &Sibling::holds); }
  // As far as its record knows, however long gone.
  bool has_other_hosts() const;
  // It has some, but knows no instance of theirs, so only the directories can say what they did.
  bool has_only_absent_hosts() const;
  // Takes the other hosts of which no instance answers to be gone for good, and returns them.
  Hosts forget_silent_hosts();

  // One that stands by leaves the descriptor to those that serve, unless all are stuck, so that its
  // list of clients, which may be an old one, shuts nobody out.
  bool may_publish() const;
  DescriptorContents contents() const;
  // Whether `contents` has changed since the last call, in a way that no other instance publishes.
  [[nodiscard]] bool take_change();

  std::function<bool(const InstanceId&)> is_own_loop = [](const InstanceId&) { return false; };
  // By InstanceId::host, each further loop that this host has or may once have had.
  std::function<Hosts()> further_loops = [] { return Hosts(); };
  // As LoopCommons::owes_news. No revocation holds on this host until then.
  std::function<bool()> owes_news = [] { return false; };

 private:
  using Held = wire::RevocationsHeld::State;

  void edit();
  void set_priority(const wire::Priority& priority);
  bool keeps_rank(Precedence next) const;
  void choose_rank();
  std::size_t others_above(std::int64_t rank) const;
  void join_shared_rank();
  bool learn(const Instance& entry);
  void doubt_earlier_runs();
  bool review_record();
  void merge_revocations(const DescriptorContents& shown);
  bool has_revocations_of(const wire::Knock& knock) const;
  void note_revocations_held(Sibling& sibling, Edition edition, const wire::KnockAnswer& answer);
  Unconfirmed lacking(Edition edition, Edition Sibling::*proof) const;
  void note_host(const InstanceId& id);
  void take_hosts(const wire::Knock& knock);
  Hosts untold(const Sibling& sibling) const;
  void drop(std::map<InstanceId, Sibling>::iterator silent);
  std::set<std::uint32_t> loops_spoken_for(Edition edition, Edition Sibling::*proof) const;
  void review_readers();
  void review_fitness();
  void note_alive(Sibling& sibling);
  bool may_be_clone(const Sibling& sibling) const;
  bool must_hear(const Sibling& sibling) const;
  void seek_leader_of(const Sibling& idle);
  bool is_first() const;
  bool must_stand_in() const;
  bool publishes_on_trial() const;
  bool must_hold_back(const Sibling& sibling) const;
  bool is_informed() const { return looked_ && (fitness_known_ || siblings_.empty()); }
  void look();
  void decide();

  Instance self_;
  Precedence precedence_;
  bool replaces_;
  std::optional<FormerRank> former_rank_;
  bool asks_to_share_;
  std::shared_ptr<SharedRecord> record_;
  // What it last saw of the record.
  std::uint64_t record_version_ = 0;
  wire::RevocationsDigest digest_;
  Readers readers_;
  wire::ClientsMark clients_mark_ = 0;
  // Of its backends and keys.
  wire::Fitness fitness_ = wire::Fitness::kWell;
  std::map<InstanceId, Sibling> siblings_;
  // Its own dead runs, which the descriptor that it is about to replace still lists. Any other that
  // was dropped is checked again if it is shown again, or two that had dropped each other would
  // never meet.
  std::set<InstanceId> dead_runs_;
  std::vector<Instance> dropped_runs_;
  // The last that it has dropped, of any host. Another host may still list them.
  std::vector<InstanceId> ended_runs_;
  std::optional<std::uint32_t> replaced_;
  Trial trial_ = Trial::kNone;
  std::uint64_t meetings_ = 0;

  Role role_ = Role::kLooking;
  Edition edition_ = 1;
  // Those at which it last began to look, claimed to serve, and had its revocations change.
  Edition look_at_ = 1;
  Edition claimed_at_ = 1;
  Edition revoked_at_ = 0;
  bool looked_ = false;
  bool fitness_known_ = false;
  bool ranked_ = false;
  // It has yet to serve or stand by.
  bool starting_ = true;
  bool listed_ = false;
  bool introduced_ = false;
  bool stuck_ = false;
  bool changed_ = false;
};

// The other hosts that a knock names.
Hosts hosts_in(const wire::Knock& knock);

}  // namespace lh
