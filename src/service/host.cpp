#include "service/host.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/error.h"
#include "base/log.h"

namespace lh {
namespace {

constexpr Duration kDrainPoll = 20ms;
// For goodbyes to leave. A client that gets none tries to resume for 45 s.
constexpr Duration kLastWords = 250ms;
constexpr Duration kReminderGap = 12h;
constexpr Duration kLongestWrite = 30s;
constexpr Duration kPulseGap = 1s;
// A pulse that is this late shows that the process was frozen, or the machine asleep.
constexpr Duration kLongStall = 4s;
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
                     .route = options.route,
                     .new_addresses = options.new_addresses}),
      rings_(origin_.roster(), [] {}),
      upkeep_{{{origin_, rings_, Colour::kAmber}, {origin_, rings_, Colour::kBlue}}},
      commons_{origin_, upkeep_, SessionCommons(loop), options.points_at_seats},
      drain_(loop),
      reminder_(loop),
      pulse_(loop) {
  origin_.on_guard_timed = [this](Colour colour, Duration elapsed) {
    upkeep_.at(static_cast<std::size_t>(colour)).admission.reached_guard(elapsed);
  };
  origin_.on_vanguard_timed = [this](Colour colour, Duration further) {
    upkeep_.at(static_cast<std::size_t>(colour)).admission.reached_vanguard(further);
  };
  origin_.on_colour_ready = [this](Colour colour) {
    for (auto& [name, entry] : services_) {
      if (colour_of(entry.service->key()) == colour) entry.service->wake();
    }
  };
  origin_.on_settled_changed = [this] {
    // Most entries change nothing, and thousands of services need not hear of those.
    const Digest relays = digest_of_usable(origin_.settled());
    if (std::exchange(relays_up_, relays) == relays) return;
    for (auto& [name, entry] : services_) entry.service->roster_changed();
  };
  // A point's key refuses every period that signed time has once passed, lest a hello be replayed.
  signed_time_ = origin_.roster()->time();
  subscription_ = origin_.roster().subscribe([this] {
    const WallTime time = origin_.roster()->time();
    if (std::exchange(signed_time_, time) <= time) return;
    for (auto& [name, entry] : services_) entry.service->renew_points();
  });
  configure(options.services);
  Identity::forget_keyless_addresses(state_);
  take_pulse();
}

void Host::take_pulse() {
  pulse_.start(kPulseGap, [this, late = origin_.loop().now() + kPulseGap + kLongStall] {
    take_pulse();
    if (origin_.loop().now() < late) return;
    for (auto& [name, entry] : services_) entry.service->was_absent();
  });
}

std::vector<Host::Found> Host::check(const std::vector<ServiceConfig>& configs,
                                     bool replacing) const {
  if (draining_) throw Error("the host is stopping");
  std::set<std::string> names;
  std::vector<Found> found;
  for (const ServiceConfig& config : configs) {
    if (!is_service_name(config.name)) throw UsageError("that is not a name for a service");
    const auto held = services_.find(config.name);
    const bool taken = held != services_.end() && !(replacing && held->second.configured);
    if (!names.insert(config.name).second || taken) {
      throw UsageError(fmt::format("there is already a service named '{}'", config.name));
    }
    found.push_back(read(config, replacing));
  }
  std::map<ServiceKey, std::string> owners;
  for (const auto& [name, entry] : services_) {
    if (!replacing || (!entry.configured && has_own_key(entry.config))) {
      owners.emplace(entry.service->key(), name);
    } else if (!entry.configured) {
      found.push_back(read(entry.config, false));
    }
  }
  for (const Found& one : found) {
    if (!one.identity || owners.emplace(one.identity->key(), one.config.name).second) continue;
    throw UsageError(fmt::format("services '{}' and '{}' have the same key", one.config.name,
                                 owners[one.identity->key()]));
  }
  return found;
}

