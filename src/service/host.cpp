#include "service/host.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/error.h"
#include "base/log.h"

namespace lh {
namespace {

constexpr Duration kDrainPoll = 20ms;
constexpr Duration kReminderGap = 12h;
constexpr std::string_view kLostGuards =
    "this host has an old key but had no guards, so it draws new ones, each a fresh chance of a "
    "hostile one; if it replaces an earlier host, stop it and restore the file 'guards' too";

Digest digest_of_usable(const Roster& roster) {
  Bytes ids;
  for (const RelayInfo& relay : roster.relays()) {
    if (usable(relay, Purpose::kMeeting)) append(ids, relay.id.bytes);
  }
  return hash("usable relays", {ids});
}

bool has_own_key(const ServiceConfig& config) { return config.key.has_value(); }

// Writes nothing that is there already.
Identity put_on_disk(const Path& state, const ServiceConfig& config,
                     const std::optional<Identity>& found) {
  Identity identity = found ? *found : Identity::create(state, config);
  if (!has_own_key(config)) identity.note_address(state, config.name);
  return identity;
}

std::optional<std::string> complaint_in(const Json& service) {
  if (service.contains("trouble")) return service["trouble"].get<std::string>();
  if (!service["ports_down"].empty()) {
    return fmt::format("the backend of port {} is down", service["ports_down"][0].get<int>());
  }
  if (service.contains("warning")) return service["warning"].get<std::string>();
  return std::nullopt;
}

}  // namespace

Host::Host(Loop& loop, const Options& options)
    : state_(options.state),
      period_length_(options.network.parameters.period),
      origin_(loop, {.kind = Origin::Kind::kHost,
                     .network = options.network,
                     .state = options.state,
                     .source = options.source,
                     .pin_third_hop = options.pin_third_hop,
                     .threads = options.threads,
                     .route = options.route}),
      rings_(origin_.roster(), [this] { origin_.refresh_roster(); }),
      publishers_(loop, origin_.random(), rings_),
      admission_(loop),
      commons_{origin_,        publishers_,          admission_,
               DialPace(loop), SessionCommons(loop), options.points_at_seats},
      drain_(loop),
      reminder_(loop) {
  commons_.pace.is_calm = publishers_.is_calm = [this] {
    return !origin_.strained(Colour::kAmber) && !origin_.strained(Colour::kBlue);
  };
  origin_.on_guard_timed = std::bind_front(&Admission::reached_guard, &admission_);
  origin_.on_vanguard_timed = std::bind_front(&Admission::reached_vanguard, &admission_);
  origin_.on_ready = [this] {
    for (auto& [name, entry] : services_) entry.service->wake();
  };
  origin_.on_settled_changed = [this] {
    // Most entries change nothing, and thousands of services need not hear of those.
    const Digest relays = digest_of_usable(origin_.settled());
    if (std::exchange(relays_up_, relays) == relays) return;
    for (auto& [name, entry] : services_) entry.service->roster_changed();
  };
  const auto has_stored_key = [this](const ServiceConfig& config) {
    return !config.key && Identity::find(state_, config, period_length_);
  };
  lost_guards_ =
      origin_.began_without_guards() && std::ranges::any_of(options.services, has_stored_key);
  configure(options.services);
  if (lost_guards_) log::warning("{}", kLostGuards);
}

std::vector<Host::Found> Host::check(const std::vector<ServiceConfig>& configs,
                                     bool replacing) const {
  if (draining_) throw Error("the host is stopping");
  std::set<std::string> names;
  std::map<ServiceKey, std::string> owners;
  const auto stays = [&](const Entry& entry) { return !replacing || !entry.configured; };
  const auto claim = [&](const ServiceKey& key, const std::string& name) {
    if (owners.emplace(key, name).second) return;
    throw UsageError(fmt::format("services '{}' and '{}' have the same key", owners[key], name));
  };
  std::vector<Found> found;
  for (const ServiceConfig& config : configs) {
    if (!is_service_name(config.name)) throw UsageError("that is not a name for a service");
    const auto held = services_.find(config.name);
    if (!names.insert(config.name).second || (held != services_.end() && stays(held->second))) {
      throw UsageError(fmt::format("there is already a service named '{}'", config.name));
    }
    const auto identity = Identity::find(state_, config, period_length_);
    found.push_back({identity, guests_of(config)});
    if (!identity && services_.contains(config.name)) {
      throw UsageError(fmt::format("the key of service '{}' has gone from {}", config.name,
                                   (state_ / "keys").string()));
    }
    if (identity) claim(identity->key(), config.name);
  }
  for (const auto& [name, entry] : services_) {
    if (stays(entry) && owners.contains(entry.service->key())) claim(entry.service->key(), name);
  }
  return found;
}

// Keys are made only after the check, so that a mistake leaves none behind.
std::vector<Host::Stored> Host::load(const std::vector<ServiceConfig>& configs,
                                     bool replacing) const {
  std::vector<Found> found = check(configs, replacing);
  std::vector<Stored> stored;
  stored.reserve(configs.size());
  for (std::size_t i = 0; i < configs.size(); ++i) {
    stored.push_back({put_on_disk(state_, configs[i], found[i].identity), found[i].guests});
  }
  return stored;
}

void Host::prepare(const std::vector<ServiceConfig>& configs, bool replacing,
                   const DiskDone& done) {
  const Task write = [state = state_, configs, found = check(configs, replacing)] {
    for (std::size_t i = 0; i < configs.size(); ++i)
      put_on_disk(state, configs[i], found[i].identity);
  };
  if (std::ranges::all_of(configs, has_own_key)) {
    return origin_.loop().defer(lifetime_.guard([done] { done(std::nullopt); }));
  }
  run_on_disk(origin_.loop(), write, lifetime_.guard(done));
}

GuestList Host::guests_of(const ServiceConfig& config) const {
  if (has_own_key(config)) return {};
  const Path file = service_file(state_, config.name, ".clients");
  const auto guests = load_guests(file);
  if (!guests) return {};
  // One lost line must not open a service to everyone.
  if (!config.clients) {
    throw UsageError(
        fmt::format("service '{}' has a list of clients; set private = true, or "
                    "delete {} to open it to all",
                    config.name, file.string()));
  }
  all_clients(config, *guests);
  return *guests;
}

void Host::configure(const std::vector<ServiceConfig>& configs) {
  std::vector<Stored> stored = load(configs, true);
  std::set<std::pair<std::string, ServiceKey>> kept;
  for (std::size_t i = 0; i < configs.size(); ++i) {
    kept.emplace(configs[i].name, stored[i].identity.key());
  }
  std::erase_if(services_, [&](const auto& named) {
    return named.second.configured && !kept.contains({named.first, named.second.service->key()});
  });
  for (std::size_t i = 0; i < configs.size(); ++i) install(configs[i], std::move(stored[i]), true);
  remind();
}

Service& Host::add(const ServiceConfig& config) {
  return install(config, std::move(load({config}, false).front()), false);
}

Service& Host::install(const ServiceConfig& config, Stored stored, bool configured) {
  Entry& entry = services_[config.name];
  entry.config = config;
  if (entry.saving == 0) entry.guests = std::move(stored.guests);
  entry.configured = configured;
  apply(entry, stored.identity);
  return *entry.service;
}

void Host::apply(Entry& entry, const Identity& identity) {
  ServiceConfig whole = entry.config;
  whole.clients = all_clients(entry.config, entry.guests);
  if (entry.service) return entry.service->configure(identity, whole);
  entry.service = std::make_unique<Service>(commons_, identity, whole);
  entry.service->on_reachable = [this, name = whole.name, key = identity.key()] {
    on_reachable(name, key);
  };
}

void Host::allow(const std::string& name, const std::string& client, const DhPublic& key,
                 const DiskDone& done) {
  Entry& host = entry(name);
  if (!host.config.clients) {
    throw UsageError(fmt::format("service '{}' is open to all; set private = true first", name));
  }
  // Either slip would leave a key that revoking this name does not shut out.
  for (const auto& [other, held] : host.guests) {
    if ((other == client) != (held == key)) {
      throw UsageError(fmt::format("client '{}' has {}; revoke it first", other,
                                   held == key ? "that key" : "another key"));
    }
  }
  GuestList guests = host.guests;
  guests[client] = key;
  all_clients(host.config, guests);
  const bool is_new = std::exchange(host.guests, guests) != guests;
  store_guests(host, [=, this, &host, alive = host.lifetime.watch()](const auto& failure) {
    if (alive.expired()) return done("the service was removed meanwhile");
    if (failure && is_new) host.guests.erase(client);
    apply(host, host.service->identity());
    done(failure);
  });
}

void Host::revoke(const std::string& name, const std::string& client, const DiskDone& done) {
  Entry& host = entry(name);
  const auto guest = host.guests.extract(client);
  if (!guest) throw UsageError(fmt::format("service '{}' has no client '{}'", name, client));
  apply(host, host.service->identity());
  const bool listed =
      host.config.clients && std::ranges::count(*host.config.clients, guest.mapped()) > 0;
  store_guests(host, [listed, done](const auto& failure) {
    if (failure) return done("revoked only until the next start or reload: " + *failure);
    if (!listed) return done(std::nullopt);
    done("the service's own 'clients' setting still lists that key; remove it there too");
  });
}

void Host::store_guests(Entry& entry, const DiskDone& done) {
  if (has_own_key(entry.config)) {
    return origin_.loop().defer(lifetime_.guard([done] { done(std::nullopt); }));
  }
  ++entry.saving;
  const Task write = [file = service_file(state_, entry.config.name, ".clients"),
                      guests = entry.guests] { save_guests(file, guests); };
  run_on_disk(origin_.loop(), write,
              lifetime_.guard([&entry, alive = entry.lifetime.watch(), done](const auto& failure) {
                if (!alive.expired()) --entry.saving;
                done(failure);
              }));
}

void Host::remind() {
  for (const auto& [name, entry] : services_) {
    if (const auto warning = entry.service->warning()) {
      log::warning("service '{}': {}", name, *warning);
    }
  }
  reminder_.start(kReminderGap, [this] { remind(); });
}

Host::Entry& Host::entry(const std::string& name) {
  const auto found = services_.find(name);
  if (found == services_.end()) throw UsageError("this host has no service of that name");
  return found->second;
}

bool Host::remove(const std::string& name) { return services_.erase(name) > 0; }

Service* Host::find(const std::string& name) {
  const auto entry = services_.find(name);
  return entry == services_.end() ? nullptr : entry->second.service.get();
}

std::vector<std::string> Host::names() const {
  std::vector<std::string> names;
  names.reserve(services_.size());
  for (const auto& [name, entry] : services_) names.push_back(name);
  return names;
}

void Host::drain(Duration longest, const Task& done) {
  draining_ = true;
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
  std::optional<std::string> trouble = origin_.roster().trouble();
  if (!trouble) trouble = origin_.trouble();
  Json services = Json::array();
  for (const auto& [name, entry] : services_) {
    Json status{{"name", name}};
    status.update(entry.service->status());
    status["private"] = entry.config.clients.has_value();
    for (const auto& [client, key] : entry.guests) status["clients"].push_back(client);
    if (const auto complaint = trouble ? std::nullopt : complaint_in(status)) {
      trouble = fmt::format("service '{}': {}", name, *complaint);
    }
    services.push_back(std::move(status));
  }
  Json status{{"healthy", !trouble}};
  if (trouble) status["trouble"] = *trouble;
  if (lost_guards_) status["warning"] = kLostGuards;
  status["services"] = std::move(services);
  status["joining"] = admission_.running();
  status["most_joining"] = admission_.limit();
  status["network"] = origin_.status();
  return status;
}

}  // namespace lh
