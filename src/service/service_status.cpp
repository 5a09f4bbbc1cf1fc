// The part of Service that reports to its operator.
#include <fmt/format.h>

#include "base/json_object.h"
#include "directory/instances.h"
#include "service/service.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr std::string_view kSuperseded =
    "its signing keys have been superseded, so it serves nobody; give it the newest, or if these "
    "are, run 'lanternhouse service sign --supersede' again";
constexpr std::string_view kRetirementSuperseded =
    "its retirement is outranked by what another host publishes; unless that is a later notice of "
    "yours, run 'lanternhouse service retire' again";

std::string left_out() {
  return fmt::format("{} other hosts have its key, and a descriptor lists no more", kMostInstances);
}

std::string in_hex(const InstanceId& id) { return to_hex(wire::encode(id)); }

std::vector<std::string> in_hex(const Membership::Unconfirmed& missing) {
  std::vector<std::string> names;
  names.reserve(missing.instances.size() + missing.hosts.size());
  for (const InstanceId& id : missing.instances) names.push_back(in_hex(id));
  for (const std::uint32_t host : missing.hosts) names.push_back(to_hex(wire::encode(host)));
  return names;
}

Json describe(const InstanceId& id, const wire::Priority& priority, bool serving, bool silent) {
  constexpr std::array kStates{"leaving", "unwell", "well"};
  return {{"instance", in_hex(id)},
          {"self", false},
          {"serving", serving},
          {"shared", priority.shared},
          {"standby", !priority.preferred},
          {"state", silent ? "silent" : kStates.at(static_cast<std::size_t>(priority.fitness))}};
}

std::string not_published(const Publisher::Status& published) {
  return "its descriptor is not published" +
         (published.trouble.empty() ? "" : ": " + published.trouble);
}

}  // namespace

std::optional<std::string> RevocationReach::doubt_of_allow() const {
  std::vector<std::string> unasked;
  unasked.reserve(unconfirmed.size() + 1);
  for (const std::string& id : unconfirmed) unasked.push_back("instance " + id);
  if (!has_looked) unasked.emplace_back("the directories");
  if (unasked.empty()) return std::nullopt;
  return fmt::format(
      "could not ask {} for revocations; one that this host has not heard of will shut the client "
      "out again, so repeat the 'allow' once all hosts are in touch",
      fmt::join(unasked, " or "));
}

void Service::await_revocations(bool forget_silent,
                                std::function<void(const RevocationReach&)> done) {
  siblings_.await_confirmations([this, forget_silent, done = std::move(done)](bool has_looked) {
    RevocationReach reach{.has_looked = has_looked, .owes_news = membership_.owes_news()};
    // One that is cut off itself hears from nobody.
    if (forget_silent && has_looked) {
      for (const std::uint32_t host : membership_.forget_silent_hosts())
        reach.forgotten.push_back(to_hex(wire::encode(host)));
    }
    reach.unconfirmed = in_hex(membership_.unconfirmed());
    origin_.loop().defer([done, reach] { done(reach); });
  });
}

void Service::ask_for_revocations(std::function<void(const RevocationReach&)> done) {
  const Membership::Edition asked = membership_.ask_all();
  siblings_.await_answers(asked, [this, asked, done = std::move(done)](bool has_looked) {
    const RevocationReach reach{in_hex(membership_.unheard(asked)), has_looked};
    origin_.loop().defer([done, reach] { done(reach); });
  });
}

Service::Complaints Service::complaints() {
  Complaints all{.ports_down = sessions_.ports_down(), .warning = warning()};
  if (!shut_) all.unwell = sessions_.ailment();
  if (const auto* other = membership_.better_listed(); other && !shut_ && !all.unwell) {
    all.unwell = fmt::format(
        "instance {} lets in clients that this host does not, so it shares no visits; run 'service "
        "allow' for each of them here too",
        in_hex(other->entry.id));
  }
  if (const auto* other = membership_.otherwise_listed(); other && !shut_ && !all.warning) {
    all.warning = fmt::format(
        "instance {} lets in clients that this host would turn away; run 'service allow' for each "
        "of them here too",
        in_hex(other->entry.id));
  }
  const Publisher::Status published = publisher_.status();
  const auto why = trouble(published);
  const bool waiting_its_turn = (is_replaced() || !membership_.self().priority.preferred) &&
                                standing_by() && settled() && !cut_off_;
  if (!waiting_its_turn && (why || !(published.trouble.empty() || published.under_way))) {
    all.trouble = why.value_or(published.trouble);
  } else if (reception_.overloaded()) {
    all.trouble = "it is overloaded, and visitors are being told that it is busy";
  }
  return all;
}

