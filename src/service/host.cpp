#include "service/host.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/error.h"

namespace lh {
namespace {

constexpr Duration kDrainPoll = 20ms;

Digest digest_of_usable(const Roster& roster) {
  Bytes ids;
  for (const RelayInfo& relay : roster.relays()) {
    if (usable(relay, Purpose::kMeeting)) append(ids, relay.id.bytes);
  }
  return hash("usable relays", {ids});
}

}  // namespace

Host::Host(Loop& loop, const Options& options)
    : state_(options.state),
      origin_(loop, {.kind = Origin::Kind::kHost,
                     .network = options.network,
                     .state = options.state,
                     .source = options.source,
                     .pin_third_hop = options.pin_third_hop,
                     .threads = options.threads}),
      rings_(origin_.roster(), [this] { origin_.refresh_roster(); }),
      publishers_(loop, origin_.random(), rings_),
      admission_(loop),
      commons_{origin_, publishers_, admission_, DialPace(), SessionCommons()},
      drain_(loop) {
  origin_.on_ready = [this] {
    for (auto& [name, entry] : services_) entry.service->wake();
  };
  subscription_ = origin_.roster().subscribe([this] {
    // Most entries change nothing, and thousands of services need not hear of those.
    const Digest relays = digest_of_usable(*origin_.roster().current());
    if (std::exchange(relays_up_, relays) == relays) return;
    for (auto& [name, entry] : services_) entry.service->roster_changed();
  });
  configure(options.services);
}

std::vector<Identity> Host::identify(const std::vector<ServiceConfig>& configs,
                                     bool replacing) const {
  std::set<std::string> names;
  std::map<ServiceKey, std::string> owners;
  for (const auto& [name, entry] : services_) {
    if (replacing && entry.configured) continue;
    names.insert(name);
    owners.emplace(entry.service->key(), name);
  }
  std::vector<std::optional<Identity>> found;
  for (const ServiceConfig& config : configs) {
    if (!is_service_name(config.name)) throw UsageError("that is not a name for a service");
    if (!names.insert(config.name).second) {
      throw UsageError(fmt::format("there is already a service named '{}'", config.name));
    }
    const auto& identity = found.emplace_back(Identity::find(state_, config));
    if (identity && !owners.emplace(identity->key(), config.name).second) {
      throw UsageError(fmt::format("services '{}' and '{}' have the same key",
                                   owners[identity->key()], config.name));
    }
  }
  // Only now, so that a mistake leaves no keys behind.
  std::vector<Identity> identities;
  for (std::size_t i = 0; i < configs.size(); ++i) {
    identities.push_back(found[i] ? *found[i] : Identity::create(state_, configs[i]));
  }
  return identities;
}

void Host::configure(const std::vector<ServiceConfig>& configs) {
  const std::vector<Identity> identities = identify(configs, true);
  std::set<std::pair<std::string, ServiceKey>> kept;
  for (std::size_t i = 0; i < configs.size(); ++i)
    kept.emplace(configs[i].name, identities[i].key());
  std::erase_if(services_, [&](const auto& named) {
    return named.second.configured && !kept.contains({named.first, named.second.service->key()});
  });
  for (std::size_t i = 0; i < configs.size(); ++i) {
    if (Service* service = find(configs[i].name)) {
      service->configure(configs[i]);
    } else {
      start(configs[i], identities[i], true);
    }
  }
}

Service& Host::add(const ServiceConfig& config) {
  return start(config, identify({config}, false).front(), false);
}

Service& Host::start(const ServiceConfig& config, const Identity& identity, bool configured) {
  Entry& entry = services_[config.name];
  entry = {std::make_unique<Service>(commons_, identity, config), configured};
  entry.service->on_reachable = [this, name = config.name, key = identity.key()] {
    on_reachable(name, key);
  };
  return *entry.service;
}

bool Host::remove(const std::string& name) { return services_.erase(name) > 0; }

Service* Host::find(const std::string& name) {
  const auto entry = services_.find(name);
  return entry == services_.end() ? nullptr : entry->second.service.get();
}

std::vector<std::string> Host::names() const {
  std::vector<std::string> names;
  for (const auto& [name, entry] : services_) names.push_back(name);
  return names;
}

void Host::drain(Duration longest, const Task& done) {
  for (auto& [name, entry] : services_) entry.service->drain();
  await_drained(origin_.loop().now() + longest, done);
}

void Host::await_drained(Time deadline, const Task& done) {
  drain_.start(kDrainPoll, [this, deadline, done] {
    if (commons_.sessions.count == 0 || origin_.loop().now() >= deadline) return done();
    await_drained(deadline, done);
  });
}

Json Host::status() const {
  std::optional<std::string> trouble = origin_.trouble();
  Json services = Json::array();
  for (const auto& [name, entry] : services_) {
    Json status{{"name", name}};
    status.update(entry.service->status());
    if (!trouble && status.contains("trouble")) {
      trouble = fmt::format("service '{}': {}", name, status["trouble"].get<std::string>());
    } else if (!trouble && !status["ports_down"].empty()) {
      trouble = fmt::format("service '{}': the backend of port {} is down", name,
                            status["ports_down"][0].get<int>());
    }
    services.push_back(std::move(status));
  }
  Json status{{"healthy", !trouble}};
  if (trouble) status["trouble"] = *trouble;
  status["services"] = std::move(services);
  status["joining"] = admission_.running();
  status["most_joining"] = admission_.limit();
  status["network"] = origin_.status();
  return status;
}

}  // namespace lh
