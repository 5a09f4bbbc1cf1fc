#pragma once

#include "acl/stream_gate.h"
#include "base/json.h"
#include "crypto/address.h"
#include "directory/publisher.h"
#include "intro/origin_network.h"
#include "intro/point_set.h"
#include "intro/seat_points.h"
#include "keys/identity.h"
#include "replica/siblings.h"
#include "service/leftovers.h"
#include "service/proof_keys.h"
#include "service/reception.h"
#include "service/resumption.h"

namespace lh {

// Paces the joins and upkeep of a host's services of one colour, by what that colour's guard alone
// shows.
struct Upkeep {
  Upkeep(Origin& origin, RosterRings& rings, Colour colour, std::size_t threads)
      : gate(origin.loop(), [&origin, colour] { return origin.strained(colour); }),
        publishers(origin.loop(), origin.random(), rings, gate,
                   toll_threads(origin.loop(), std::max<std::size_t>((threads + 1) / 2, 1))),
        pace(origin.loop(), gate),
        admission(origin.loop()),
        watch(origin.loop(), gate) {
    gate.is_rationed = [&origin, colour] {
      const auto trunk = origin.guard_trunk(colour);
      return trunk && trunk->rations();
    };
    admission.line_queue = [&origin, colour] { return origin.queue_to_guard(colour); };
    publishers.settled = [&origin] {
      return origin.follows_lazily() ? &origin.settled() : nullptr;
    };
    pace.spread = [&origin] { return idle_spread(origin.settled()) * 5 / 2; };
  }
  UpkeepGate gate;
  PublisherPool publishers;
  DialPace pace;
  Admission admission;
  WatchPace watch;
  // Services that know of no other instance, and may look for one as soon as they are back from an
  // absence.
  Allowance<> prompt_returns{10s, 20};
};

// All that a host's services share. Beyond guards and unused stems, it only divides up the machine.
struct HostCommons {
  Origin& origin;
  // By colour.
  std::array<Upkeep, 2>& upkeep;
  SessionCommons sessions;
  // See Host::Options.
  bool points_at_seats = false;
  // Stands for this state folder in the ids of its instances.
  Secret host_id;
  // Empty if nothing is stored.
  Path state;
  SavedServices saved{origin.loop(), state, host_id};
  Leftovers leftovers{origin.loop(), *sessions.servers.commons};
};

// The machine's, until the network has confirmed its own.
WallTime network_time(Origin& origin);

// How far a service's revocations are known to hold.
struct RevocationReach {
  // The other instances and hosts that have not confirmed them, as `status` names them.
  std::vector<std::string> unconfirmed;
  // Unless a directory has answered, there may be more.
  bool has_looked = false;
  // As LoopCommons::owes_news.
  bool owes_news = false;
  // The hosts that it has just given up.
  std::vector<std::string> forgotten;

  // What an `allow` must say if its question got no further than this.
  std::optional<std::string> doubt_of_allow() const;
};

// One address: its points, descriptor and sessions. Destroying it drops what its streams hold,
// unless `end` came first.
class Service {
 public:
  Service(HostCommons& commons, const Identity& identity, const ServiceConfig& config,
          std::shared_ptr<SharedRecord> clients);
  Service(const Service&) = delete;
  Service& operator=(const Service&) = delete;
  ~Service() { loops().remove_instance(instance()); }

  const ServiceKey& key() const { return identity_.key(); }
  const Identity& identity() const { return identity_; }
  // For the same key and terms. Only the streams of clients that are no longer allowed are touched.
  void configure(const Identity& identity, const ServiceConfig& config);
  // Its AclStore has changed the record of clients.
  void follow_clients();
  // While it is held back, nobody hears of it, and it is settled once it could publish. Only before
  // the loop has run can it be held.
  void hold_back(bool held);
  void note_replaced(std::uint32_t start) { membership_.note_replaced(start); }
  void set_trial(Membership::Trial trial);
  void renew_points() { points_.renew(); }
  // Tells its points and visitors that it is over, and leaves what has arrived for its backends to
  // the host. Destroy it next.
  void end();
  void roster_changed() { points_.review_soon(); }
  Sessions& sessions() { return sessions_; }
  const Membership& membership() const { return membership_; }
  const InstanceId& instance() const { return membership_.self().id; }
  bool serving() const { return membership_.role() == Membership::Role::kServing && !shut_; }
  // It leaves the address to another host with the same key.
  bool standing_by() const {
    return membership_.role() == Membership::Role::kStandingBy && !is_stopping() && !shut_;
  }
  // From those who can find it.
  bool takes_visits() const { return serving() && points_.working(points_.listed()) > 0; }
  // A visit would reach it now. Every report of that comes from here.
  bool reachable() const { return !trouble() && !retirement(); }
  // It is reachable, or stands by for a host that has its entry, or lacks only a place in the
  // descriptor.
  bool settled() const;
  // Whether it has ever heard from another host, and not just from this one's loops or runs.
  bool has_met_other_host() const { return has_met_other_host_; }
  bool has_been_reachable() const { return announced_; }
  void note_asleep() { siblings_.answer_waiters(); }
  // The host's network is back.
  void wake();
  // The host has been frozen or cut off, so another may have taken over.
  void was_absent(bool for_long);
  std::optional<FormerRank> rank_for(Precedence next) const { return membership_.rank_for(next); }
  bool is_superseded() const { return siblings_.superseded(); }
  // Calls `done` within 10 s. With `forget_silent`, it first forgets the hosts that do not answer.
  void await_revocations(bool forget_silent, std::function<void(const RevocationReach&)> done);
  // The same for `allow`, which must have the others' revocations to lift them. `unconfirmed` has
  // those that it could not ask.
  void ask_for_revocations(std::function<void(const RevocationReach&)> done);
  // `done` gets nothing if the new revision is not acknowledged in time.
  void publish(std::function<void(std::optional<Acknowledgement>)> done);
  // Why it has no descriptor to publish, if it has none.
  std::optional<std::string> why_not_publishing() const;
  // Leaves for good: it tells the other instances, takes no new streams, and keeps its points so
  // that those it has can resume.
  void drain();
  bool is_stopping() const { return leave_by_.has_value(); }
  // After `drain`: another instance serves, or none will, or it has waited long enough.
  bool handed_over() const;
  void abort() { sessions_.abort(); }
  // For a benchmark's reports.
  OriginNetwork& point_network() { return network_; }
  std::size_t sessions() const { return sessions_.size(); }
  bool has_visitors() const { return sessions() > 0 || reception_.joining(); }
  WallTime network_time() const { return lh::network_time(origin_); }

