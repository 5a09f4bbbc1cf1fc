// The part of Host that reports to its operator.
#include <fmt/core.h>

#include "base/json_object.h"
#include "base/log.h"
#include "directory/any_key.h"
#include "service/host.h"

namespace lh {
namespace {

constexpr std::string_view kLostGuards =
    "this host has an old key but had no guards, so it draws new ones, each a fresh chance of a "
    "hostile one; if it replaces an earlier host, stop it and restore the file 'guards' too";

std::optional<std::string> complaint_in(const Json& service) {
  if (service.contains("unwell")) return service["unwell"].get<std::string>();
  if (service.contains("trouble")) return service["trouble"].get<std::string>();
  if (!service["ports_down"].empty()) {
    return fmt::format("the backend of port {} is down", service["ports_down"][0].get<int>());
  }
  if (service.contains("warning")) return service["warning"].get<std::string>();
  return std::nullopt;
}

}  // namespace

void Host::note_old_key(const ServiceConfig& config) {
  if (!std::exchange(new_guards_, true)) log::warning("{}", kLostGuards);
  if (config.precedence != Precedence::kStandby)
    (config.shared ? shares_old_key_ : lost_guards_) = true;
}

bool Host::has_lost_guards() const {
  const auto is_further = [](const auto& it) { return it.second.service->has_met_other_host(); };
  return lost_guards_ || (shares_old_key_ && std::ranges::none_of(services_, is_further));
}

Json Host::status() const { return report(&Service::status); }

Json Host::health() const { return report(&Service::health); }

Json Host::report(Json (Service::*of_each)()) const {
  std::optional<std::string> trouble = origin_.roster().trouble();
  if (!trouble) trouble = origin_.trouble();
  for (const auto& [name, clients] : stored_clients_) {
    if (const auto why = clients->disk_trouble())
      trouble = fmt::format("service '{}': {}", name, *why);
  }
  Json services = Json::array();
  for (const auto& [name, entry] : services_) {
    Json own = std::invoke(of_each, entry.service);
    Json status = object_with_room(own.size() + 4);
    status["name"] = name;
    move_members(status, std::move(own));
    status["private"] = is_private(entry.config);
    if (admits_any_key(entry.config.clients)) status["any_key"] = true;
    for (const auto& [client, key] : entry.clients->list().allowed())
      status["clients"].push_back(client);
    std::optional<std::string> complaint = complaint_in(status);
    // It comes first, since it lasts until the operator acts.
    if (const auto question = entry.open_question()) {
      const std::string other = status.value("trouble", "");
      status["trouble"] = *question + (other.empty() ? "" : "; also, " + other);
      complaint = *question + (complaint ? "; also, " + *complaint : "");
    }
    if (complaint && !trouble) {
      trouble = fmt::format("service '{}': {}", name, *complaint);
    }
    services.push_back(std::move(status));
  }
  Json status = object_with_room(8);
  status["healthy"] = !trouble;
  if (trouble) status["trouble"] = *trouble;
  if (new_guards_) status[has_lost_guards() ? "warning" : "note"] = kLostGuards;
  status["services"] = std::move(services);
  const auto& [amber, blue] = upkeep_;
  status["joining"] = amber.admission.running() + blue.admission.running();
  status["most_joining"] = most_joining(Colour::kAmber) + most_joining(Colour::kBlue);
  status["network"] = origin_.status();
  return status;
}

}  // namespace lh
