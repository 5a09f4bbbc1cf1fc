#include "service/service.h"

#include <nlohmann/json.hpp>

#include "base/log.h"

namespace lh {
namespace {

// As many as still fit the smallest descriptor.
constexpr std::size_t kMostPrivatePoints = 4;
// Lets a rival's last bid land.
constexpr Duration kAuditDelay = 2s;

std::size_t most_points(const Readers& readers) {
  return readers ? kMostPrivatePoints : kSmallPoints;
}

Publisher::Options publishing(Origin& origin, const Identity& identity) {
  return {
      .service = identity.key(),
      .delegation =
          [&origin, &identity](Period period) {
            return identity.delegation(period, origin.roster()->parameters().period);
          },
      .courier = [&origin, colour = colour_of(identity.key())] { return origin.courier(colour); }};
}

}  // namespace

Service::Service(HostCommons& commons, const Identity& identity, const ServiceConfig& config)
    : commons_(commons),
      origin_(commons.origin),
      identity_(identity),
      rivals_(origin_, commons.publishers.rings(), identity_),
      succession_(origin_.loop(), origin_.random(), rivals_, config.precedence),
      sessions_(origin_.loop(), origin_.workers(), origin_.random(), commons.sessions),
      reception_(origin_, identity.key(), sessions_),
      network_(origin_, colour_of(identity.key())),
      publisher_(commons.publishers, publishing(origin_, identity_)),
      look_(origin_.loop()),
      audit_(origin_.loop()),
      audit_turn_(origin_.loop()) {
  succession_.on_role = [this](Succession::Role before) {
    log_role(before);
    if (before != Succession::Role::kLooking) close_seat_points();
    follow_role();
  };
  reception_.on_unknown_session = [this](const wire::SessionId& id) {
    if (rivals_.is_contest(id)) audit_soon();
  };
  publisher_.on_rival = [this](const wire::Descriptor& descriptor) {
    close_seat_points();
    if (const auto rival = rivals_.read(descriptor)) succession_.meet(*rival);
  };
  publisher_.on_status = [this] {
    keep_seat_points();
    check_reachable();
  };
  configure(identity, config);
}

void Service::configure(const Identity& identity, const ServiceConfig& config) {
  identity_ = identity;
  readers_ = config.clients;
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
  } else if (before == Succession::Role::kServing) {
    log::warning("giving up a service to another host that has the same key");
  }
}

PointContext Service::point_context() {
  return {origin_.loop(), origin_.random(), commons_.admission,
          commons_.pace,  network_,         reception_};
}

void Service::keep_seat_points() {
  if (!commons_.points_at_seats || !serving() || readers_ || sessions_.draining()) {
    if (seat_points_) close_seat_points();
    return;
  }
  if (seat_points_) return seat_points_->follow_publisher();
  if (!publisher_.status().findable) return;
  seat_points_.emplace(point_context(), origin_, commons_.publishers.rings(), identity_, publisher_,
                       seats_free_at_);
}

void Service::close_seat_points() {
  seat_points_.reset();
  const Duration spread = origin_.random().between(0s, 1min);
  seats_free_at_ = origin_.loop().now() + SeatPoints::kHelloLife + spread;
}

void Service::follow_role() {
  keep_seat_points();
  if (standing_by()) {
    publisher_.stop();
    found_.clear();
    // Visitors who hold our old descriptor must look again. Open streams go on.
    if (succession_.role() == Succession::Role::kStandingBy) points_.reset();
    return;
  }
  if (sessions_.draining()) return;
  if (!points_) {
    points_.emplace(point_context(), most_points(readers_));
    points_->on_change = [this] {
      if (succession_.may_look() && !look_.running() && network_.online()) {
        look_.start(0s, [this] { succession_.look(); });
      }
      // A standby may have taken over meanwhile.
      const bool cut_off = !found_.empty() && points_->working(points_->listed()) == 0;
      if (std::exchange(cut_off_, cut_off) && !cut_off && !audit_turn_.running()) {
        const std::size_t seats = origin_.roster()->parameters().seats();
        audit_turn_.start_at(commons_.pace.leisurely(origin_.loop().now(), seats),
                             [this] { audit_soon(); });
      }
      update_descriptor();
      check_reachable();
    };
  }
  points_->set_most(most_points(readers_));
  update_descriptor();
}

void Service::audit_soon() {
  if (!audit_.running()) audit_.start(kAuditDelay, [this] { publisher_.audit(); });
}

void Service::wake() {
  if (points_) points_->wake();
  if (seat_points_) seat_points_->wake();
  publisher_.retry();
}

void Service::publish(std::function<void(std::optional<Acknowledgement>)> done) {
  publisher_.publish_now(std::move(done));
}

void Service::drain() {
  sessions_.drain();
  seat_points_.reset();
  if (points_) points_->offer_early_keys();
  publisher_.stop();
}

void Service::update_descriptor() {
  if (!serving() || points_->listed().empty() || sessions_.draining()) return;
  publisher_.set_contents({succession_.mark(), points_->listed()}, readers_);
}

void Service::check_reachable() {
  if (!serving() || sessions_.draining()) return;
  if (publisher_.status().findable) found_ = points_->listed();
  if (announced_ || trouble()) return;
  announced_ = true;
  on_reachable();
}

std::optional<std::string> Service::trouble() const {
  if (sessions_.draining()) return "it is stopping";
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

std::optional<std::string> Service::warning() const {
  const SigningKeys* keys = identity_.signing_keys();
  if (keys == nullptr) return std::nullopt;
  const RosterView& roster = origin_.roster();
  return keys->warning(roster.time_confirmed() ? roster.now() : origin_.loop().wall());
}

Json Service::status() {
  const Publisher::Status published = publisher_.status();
  const auto why = trouble();
  Json status{{"address", format_address(key())},
              {"reachable", !why},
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
              {"busy", reception_.counts().busy},
              {"ports_down", sessions_.ports_down()}};
  for (const NodeId& id : published.acknowledged_by) {
    status["acknowledged_by"].push_back(to_hex(id.bytes));
  }
  for (const Acknowledgement& each : publisher_.acknowledgements()) {
    status["acknowledgements"].push_back(each.json());
  }
  for (const ListedPoint& point : points_ ? points_->listed() : std::vector<ListedPoint>()) {
    if (points_->working({point}) == 0) continue;
    status["introduction_points"].push_back(to_hex(point.relay.bytes));
  }
  for (const NodeId& seat : seat_points_ ? seat_points_->working() : std::vector<NodeId>()) {
    status["seat_points"].push_back(to_hex(seat.bytes));
  }
  if (const SigningKeys* keys = identity_.signing_keys()) {
    status["signing_keys_expire"] = keys->end().time_since_epoch() / 1s;
  }
  if (const auto notice = warning()) status["warning"] = *notice;
  const bool waiting_its_turn = succession_.is_standby() && !serving() && succession_.hears_rival();
  if (!waiting_its_turn && (why || !(published.trouble.empty() || published.under_way))) {
    status["trouble"] = why.value_or(published.trouble);
  } else if (reception_.overloaded()) {
    status["trouble"] = "it is overloaded, and visitors are being told that it is busy";
  }
  return status;
}

}  // namespace lh
