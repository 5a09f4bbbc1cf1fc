// The part of Host that reports to its operator.
#include <fmt/core.h>

#include "base/json_object.h"
#include "base/log.h"
#include "base/troubles.h"
#include "directory/any_key.h"
#include "service/host.h"

namespace lh {
namespace {

constexpr std::string_view kLostGuards =
    "this host has an old key but had no guards, so it draws new ones, each a fresh chance of a "
    "hostile one; if it replaces an earlier host, stop it and restore the file 'guards' too";
constexpr std::string_view kOwnGuards =
    "this host had no guards, so it draws new ones, as a second host must; only one that replaces "
    "a lost host should be given that one's";
// `trouble` names so many. `services` has every one's.
constexpr std::size_t kMostServicesNamed = 5;

// What the host's trouble says already is left out.
std::vector<std::string> complaints_in(const Json& service, const Json& host) {
  std::vector<std::string> all;
  const auto add = [&](const char* member) {
    if (service.contains(member) && !says_trouble(host, service[member]))
      all.push_back(service[member]);
  };
  add("unwell");
  add("trouble");
  for (const Json& port : service["ports_down"])
    all.push_back(fmt::format("the backend of port {} is down", port.get<int>()));
  add("warning");
  return all;
}

}  // namespace

void Host::note_old_key(const ServiceConfig& config) {
  new_guards_ = true;
  if (config.precedence == Precedence::kStandby) return;
  if (!lost_guards_ && !shares_old_key_) log::warning("{}", kLostGuards);
  (config.shared ? shares_old_key_ : lost_guards_) = true;
}

bool Host::has_lost_guards() const {
  const auto is_further = [](const auto& it) { return it.second.service->has_met_other_host(); };
  return lost_guards_ || (shares_old_key_ && std::ranges::none_of(services_, is_further));
}

Json Host::status() const { return report(&Service::status); }

Json Host::health() const { return report(&Service::health); }

Json Host::troubles() const { return report(&Service::health, Listed::kTroubled); }

Json Host::report(Json (Service::*of_each)(), Listed listed) const {
  Json status = object_with_room(8);
  status["healthy"] = true;
  const auto of_roster = origin_.roster().trouble();
  add_trouble(status, of_roster ? of_roster : origin_.trouble());
  const Json of_network = status;
  std::size_t troubled = 0;
  const auto complain = [&](const std::string& name, const std::vector<std::string>& complaints) {
    if (complaints.empty()) return;
    if (++troubled > kMostServicesNamed) return add_trouble(status, "more services have troubles");
    for (const std::string& complaint : complaints)
      add_trouble(status, fmt::format("service '{}': {}", name, complaint));
  };
  for (const auto& [name, clients] : stored_clients_) {
    if (const auto why = clients->disk_trouble()) complain(name, {*why});
  }
  Json services = Json::array();
  for (const auto& [name, entry] : services_) {
    if (listed == Listed::kTroubled && !entry.open_question() &&
        entry.service->complaints() == Service::Complaints{}) {
      continue;
    }
    Json own = std::invoke(of_each, entry.service);
    Json service = object_with_room(own.size() + 4);
    service["name"] = name;
    move_members(service, std::move(own));
    service["private"] = is_private(entry.config);
    if (admits_any_key(entry.config.clients)) service["any_key"] = true;
    for (const auto& [client, key] : entry.clients->list().allowed())
      service["clients"].push_back(client);
    std::vector<std::string> complaints = complaints_in(service, of_network);
    // It comes first, since it lasts until the operator acts.
    if (const auto question = entry.open_question()) {
      const std::string other = service.value("trouble", "");
      service["trouble"] = *question;
      if (!other.empty()) add_trouble(service, other);
      complaints.insert(complaints.begin(), *question);
    }
    complain(name, complaints);
    services.push_back(std::move(service));
  }
  if (new_guards_) {
    const bool lost = has_lost_guards();
    status[lost ? "warning" : "note"] = lost ? kLostGuards : kOwnGuards;
  }
  status["services"] = std::move(services);
  const auto& [amber, blue] = upkeep_;
  status["joining"] = amber.admission.running() + blue.admission.running();
  status["most_joining"] = most_joining(Colour::kAmber) + most_joining(Colour::kBlue);
  status["network"] = origin_.status();
  return status;
}

}  // namespace lh