Host::Found Host::read(const ServiceConfig& config, bool configured) const {
  Found found{config, configured, Identity::find(state_, config, period_length_),
              read_guests(config)};
  const auto held = services_.find(config.name);
  if (held == services_.end()) return found;
  const Service& running = *held->second.service;
  const bool same = found.identity && found.identity->key() == running.key();
  if (!found.identity || (!same && !configured)) {
    throw UsageError(fmt::format("the key of service '{}' has gone from {}", config.name,
                                 (state_ / "keys").string()));
  }
  const WallTime now = running.network_time();
  if (same && running.identity().can_sign_at(now) && !found.identity->can_sign_at(now)) {
    const SigningKeys& keys = *found.identity->signing_keys();
    throw UsageError(fmt::format(
        "{} holds keys for {} to {}, and none for now; put the old file back, and check the clock "
        "where these were made",
        service_file(state_, config.name, ".signing").string(), format_utc(keys.start()),
        format_utc(keys.end())));
  }
  return found;
}

void Host::note_new_keys(const std::vector<Found>& found) {
  for (const Found& one : found) {
    if (!one.identity) made_.insert(one.config.name);
  }
}

// Keys are made only after the check, so that a mistake leaves none behind.
std::vector<Host::Found> Host::load(const std::vector<ServiceConfig>& configs, bool replacing) {
  std::vector<Found> found = check(configs, replacing);
  note_new_keys(found);
  for (Found& one : found) one.identity = put_on_disk(state_, one.config, one.identity);
  return found;
}

void Host::prepare(const std::vector<ServiceConfig>& configs, bool replacing,
                   const DiskDone& done) {
  const std::vector<Found> found = check(configs, replacing);
  if (std::ranges::all_of(found, has_own_key, &Found::config)) {
    return origin_.loop().defer(lifetime_.guard([done] { done(std::nullopt); }));
  }
  note_new_keys(found);
  const Task write = [state = state_, found] {
    for (const Found& one : found) put_on_disk(state, one.config, one.identity);
  };
  run_on_disk(origin_.loop(), write, within(origin_.loop(), kLongestWrite, lifetime_.guard(done)));
}

GuestList Host::read_guests(const ServiceConfig& config) const {
  if (has_own_key(config)) return {};
  const Path file = service_file(state_, config.name, ".clients");
  const auto guests = load_guests(file);
  const auto held = guest_files_.find(config.name);
  const bool unsettled = held != guest_files_.end() && !held->second->settled();
  if (!guests && !unsettled) return {};
  // One lost line must not open a service to everyone.
  if (!config.clients) {
    throw UsageError(
        fmt::format("service '{}' has a list of clients; set private = true, or "
                    "delete {} to open it to all",
                    config.name, file.string()));
  }
  GuestList list = guests.value_or(GuestList());
  GuestList most = list;
  if (unsettled) most.merge(held->second->wanted());
  all_clients(config, most);
  return list;
}

void Host::configure(const std::vector<ServiceConfig>& configs) {
  std::vector<Found> found = load(configs, true);
  std::set<std::pair<std::string, ServiceKey>> kept;
  for (const Found& one : found) kept.emplace(one.config.name, one.identity->key());
  for (const std::string& name : names()) {
    const Entry& held = entry(name);
    if (held.configured && !kept.contains({name, held.service->key()})) remove(name);
  }
  for (Found& one : found) install(std::move(one));
  remind();
}

Service& Host::add(const ServiceConfig& config) {
  return install(std::move(load({config}, false).front()));
}

Service& Host::install(Found found) {
  const std::string name = found.config.name;
  const bool stored = !has_own_key(found.config);
  Entry& entry = services_[name];
  entry.config = std::move(found.config);
  entry.configured = found.configured;
  if (stored && !guest_files_.contains(name)) {
    guest_files_[name] =
        std::make_shared<Guests>(origin_.loop(), service_file(state_, name, ".clients"));
  }
  entry.guests =
      stored ? guest_files_.at(name) : std::make_shared<Guests>(origin_.loop(), std::nullopt);
  entry.guests->adopt(std::move(found.guests));
  entry.guests->on_change = [this, &entry] { apply(entry, entry.service->identity()); };
  apply(entry, *found.identity);
  if (stored && origin_.began_without_guards() && !made_.contains(name) &&
      !std::exchange(lost_guards_, true)) {
    log::warning("{}", kLostGuards);
  }
  return *entry.service;
}