Json Service::health() {
  const Complaints wrong = complaints();
  Json health = object_with_room(4);
  health["address"] = address_;
  health["reachable"] = reachable();
  if (siblings_.superseded()) health["superseded"] = true;
  health["retired"] = retirement().has_value();
  health["ports_down"] = wrong.ports_down;
  if (wrong.unwell) health["unwell"] = *wrong.unwell;
  if (!sessions_.is_health_known()) health["checking"] = true;
  if (wrong.warning) health["warning"] = *wrong.warning;
  if (const Publisher::Status published = publisher_.status(); published.toll > 0) {
    health["toll"] = published.toll;
    health["toll_seconds"] = published.toll_time.count();
  }
  if (wrong.trouble) health["trouble"] = *wrong.trouble;
  return health;
}

Json Service::instances() const {
  Json all = Json::array({describe(instance(), membership_.self().priority, serving(), false)});
  all.front()["self"] = true;
  for (const auto& [id, sibling] : membership_.siblings()) {
    all.push_back(describe(id, sibling.priority, sibling.serving,
                           sibling.liveness == Membership::Liveness::kSilent));
  }
  return all;
}

Json Service::status() {
  const Publisher::Status published = publisher_.status();
  Json status{{"address", address_},
              {"reachable", false},
              {"standing_by", standing_by()},
              {"shared", membership_.self().priority.shared},
              {"instance", in_hex(instance())},
              {"instances", instances()},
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
  for (const ListedPoint& point : standing_by() ? std::vector<ListedPoint>() : points_.listed()) {
    if (points_.working({point}) == 0) continue;
    status["introduction_points"].push_back(to_hex(point.relay.bytes));
  }
  for (const NodeId& seat : seat_points_ ? seat_points_->working() : std::vector<NodeId>()) {
    status["seat_points"].push_back(to_hex(seat.bytes));
  }
  if (const SigningKeys* keys = identity_.signing_keys()) {
    status["signing_keys_expire"] = keys->end().time_since_epoch() / 1s;
  }
  status["generation"] = identity_.terms().generation.number;
  if (retirement() && retirement()->moved_to)
    status["moved_to"] = format_address(*retirement()->moved_to);
  status.update(health());
  return status;
}

std::optional<std::string> Service::trouble(const Publisher::Status& published) const {
  if (is_stopping()) return "it is stopping";
  if (origin_.is_asleep()) return origin_.trouble();
  if (siblings_.superseded())
    return std::string(retirement() ? kRetirementSuperseded : kSuperseded);
  if (retirement()) {
    if (published.findable) return std::nullopt;
    return "its retirement is not published: " + origin_.trouble().value_or(published.trouble);
  }
  if (standing_by() && owes_proof()) return origin_.trouble().value_or(not_published(published));
  if (standing_by()) return "another host with the same key is serving it, so this one stands by";
  if (points_.working(points_.listed()) == 0) {
    return origin_.trouble().value_or("it has no working introduction point");
  }
  if (!serving() && !identity_.can_sign_at(network_time()))
    return "there is no signing key for this period";
  if (!serving()) return "it is checking that no other host serves it";
  if (siblings_.is_lease_refused()) {
    return "it passes no byte, since another of its hosts is silent and too few directories answer "
           "to tell whom that has revoked";
  }
  if (find_instance(membership_.contents(), instance()) == nullptr) return left_out();
  // While a new revision is on its way, the last one serves if it names a point that still works.
  const bool has_last =
      published.revision > 0 || (published.under_way && found_in_ == published.period);
  if (published.findable || (has_last && points_.working(found_) > 0)) {
    return std::nullopt;
  }
  return not_published(published);
}

// A seat that cannot write still shows what it was sent, so to be listed there is no proof.
bool Service::owes_proof() const {
  return membership_.trial() == Membership::Trial::kPublishing && found_.empty();
}

bool Service::settled() const {
  if (held_back_) return retirement() ? network_.online() : points_.working(points_.listed()) > 0;
  const auto why = trouble();
  return !why || (standing_by() && membership_.introduced() && !owes_proof()) || why == left_out();
}

std::optional<std::string> Service::warning() const {
  const SigningKeys* keys = identity_.signing_keys();
  return keys != nullptr ? keys->warning(network_time()) : std::nullopt;
}

}  // namespace lh
