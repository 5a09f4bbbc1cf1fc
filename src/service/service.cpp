#include "service/service.h"

#include <nlohmann/json.hpp>

namespace lh {
namespace {

// As many as still fit the smallest descriptor.
constexpr std::size_t kMostPrivatePoints = 4;

std::size_t most_points(const ServiceConfig& config) {
  return config.clients ? kMostPrivatePoints : kSmallPoints;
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
    : origin_(commons.origin),
      identity_(identity),
      mark_{origin_.random()(), origin_.random()()},
      sessions_(origin_.loop(), origin_.random(), commons.sessions),
      reception_(origin_, identity.key(), sessions_),
      network_(origin_, colour_of(identity.key())),
      points_(
          {origin_.loop(), origin_.random(), commons.admission, commons.pace, network_, reception_},
          most_points(config)),
      publisher_(commons.publishers, publishing(origin_, identity_)) {
  points_.on_change = [this] {
    update_descriptor();
    check_reachable();
  };
  publisher_.on_status = [this] { check_reachable(); };
  configure(config);
}

void Service::configure(const ServiceConfig& config) {
  readers_ = config.clients;
  sessions_.set_ports(config.ports);
  sessions_.set_clients(config.clients);
  points_.set_most(most_points(config));
  update_descriptor();
}

void Service::wake() {
  points_.wake();
  publisher_.retry();
}

void Service::publish(std::function<void(std::optional<Acknowledgement>)> done) {
  publisher_.publish_now(std::move(done));
}

void Service::drain() {
  sessions_.drain();
  points_.offer_early_keys();
  publisher_.stop();
}

void Service::update_descriptor() {
  if (points_.listed().empty() || sessions_.draining()) return;
  publisher_.set_contents({mark_, points_.listed()}, readers_);
}

void Service::check_reachable() {
  if (publisher_.status().findable) found_ = points_.listed();
  if (announced_ || trouble()) return;
  announced_ = true;
  on_reachable();
}

std::optional<std::string> Service::trouble() const {
  if (sessions_.draining()) return "it is stopping";
  if (points_.working(points_.listed()) == 0) {
    return origin_.trouble().value_or("it has no working introduction point");
  }
  // While a new revision is on its way, the last one serves if it names a point that still works.
  const Publisher::Status published = publisher_.status();
  if (published.findable || (published.revision > 0 && points_.working(found_) > 0)) {
    return std::nullopt;
  }
  return "its descriptor is not published" +
         (published.trouble.empty() ? "" : ": " + published.trouble);
}

Json Service::status() {
  const Publisher::Status published = publisher_.status();
  const auto why = trouble();
  Json status{{"address", format_address(key())},
              {"reachable", !why},
              {"period", published.period ? Json(*published.period) : Json()},
              {"revision", published.revision},
              {"acknowledged_by", Json::array()},
              {"introduction_points", Json::array()},
              {"sessions", sessions_.size()},
              {"joined", reception_.counts().joined},
              {"refused", reception_.counts().refused},
              {"ports_down", sessions_.ports_down()}};
  for (const NodeId& id : published.acknowledged_by) {
    status["acknowledged_by"].push_back(to_hex(id.bytes));
  }
  for (const ListedPoint& point : points_.listed()) {
    if (points_.working({point}) == 0) continue;
    status["introduction_points"].push_back(to_hex(point.relay.bytes));
  }
  if (why || !published.trouble.empty()) status["trouble"] = why.value_or(published.trouble);
  return status;
}

}  // namespace lh