void Host::apply(Entry& entry, const Identity& identity) {
  ServiceConfig whole = entry.config;
  whole.clients = all_clients(entry.config, entry.guests->allowed());
  if (entry.service) return entry.service->configure(identity, whole);
  entry.service = std::make_unique<Service>(commons_, identity, whole);
  entry.service->on_reachable = [this, name = whole.name, key = identity.key()] {
    on_reachable(name, key);
  };
}

void Host::allow(const std::string& name, const std::string& client, const DhPublic& key,
                 const DiskDone& done) {
  const Entry& host = entry(name);
  if (!host.config.clients) {
    throw UsageError(fmt::format("service '{}' is open to all; set private = true first", name));
  }
  GuestList guests = host.guests->wanted();
  guests[client] = key;
  all_clients(host.config, guests);
  host.guests->allow(client, key, done);
}

void Host::revoke(const std::string& name, const std::string& client, const DiskDone& done) {
  const Entry& host = entry(name);
  const auto listed = std::make_shared<bool>();
  const DhPublic key = host.guests->revoke(client, [listed, done](const auto& failure) {
    if (failure || !*listed) return done(failure);
    done("the service's own 'clients' setting still lists that key; remove it there too");
  });
  *listed = host.config.clients && std::ranges::count(*host.config.clients, key) > 0;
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

bool Host::remove(const std::string& name) {
  const auto gone = services_.extract(name);
  if (!gone) return false;
  gone.mapped().guests->on_change = nullptr;
  if (!has_own_key(gone.mapped().config) && gone.mapped().guests->settled()) {
    guest_files_.erase(gone.key());
  }
  if (!has_own_key(gone.mapped().config)) {
    const Task forget = [state = state_, name = gone.key(), key = gone.mapped().service->key()] {
      Identity::forget_address(state, name, key);
    };
    run_on_disk(origin_.loop(), forget, [](const std::optional<std::string>& failure) {
      if (failure) log::warning("{}", *failure);
    });
  }
  on_removed(gone.key(), gone.mapped().service->key());
  return true;
}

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
    const auto has_visitors = [](const auto& named) {
      return named.second.service->has_visitors();
    };
    if (std::ranges::none_of(services_, has_visitors)) return done();
    if (origin_.loop().now() < deadline) return await_drained(deadline, done);
    for (auto& [name, entry] : services_) entry.service->abort();
    drain_.start(kLastWords, done);
  });
}

Json Host::status() const {
  std::optional<std::string> trouble = origin_.roster().trouble();
  if (!trouble) trouble = origin_.trouble();
  for (const auto& [name, guests] : guest_files_) {
    if (const auto why = guests->trouble()) trouble = fmt::format("service '{}': {}", name, *why);
  }
  Json services = Json::array();
  for (const auto& [name, entry] : services_) {
    Json status{{"name", name}};
    status.update(entry.service->status());
    status["private"] = entry.config.clients.has_value();
    for (const auto& [client, key] : entry.guests->allowed()) status["clients"].push_back(client);
    if (const auto complaint = trouble ? std::nullopt : complaint_in(status)) {
      trouble = fmt::format("service '{}': {}", name, *complaint);
    }
    services.push_back(std::move(status));
  }
  Json status{{"healthy", !trouble}};
  if (trouble) status["trouble"] = *trouble;
  if (lost_guards_) status["warning"] = kLostGuards;
  status["services"] = std::move(services);
  const auto& [amber, blue] = upkeep_;
  status["joining"] = amber.admission.running() + blue.admission.running();
  status["most_joining"] = most_joining(Colour::kAmber) + most_joining(Colour::kBlue);
  status["network"] = origin_.status();
  return status;
}

}  // namespace lh