  // Why a visit would not reach it now. Nothing if one would.
  std::optional<std::string> trouble() const { return trouble(publisher_.status()); }
  // Whether its signing keys are running out.
  std::optional<std::string> warning() const;
  // What its operator should hear of. None of the next three is const: they look at the backends.
  struct Complaints {
    std::vector<std::uint16_t> ports_down;
    std::optional<std::string> unwell;
    std::optional<std::string> warning;
    std::optional<std::string> trouble;
    bool operator==(const Complaints&) const = default;
  };
  Complaints complaints();
  // The part of `status` that says whether it is well.
  Json health();
  Json status();

  // Once, when a visit would first work.
  Callback<> on_reachable;
  Callback<> on_superseded;
  // It has changed the record of clients. The handler may call `follow_clients`.
  Callback<> on_clients;

 private:
  const std::optional<wire::Retirement>& retirement() const { return identity_.terms().retirement; }
  LoopCommons& loops() const { return *commons_.sessions.servers.commons; }
  bool has_descriptor() const;
  // It is on trial, and has yet to show that it can publish.
  bool owes_proof() const;
  bool drains_alone() const;
  void shut();
  Publisher::Options publishing();
  void note_publisher(const DescriptorContents* shown);
  bool retires_for_it(const wire::Descriptor& shown) const;
  bool merge(const wire::Descriptor& shown);
  Reception::Duty duty();
  bool is_list_fresh();
  bool is_caught_up();
  void follow_membership();
  // It stands by for another run of its own host.
  bool is_replaced() const;
  void follow_role();
  void follow_readers();
  void follow_points();
  void follow_health();
  void note_return(Duration absence);
  void audit_later();
  PointContext point_context();
  void keep_seat_points();
  void close_seat_points();
  void update_descriptor();
  void follow_publishing();
  void check_reachable();
  std::optional<std::string> trouble(const Publisher::Status& published) const;
  Json instances() const;
  std::optional<Instance> instance_in(const SavedPublication& saved) const;
  void restore(const ServiceConfig& config);
  void follow_saving(const ServiceConfig& config);
  void resume();
  void start_afresh();
  void save();

  HostCommons& commons_;
  Origin& origin_;
  Identity identity_;
  const std::string address_ = format_address(key());
  Upkeep& upkeep_ = commons_.upkeep.at(static_cast<std::size_t>(colour_of(key())));
  // As its sessions and points last had them.
  Readers admitted_;
  Membership::Edition admitted_at_ = 0;
  // At the last `on_clients`.
  std::uint64_t clients_version_ = 0;
  Membership membership_;
  SeatCouriers couriers_{origin_.loop(), [this] { return origin_.courier(colour_of(key())); }};
  Siblings siblings_;
  ProofKeys proof_keys_;
  // These two can outlast it: see Leftovers.
  const std::shared_ptr<StreamGate> gate_ = std::make_shared<StreamGate>(
      origin_.loop(), [this] { return is_list_fresh() && is_caught_up(); });
  const std::shared_ptr<Sessions> shared_sessions_ = std::make_shared<Sessions>(
      origin_.loop(), origin_.workers(), origin_.random(), commons_.sessions);
  Sessions& sessions_ = *shared_sessions_;
  Reception reception_;
  OriginNetwork network_;
  PointSet points_;
  Publisher publisher_;
  // While it has saved points, and does not know whether it may be the saved instance.
  std::optional<Resumption> resumption_;
  // Its name, while its settings allow it to be saved.
  std::optional<std::string> saved_as_;
  // Only while it serves alone, is public, and has published.
  std::optional<SeatPoints> seat_points_;
  // Until then a hello may be about that earlier points, here or at another host, have accepted.
  Time seats_free_at_{};
  // The points of the last descriptor that visitors could find.
  std::vector<ListedPoint> found_;
  std::optional<Period> found_in_;
  // The last that it had, looking apart.
  Membership::Role role_ = Membership::Role::kLooking;
  bool announced_ = false;
  bool has_met_other_host_ = false;
  bool held_back_ = false;
  // It is retired or superseded, and so has no points or sessions.
  bool shut_ = false;
  // Set by `drain`.
  std::optional<Time> leave_by_;
  // Since when none of its points has worked.
  std::optional<Time> cut_off_;
  Timer health_{origin_.loop()};
  Timer audit_{origin_.loop()};
  Timer stuck_{origin_.loop()};
  Timer catching_up_{origin_.loop()};
};

}  // namespace lh
