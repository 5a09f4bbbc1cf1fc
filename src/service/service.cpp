#include "service/service.h"

#include <nlohmann/json.hpp>

#include "base/log.h"

namespace lh {
namespace {

// As many as still fit the smallest descriptor.
constexpr std::size_t kMostPrivatePoints = 4;
// Lets a rival's last bid land.
constexpr Duration kAuditDelay = 2s;
// Longer than it takes to replace a guard, and shorter than a standby waits.
constexpr Duration kLongAbsence = 10s;
// From longer than a standby's round, up to about the gap between routine audits.
constexpr Duration kShortestQuiet = 8s;
constexpr Duration kLongestQuiet = 15min;

// Whether anyone who could read the descriptor no longer may.
bool shuts_out(const Readers& before, const Readers& now) {
  return now && (!before || std::ranges::any_of(*before, [&](const DhPublic& key) {
           return std::ranges::count(*now, key) == 0;
         }));
}

std::size_t most_points(const Readers& readers) {
  return readers ? kMostPrivatePoints : kSmallPoints;
}

Publisher::Options publishing(Origin& origin, const Identity& identity,
                              const Succession& succession) {
  return {
      .service = identity.key(),
      .delegation =
          [&origin, &identity](Period period) {
            return identity.delegation(period, origin.roster()->parameters().period);
          },
      .courier = [&origin, colour = colour_of(identity.key())] { return origin.courier(colour); },
      .may_revise = [&succession] { return succession.may_publish(); }};
}

}  // namespace

Service::Service(HostCommons& commons, const Identity& identity, const ServiceConfig& config)
    : commons_(commons),
      origin_(commons.origin),
      identity_(identity),
      rivals_(origin_, upkeep_.publishers.rings(), upkeep_.standby_lookups, identity_),
      succession_(origin_.loop(), origin_.random(), rivals_, config.precedence),
      sessions_(origin_.loop(), origin_.workers(), origin_.random(), commons.sessions),
      reception_(origin_, identity.key(), sessions_),
      network_(origin_, colour_of(identity.key())),
      publisher_(upkeep_.publishers, publishing(origin_, identity_, succession_)),
      look_(origin_.loop()),
      audit_(origin_.loop()),
      audit_turn_(origin_.loop()) {
  succession_.on_role = [this](Succession::Role before) {
    log_role(before);
    if (before != Succession::Role::kLooking && !looking()) close_seat_points();
    follow_role();
  };
  sessions_.on_empty = [this] { release_points(); };
  reception_.on_unknown_session = [this](const wire::SessionId& id) {
    const auto knocked = rivals_.recognise(id);
    if (!knocked) return;
    if (knocked->contests) audit_soon();
    audit_after_quiet(kShortestQuiet);
  };
  publisher_.on_rival = [this](const wire::Descriptor& descriptor) {
    const auto rival = rivals_.read(descriptor);
    if (rival && rival->contents.mark.start == succession_.mark().start) return;
    close_seat_points();
    if (rival) succession_.meet(*rival);
  };
  publisher_.on_status = [this] {
    keep_seat_points();
    check_reachable();
  };
  configure(identity, config);
}

void Service::configure(const Identity& identity, const ServiceConfig& config) {
  identity_ = identity;
  if (shuts_out(std::exchange(readers_, config.clients), config.clients) && points_) {
    points_->renew();
  }
  sessions_.set_ports(config.ports);
  sessions_.set_clients(config.clients);
  if (reception_.set_early_data(config.early_data)) {
    if (points_) points_->offer_early_keys();
    if (seat_points_) seat_points_->offer_early_keys();
  }
  succession_.set_precedence(config.precedence);
  follow_role();
}

void Service::log_role(Succession::Role before) const {
  if (before == Succession::Role::kLooking) {
    if (serving()) return;
    log::warning(
        "another host with the same key is serving a service, so this one stands by; --take-over "
        "makes it serve instead");
  } else if (serving()) {
    log::warning("taking over a service: no other host with its key answers");
  } else if (before == Succession::Role::kServing && standing_by()) {
    log::warning("giving up a service to another host that has the same key");
  }
}

PointContext Service::point_context() {
  return {origin_.loop(), origin_.random(), upkeep_.admission, upkeep_.pace, network_, reception_};
}

void Service::keep_seat_points() {
  if (!commons_.points_at_seats || winding_down() || readers_) {
    if (seat_points_) close_seat_points();
    return;
  }
  if (seat_points_) return seat_points_->follow_publisher();
  if (!serving() || !publisher_.status().findable) return;
  seat_points_.emplace(point_context(), origin_, upkeep_.publishers.rings(), identity_, publisher_,
                       seats_free_at_);
  seat_points_->is_popular = [this] { return points_ && points_->popular(); };
}

void Service::close_seat_points() {
  seat_points_.reset();
  const Duration spread = origin_.random().between(0s, 1min);
  seats_free_at_ = origin_.loop().now() + SeatPoints::kHelloLife + spread;
}

void Service::follow_role() {
  keep_seat_points();
  const bool was_closed = sessions_.closed();
  show_way_back();
  sessions_.set_closed(stopping_ || !serving());
  if (points_) points_->set_frozen(winding_down());
  if (sessions_.closed() != was_closed) {
    if (points_) points_->offer_early_keys();
    if (seat_points_) seat_points_->offer_early_keys();
  }
  if (winding_down()) {
    publisher_.stop();
    found_.clear();
    return release_points();
  }
  if (!points_) {
    points_.emplace(point_context(), most_points(readers_));
    points_->on_change = [this] { follow_points(); };
  }
  points_->set_most(most_points(readers_));
  update_descriptor();
}

void Service::show_way_back() {
  const bool leaving = points_ && (stopping_ || !serving());
  sessions_.set_way_back(leaving ? points_->listed() : std::vector<ListedPoint>());
}

void Service::follow_points() {
  show_way_back();
  const Time now = origin_.loop().now();
  if (!found_.empty() && points_->working(points_->listed()) == 0) {
    if (!cut_off_) cut_off_ = now;
  } else if (const auto since = std::exchange(cut_off_, std::nullopt)) {
    check_for_rival(now - *since);
  }
  if (succession_.may_look() && !look_.running() && network_.online()) {
    look_.start(0s, [this] { succession_.look(); });
  }
  update_descriptor();
  check_reachable();
}

// Visitors who hold its old descriptor are then sent away by the points themselves.
void Service::release_points() {
  if (!points_ || succession_.role() != Succession::Role::kStandingBy) return;
  release_.start(0s, [this] {
    if (succession_.role() == Succession::Role::kStandingBy && sessions() == 0) points_.reset();
  });
}

// An audit costs seven times what a point does, and a host that returns has many services that are
// offline until they have one. So only the first few ask every directory at once.
void Service::check_for_rival(Duration absence) {
  const Time now = origin_.loop().now();
  const bool was_long = absence >= kLongAbsence;
  if (was_long && upkeep_.prompt_returns.try_spend(now)) {
    if (audit_in_turn() <= now + kAuditDelay) return was_absent();
  } else {
    // No standby takes over in a short absence, and every host that lost a guard is auditing too.
    const Time due = now + origin_.random().between(0s, (was_long ? 1 : 3) * upkeep_.pace.spread());
    if (!late_audit_.running() || due < late_audit_.deadline())
      late_audit_.start_at(due, [this] { audit_in_turn(); });
  }
  // A rival has long stopped knocking, and its descriptor is at every seat by now.
  if (was_long) publisher_.audit_one();
}

void Service::was_absent() {
  if (!serving() || stopping_) return;
  audit_in_turn();
  succession_.look_again();
}

// A standby may have taken over, whose descriptor must be outbid.
Time Service::audit_in_turn() {
  if (!audit_turn_.running()) {
    const std::size_t seats = origin_.roster()->parameters().usual_seats();
    audit_turn_.start_at(upkeep_.pace.leisurely(origin_.loop().now(), seats),
                         [this] { audit_soon(); });
  }
  return audit_turn_.deadline();
}

void Service::audit_soon() {
  if (!audit_.running()) audit_.start(kAuditDelay, [this] { publisher_.audit(); });
}

// A host that has stopped knocking may have taken over, and then died before it could contest.
void Service::audit_after_quiet(Duration gap) {
  quiet_.start(gap, [this, gap] {
    publisher_.audit();
    if (2 * gap <= kLongestQuiet) audit_after_quiet(2 * gap);
  });
}

void Service::wake() {
  if (points_) points_->wake();
  if (seat_points_) seat_points_->wake();
  publisher_.retry(upkeep_.pace.spread());
}

void Service::publish(std::function<void(std::optional<Acknowledgement>)> done) {
  publisher_.publish_now(std::move(done));
}

void Service::drain() {
  stopping_ = true;
  withdraw();
  follow_role();
}

std::optional<std::string> Service::why_not_publishing() const {
  return has_descriptor() ? std::nullopt : trouble();
}

void Service::update_descriptor() {
  if (!has_descriptor()) return;
  publisher_.set_contents({succession_.mark(), points_->listed()}, readers_);
}

void Service::check_reachable() {
  if (!serving() || stopping_) return;
  if (publisher_.status().findable) {
    found_ = points_->listed();
    points_->note_published();
    succession_.note_published();
  }
  if (announced_ || trouble()) return;
  announced_ = true;
  on_reachable();
}

std::optional<std::string> Service::trouble() const {
  if (stopping_) return "it is stopping";
  if (standing_by()) {
    if (succession_.hears_rival())
      return "another host with the same key is serving it, so this one stands by";
    return origin_.trouble().value_or("it stands by, and is looking for the host that serves it");
  }
  if (points_->working(points_->listed()) == 0) {
    return origin_.trouble().value_or("it has no working introduction point");
  }
  if (!serving()) return "it is checking that no other host serves it";
  // While a new revision is on its way, the last one serves if it names a point that still works.
  const Publisher::Status published = publisher_.status();
  if (published.findable || (published.revision > 0 && points_->working(found_) > 0)) {
    return std::nullopt;
  }
  return "its descriptor is not published" +
         (published.trouble.empty() ? "" : ": " + published.trouble);
}

WallTime Service::network_time() const {
  const RosterView& roster = origin_.roster();
  return roster.time_confirmed() ? roster.now() : origin_.loop().wall();
}

std::optional<std::string> Service::warning() const {
  const SigningKeys* keys = identity_.signing_keys();
  return keys != nullptr ? keys->warning(network_time()) : std::nullopt;
}

Json Service::health() {
  const auto why = trouble();
  Json health;
  health["address"] = address_;
  health["reachable"] = !why;
  health["ports_down"] = sessions_.ports_down();
  if (const auto notice = warning()) health["warning"] = *notice;
  const Publisher::Status published = publisher_.status();
  const bool waiting_its_turn = succession_.is_standby() && !serving() && succession_.hears_rival();
  if (!waiting_its_turn && (why || !(published.trouble.empty() || published.under_way))) {
    health["trouble"] = why.value_or(published.trouble);
  } else if (reception_.overloaded()) {
    health["trouble"] = "it is overloaded, and visitors are being told that it is busy";
  }
  return health;
}

Json Service::status() {
  const Publisher::Status published = publisher_.status();
  Json status{{"address", address_},
              {"reachable", false},
              {"standing_by", standing_by()},
              {"period", published.period ? Json(*published.period) : Json()},
              {"revision", published.revision},
              {"acknowledged_by", Json::array()},
              {"acknowledgements", Json::array()},
              {"introduction_points", Json::array()},
              {"seat_points", Json::array()},
              {"sessions", sessions_.size()},
              {"joined", reception_.counts().joined},
              {"resumed", reception_.counts().resumed},
              {"refused", reception_.counts().refused},
              {"busy", reception_.counts().busy}};
  for (const NodeId& id : published.acknowledged_by) {
    status["acknowledged_by"].push_back(to_hex(id.bytes));
  }
  for (const Acknowledgement& each : publisher_.acknowledgements()) {
    status["acknowledgements"].push_back(each.json());
  }
  // Points that are kept only for resuming introduce nobody.
  const bool has_points = points_ && succession_.role() != Succession::Role::kStandingBy;
  for (const ListedPoint& point : has_points ? points_->listed() : std::vector<ListedPoint>()) {
    if (points_->working({point}) == 0) continue;
    status["introduction_points"].push_back(to_hex(point.relay.bytes));
  }
  for (const NodeId& seat : seat_points_ ? seat_points_->working() : std::vector<NodeId>()) {
    status["seat_points"].push_back(to_hex(seat.bytes));
  }
  if (const SigningKeys* keys = identity_.signing_keys()) {
    status["signing_keys_expire"] = keys->end().time_since_epoch() / 1s;
  }
  status.update(health());
  return status;
}

}  // namespace lh
