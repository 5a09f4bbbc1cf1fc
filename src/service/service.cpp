#include "service/service.h"

#include "base/log.h"
#include "directory/instances.h"
#include "service/other_hosts.h"
#include "wire/codec.h"

namespace lh {
namespace {

using Role = Membership::Role;

// For another instance to look, and to say that it serves.
constexpr Duration kLongestHandOver = 5s;
// A descriptor that has failed gets this long, before the other instances are asked to publish it.
constexpr Duration kStuckAfter = 5s;
constexpr Duration kBacklogPoll = 10ms;
// It yields this long before its signing keys run out.
constexpr auto kKeysMargin = 30s;

// Whether anyone who could read the descriptor no longer may.
bool shuts_out(const Readers& before, const Readers& now) {
  return now && (!before || std::ranges::any_of(*before, [&](const DhPublic& key) {
           return std::ranges::count(*now, key) == 0;
         }));
}

std::size_t most_points(const Readers& readers) {
  return readers ? kSmallPrivatePoints : kSmallPoints;
}

InstanceId new_instance(const HostCommons& commons, const ServiceKey& service) {
  return {instance_host(commons.host_id, service),
          static_cast<std::uint32_t>(commons.origin.random()())};
}

}  // namespace

WallTime network_time(Origin& origin) {
  const RosterView& roster = origin.roster();
  return roster.time_confirmed() ? roster.now() : origin.loop().wall();
}

Service::Service(HostCommons& commons, const Identity& identity, const ServiceConfig& config,
                 std::shared_ptr<SharedRecord> clients)
    : commons_(commons),
      origin_(commons.origin),
      identity_(identity),
      membership_(new_instance(commons, identity.key()), config, std::move(clients)),
      siblings_(origin_, upkeep_.publishers, couriers_, upkeep_.watch, identity_, membership_),
      reception_(origin_, identity.key(), sessions_),
      network_(origin_, colour_of(identity.key())),
      points_(point_context(), most_points(config.clients)),
      publisher_(upkeep_.publishers, publishing()) {
  loops().add_instance(instance());
  membership_.is_own_loop = std::bind_front(&LoopCommons::has_instance, &loops());
  admitted_ = membership_.readers();
  sessions_.set_clients(admitted_);
  commons_.leftovers.set_clients(key(), admitted_);
  membership_.further_loops = std::bind_front(further_loops, commons.host_id, key());
  membership_.owes_news = [this] { return loops().owes_news.load(); };
  siblings_.is_lent = [this] { return loops().lent.load(); };
  siblings_.on_change = [this] { follow_membership(); };
  siblings_.on_found = [this](const Fetched& found) {
    note_publisher(found.contents());
    if (found.announced) publisher_.note_found(found.period, found.revision);
  };
  points_.on_change = [this] { follow_points(); };
  points_.has_streams = [this] { return sessions_.has_streams(); };
  sessions_.is_steady = [this] { return origin_.roster().has_started(Capability::kSteady); };
  sessions_.keys_for = [this](Period period) {
    return proof_keys_.find(identity_, origin_.roster(), period);
  };
  sessions_.on_health = [this] { follow_health(); };
  sessions_.could_yield = [this] { return is_well_elsewhere(key(), membership_, commons_); };
  sessions_.guard = std::bind_front(&StreamGate::guard, gate_.get());
  gate_->on_stuck = [this] { sessions_.abort(); };
  reception_.duty = [this] { return duty(); };
  reception_.answer_knock = [this](PointKey& point, ByteSpan sealed) {
    const auto remember = [&](const Digest& knock, Period period) {
      return point.replays.remember(knock, period);
    };
    return resumption_ ? std::nullopt : siblings_.answer_knock(point.token, remember, sealed);
  };
  publisher_.on_progress = [this] { save(); };
  publisher_.on_status = [this] {
    keep_seat_points();
    check_reachable();
  };
  if (retirement()) shut();
  restore(config);
  configure(identity, config);
}

void Service::shut() {
  shut_ = true;
  siblings_.stop();
  reception_.stop();
  seat_points_.reset();
  points_.close();
  sessions_.set_closed(true);
  sessions_.abort();
}

void Service::end() {
  points_.withdraw();
  // Another host may have revoked a client, or may do so, and nothing would be left to ask it.
  if (membership_.record().has_list() && membership_.has_other_hosts()) return;
  commons_.leftovers.take(key(), gate_, shared_sessions_);
}

void Service::hold_back(bool held) {
  if (!std::exchange(held_back_, held) || held) return;
  follow_points();
}

void Service::set_trial(Membership::Trial trial) {
  membership_.set_trial(trial);
  siblings_.review_soon();
}

bool Service::has_descriptor() const {
  if (siblings_.superseded() || held_back_) return false;
  if (retirement()) return network_.online();
  return membership_.may_publish() && !points_.listed().empty();
}

// Its visitors would take it for one whose keys have run out, if no later period listed it. One
// that was replaced does not know who may read the descriptor now.
bool Service::drains_alone() const {
  return is_stopping() && !shut_ && sessions_.has_streams() && membership_.is_last() &&
         !loops().lent;
}

Publisher::Options Service::publishing() {
  return {
      .service = key(),
      .delegation =
          [this](Period period) {
            return identity_.delegation(period, origin_.roster()->parameters().period);
          },
      .courier = [this] { return couriers_.for_publication(); },
      .through_hub = std::bind_front(couriers_through_hub, std::ref(origin_), colour_of(key())),
      .may_revise = [this] { return retirement() || membership_.may_publish() || drains_alone(); },
      .superseded_by =
          [this](const wire::Descriptor& rival) {
            return !retires_for_it(rival) &&
                   siblings_.note_signer(rival.certificate.signer, rival.certificate.period);
          },
      .merge = [this](const wire::Descriptor& shown) { return merge(shown); },
      .online = [this] { return !origin_.trouble(colour_of(key())); }};
}

void Service::configure(const Identity& identity, const ServiceConfig& config) {
  identity_ = identity;
  follow_saving(config);
  membership_.configure(config);
  sessions_.set_ports(retirement() ? Ports() : config.ports, address_);
  // Each instance has its own replay memory, so a copy of early data could reach two backends.
  if (reception_.set_early_data(config.early_data && !config.shared)) {
    points_.offer_early_keys();
    if (seat_points_) seat_points_->offer_early_keys();
  }
  points_.set_most(most_points(config.clients));
  follow_health();
  follow_role();
  // So that a host which is made from a copy of its keys knows of this one.
  membership_.record().note_host(instance().host);
  on_clients();
}

void Service::follow_clients() {
  membership_.follow_record();
  follow_role();
  siblings_.review_soon();
}

void Service::follow_health() {
  bool well = !sessions_.ailment();
  // Without keys it could neither tell the others, nor hear that one of them has taken over.
  if (identity_.signing_keys() != nullptr) {
    well = well && identity_.can_sign_at(network_time() + kKeysMargin);
    health_.start_deferrable(kKeysMargin / 3, [this] { follow_health(); });
  }
  membership_.set_fitness(well ? wire::Fitness::kWell : wire::Fitness::kUnwell);
  if (sessions_.is_health_known()) membership_.note_fitness_known();
  siblings_.review_soon();
}

// Another process may have accepted hellos at the seats, which this one would not know for replays.
void Service::note_publisher(const DescriptorContents* shown) {
  if (shown == nullptr || shown->instances.empty() || shown->instances.front().id != instance())
    close_seat_points();
}

// Each ledger draws its own keys for a retirement, and either host may be the one that is left.
bool Service::retires_for_it(const wire::Descriptor& shown) const {
  const auto contents = retirement() ? siblings_.read(shown) : std::nullopt;
  return contents && contents->retirement &&
         contents->retirement->moved_to == retirement()->moved_to;
}

bool Service::merge(const wire::Descriptor& shown) {
  if (retirement()) return retires_for_it(shown);
  const auto contents = siblings_.read(shown);
  note_publisher(contents ? &*contents : nullptr);
  // It is only being outbid.
  stuck_.stop();
  if (!contents) return false;
  const bool suffices = membership_.merge(*contents);
  publisher_.amend(membership_.contents(), membership_.readers());
  siblings_.review_soon();
  return suffices;
}

Reception::Duty Service::duty() {
  if (resumption_) resumption_->hurry();
  if (!serving())
    return siblings_.is_leader_fresh() ? Reception::Duty::kStandBy : Reception::Duty::kHold;
  // So that it is renewed during the join.
  siblings_.holds_lease();
  return Reception::Duty::kServe;
}

// A lookup can bring a revocation and the lease at once, and sessions follow a moment later.
bool Service::is_list_fresh() {
  if (!membership_.is_private()) return true;
  return siblings_.holds_lease() && admitted_at_ >= membership_.revoked_at();
}

// While this process was frozen, a successor may have made the service private, or ended it.
bool Service::is_caught_up() {
  if (!loops().lent ||
      loops().caught_up_at.load() > origin_.loop().now() - LoopCommons::kLongestBacklog)
    return true;
  if (!catching_up_.running()) catching_up_.start(kBacklogPoll, [this] { gate_->review(); });
  return false;
}

void Service::follow_membership() {
  if (siblings_.superseded() && !shut_) {
    shut();
    on_superseded();
  }
  // Another host may take over during a short absence, so this one must notice each. Its checks of
  // that host renew this.
  if (!membership_.siblings().empty() && !shut_) origin_.stay_alert(colour_of(key()));
  if (!has_met_other_host_) has_met_other_host_ = is_alive_elsewhere(key(), membership_, commons_);
  follow_role();
  reception_.review_held();
  gate_->review();
  const Membership::Sibling* leader = membership_.leader();
  if (leader != nullptr && leader->confirmed == membership_.edition()) points_.note_published();
  const std::uint64_t version = membership_.record().version();
  if (std::exchange(clients_version_, version) != version) on_clients();
  save();
  check_reachable();
}

bool Service::is_replaced() const {
  const Membership::Sibling* leader = membership_.leader();
  return leader != nullptr && leader->entry.id.host == instance().host;
}

void Service::follow_role() {
  if (shut_) return update_descriptor();
  const Role role = membership_.role();
  const bool is_passing = role == Role::kLooking || membership_.trial() != Membership::Trial::kNone;
  if (!is_passing && role != role_ && !is_stopping()) {
    const Role before = std::exchange(role_, role);
    if (before != Role::kLooking) {
      close_seat_points();
      if (serving()) {
        log::warning("taking over a service: no better host with its key answers");
      } else if (!loops().lent || !is_replaced()) {
        log::warning("giving up a service to another host that has the same key");
      }
    } else if (!serving() && membership_.self().priority.preferred) {
      log::warning(
          "another host with the same key is serving a service, so this one stands by; --take-over "
          "makes it serve instead, and 'service sign --supersede' shuts out one that is not yours");
    }
  }
  follow_readers();
  keep_seat_points();
  const bool was_closed = sessions_.closed();
  sessions_.set_way_back(serving() ? std::vector<ListedPoint>() : points_.listed());
  sessions_.set_closed(!serving());
  if (sessions_.closed() != was_closed) {
    points_.offer_early_keys();
    if (seat_points_) seat_points_->offer_early_keys();
  }
  update_descriptor();
}

void Service::follow_readers() {
  const Readers& now = membership_.readers();
  admitted_at_ = membership_.edition();
  if (now == admitted_) return;
  if (shuts_out(std::exchange(admitted_, now), now)) points_.renew();
  sessions_.set_clients(now);
  commons_.leftovers.set_clients(key(), now);
}

void Service::update_descriptor() {
  if (drains_alone()) {
    if (publisher_.stopped()) return publisher_.set_contents(membership_.contents(), admitted_);
    return publisher_.amend(membership_.contents(), admitted_);
  }
  if (siblings_.superseded() ||
      (membership_.role() == Role::kStandingBy && !membership_.may_publish() && !retirement())) {
    if (!publisher_.stopped()) publisher_.stop();
    return found_.clear();
  }
  if (!has_descriptor()) return;
  if (retirement()) {
    if (publisher_.stopped()) publisher_.set_contents({.retirement = retirement()});
  } else if (membership_.take_change() || publisher_.stopped()) {
    publisher_.set_contents(membership_.contents(), admitted_);
  } else {
    publisher_.amend(membership_.contents(), admitted_);
  }
}

PointContext Service::point_context() {
  return {origin_.loop(), origin_.random(), upkeep_.admission, upkeep_.pace, network_, reception_};
}

// A seat has one registration for a service, so the hosts that share one have none.
void Service::keep_seat_points() {
  if (!commons_.points_at_seats || membership_.role() == Role::kStandingBy || admitted_ ||
      membership_.self().priority.shared) {
    if (seat_points_) close_seat_points();
    return;
  }
  if (seat_points_) return seat_points_->follow_publisher();
  if (!serving() || !publisher_.status().findable) return;
  seat_points_.emplace(point_context(), origin_, upkeep_.publishers.rings(), identity_, publisher_,
                       seats_free_at_);
  seat_points_->is_popular = [this] { return points_.popular(); };
}

void Service::close_seat_points() {
  seat_points_.reset();
  const Duration spread = origin_.random().between(0s, 1min);
  seats_free_at_ = origin_.loop().now() + SeatPoints::kHelloLife + spread;
}

void Service::follow_points() {
  if (resumption_) {
    if (points_.working(points_.listed()) > 0) resumption_->line_up();
    // Visitors know of no new point until it is published.
    if (!resumption_->lists(points_.listed())) resumption_->hurry();
    return;
  }
  const Time now = origin_.loop().now();
  membership_.set_points(points_.listed());
  if (!points_.listed().empty() && points_.working(points_.listed()) == 0) {
    if (!cut_off_) cut_off_ = now;
  } else if (const auto since = std::exchange(cut_off_, std::nullopt)) {
    note_return(now - *since);
  }
  if (network_.online() && !shut_ && !held_back_) siblings_.start();
  siblings_.set_cut_off(cut_off_.has_value());
}

// A host that returns has many services that are offline until they have a point, so of those that
// know of no other instance only the first few look. The rest ask one seat.
void Service::note_return(Duration absence) {
  const bool was_long = absence >= PointSet::kLongAbsence;
  if (was_long && !audit_.running()) audit_later();
  if (!membership_.siblings().empty() ||
      (was_long && upkeep_.prompt_returns.try_spend(origin_.loop().now()))) {
    return was_absent(was_long);
  }
  if (was_long) publisher_.audit_one();
}

// A host that came and died meanwhile may have left its descriptor at only a few seats.
void Service::audit_later() {
  audit_.start(origin_.random().between(0s, upkeep_.pace.spread()), [this] {
    const std::size_t seats = origin_.roster()->parameters().most_seats();
    // Each call asks one that has not been asked.
    for (std::size_t asked = 0; asked < seats; ++asked)
      publisher_.audit_one(Publication::Haste::kLeisurely);
  });
}

void Service::was_absent(bool for_long) {
  if (!for_long && membership_.siblings().empty()) return;
  membership_.note_absence(for_long);
  // The lookup may not end in time.
  if (for_long) publisher_.audit_one();
  if (for_long) siblings_.note_long_absence();
  follow_role();
  siblings_.review_soon();
}

void Service::wake() {
  points_.wake();
  if (seat_points_) seat_points_->wake();
  publisher_.retry(upkeep_.pace.spread());
  siblings_.review_soon();
}

void Service::publish(std::function<void(std::optional<Acknowledgement>)> done) {
  if (resumption_) resumption_->hurry();
  // What it publishes then leads no visitor here.
  if (drains_alone()) return done(std::nullopt);
  publisher_.publish_now(std::move(done));
}

void Service::drain() {
  if (!leave_by_) leave_by_ = origin_.loop().now() + kLongestHandOver;
  membership_.set_fitness(wire::Fitness::kLeaving);
  reception_.stop();
  points_.set_frozen(true);
  points_.withdraw();
  follow_role();
  siblings_.review_soon();
}

bool Service::handed_over() const {
  return shut_ || membership_.handed_over() || (leave_by_ && origin_.loop().now() >= *leave_by_);
}

std::optional<std::string> Service::why_not_publishing() const {
  return has_descriptor() ? std::nullopt : trouble();
}

void Service::follow_publishing() {
  const auto tell = [this](bool stuck) {
    if (membership_.set_stuck(stuck)) siblings_.review_soon();
  };
  const Publisher::Status published = publisher_.status();
  if (!serving() || cut_off_ || published.findable) {
    stuck_.stop();
    tell(false);
  } else if (!published.under_way && !stuck_.running()) {
    stuck_.start(kStuckAfter, [tell] { tell(true); });
  }
}

void Service::check_reachable() {
  follow_publishing();
  if (!has_descriptor()) return;
  if (const Publisher::Status published = publisher_.status(); published.findable) {
    found_in_ = published.period;
    found_ = points_.listed();
    points_.note_published();
    if (!membership_.listed()) siblings_.review_soon();
    membership_.note_listed();
  }
  if (announced_ || trouble()) return;
  announced_ = true;
  on_reachable();
}

}  // namespace lh
