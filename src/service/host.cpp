#include "service/host.h"

#include <fmt/core.h>

#include <set>

#include "base/error.h"
#include "base/log.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr Duration kDrainPoll = 20ms;
constexpr Duration kReminderGap = 12h;
// A pulse that is a whole gap late shows that the process was frozen, or the machine asleep.
constexpr Duration kPulseGap = 1s;
constexpr Duration kLongStall = 4s;

Digest digest_of_usable(const Roster& roster) {
  Bytes ids;
  for (const RelayInfo& relay : roster.relays()) {
    if (usable(relay, Purpose::kMeeting)) append(ids, relay.id.bytes);
  }
  return hash("usable relays", {ids});
}

Secret id_for(const Host::Options& options, Random& random) {
  if (options.id) return *options.id;
  return options.new_addresses ? random.draw<Secret>() : host_id(options.state, random);
}

// News that a seat makes it ask for stays behind that colour's guard.
RosterRings rings_behind(Origin& origin, Colour colour) {
  return {[&origin, colour]() -> RosterView& { return origin.lookup_roster(colour); },
          [&origin, colour] { origin.refresh_roster(colour); }};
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
                     .capacity = options.capacity,
                     .threads = options.threads,
                     .route = options.route,
                     .new_addresses = options.new_addresses,
                     .pins = options.pins}),
      rings_{rings_behind(origin_, Colour::kAmber), rings_behind(origin_, Colour::kBlue)},
      upkeep_{{{origin_, rings_.front(), Colour::kAmber, options.threads},
               {origin_, rings_.back(), Colour::kBlue, options.threads}}},
      commons_{origin_,
               upkeep_,
               SessionCommons(loop, options.loop_commons),
               options.points_at_seats,
               id_for(options, origin_.random()),
               state_},
      on_trial_(options.on_trial),
      drain_(loop),
      reminder_(loop),
      pulse_(loop) {
  loop_commons()->add_loop(id());
  commons_.saved.hold(on_trial_);
  if (options.bandwidth > 0) {
    commons_.sessions.cap.emplace(loop, options.bandwidth, *loop_commons(),
                                  [this] { return origin_.sent_bytes(); });
  }
  origin_.on_guard_timed = [this](Colour colour, Duration elapsed) {
    upkeep_.at(static_cast<std::size_t>(colour)).admission.reached_guard(elapsed);
  };
  origin_.on_vanguard_timed = [this](Colour colour, Duration further) {
    upkeep_.at(static_cast<std::size_t>(colour)).admission.reached_vanguard(further);
  };
  origin_.on_middle_timed = [this](Colour colour, Duration taken) {
    upkeep_.at(static_cast<std::size_t>(colour)).gate.note_stem(taken);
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
  if (!state_.empty()) {
    configure(options.services);
    Identity::forget_keyless_addresses(state_);
  }
  take_pulse();
}

void Host::take_pulse() {
  const Duration deferral = origin_.is_idle() ? Loop::kLongestDeferral : 0s;
  const Task beat = [this, due = origin_.loop().now() + kPulseGap + deferral] {
    take_pulse();
    const Duration stall = origin_.loop().now() - due;
    if (stall < kPulseGap) return;
    for (auto& [name, entry] : services_) entry.service->was_absent(stall >= kLongStall);
  };
  origin_.is_idle() ? pulse_.start_deferrable(kPulseGap, beat) : pulse_.start(kPulseGap, beat);
}

StoredServices Host::to_read(const std::vector<ServiceConfig>& configs, bool replacing) const {
  if (draining_) throw Error("the host is stopping");
  StoredServices all;
  for (const ServiceConfig& config : configs) {
    if (!is_service_name(config.name)) throw UsageError("that is not a name for a service");
    all.push_back({config, replacing});
  }
  if (!replacing) return all;
  for (const auto& [name, entry] : services_) {
    if (!entry.configured && stores(entry.config)) all.push_back({entry.config});
  }
  return all;
}

void Host::check(const StoredServices& found, bool replacing) const {
  if (draining_) throw Error("the host is stopping");
  std::set<std::string_view> names;
  std::map<ServiceKey, std::string_view> owners;
  for (const StoredService& one : found) {
    const std::string& name = one.config.name;
    const auto held = services_.find(name);
    const bool taken =
        held != services_.end() && !(replacing && held->second.configured == one.configured);
    if (!names.insert(name).second || taken) {
      throw UsageError(fmt::format("there is already a service named '{}'", name));
    }
    check_clients(one);
    if (held != services_.end()) check_key(one, *held->second.service);
    if (!one.identity) continue;
    std::string_view owner = owners.emplace(one.identity->key(), name).first->second;
    const auto running = names_by_key_.find(one.identity->key());
    if (running != names_by_key_.end() && !(replacing && services_.at(running->second).configured))
      owner = running->second;
    if (owner != name) {
      throw UsageError(fmt::format("services '{}' and '{}' have the same key", name, owner));
    }
  }
}

void Host::check_key(const StoredService& found, const Service& running) const {
  const std::string& name = found.config.name;
  const bool same = found.identity && found.identity->key() == running.key();
  if (!found.identity || (!same && !found.configured)) {
    throw UsageError(
        fmt::format("the key of service '{}' has gone from {}", name, (state_ / "keys").string()));
  }
  if (same) {
    check_generation(name, running.identity().terms().generation.number,
                     found.identity->terms().generation.number);
  }
  const WallTime now = running.network_time();
  if (same && running.identity().can_sign_at(now) && !found.identity->can_sign_at(now)) {
    const SigningKeys& keys = *found.identity->signing_keys();
    throw UsageError(fmt::format(
        "{} holds keys for {} to {}, and none for now; put the old file back, and check the clock "
        "where these were made",
        service_file(state_, name, ".signing").string(), format_utc(keys.start()),
        format_utc(keys.end())));
  }
}

void Host::check_clients(const StoredService& found) const {
  const ServiceConfig& config = found.config;
  const auto held = stored_clients_.find(config.name);
  const bool unsettled = held != stored_clients_.end() && !held->second->list().settled();
  if (!stores(config) || (!found.named && !unsettled)) return;
  // One lost line must not open a service to everyone.
  if (!is_private(config)) {
    throw UsageError(
        fmt::format("service '{}' has a list of clients; set private = true, or "
                    "delete {} to open it to all",
                    config.name, service_file(state_, config.name, ".clients").string()));
  }
  GuestList most = found.named.value_or(GuestFile()).guests;
  if (unsettled) most = held->second->list().wanted_with(most);
  check_client_count(config.name, *config.clients, most);
}

// Keys are made only after this, so that a mistake leaves none behind.
void Host::approve(const StoredServices& found, bool replacing) {
  check(found, replacing);
  for (const StoredService& one : found) {
    if (!one.identity) made_.insert(one.config.name);
  }
}

StoredServices Host::read(const std::vector<ServiceConfig>& configs, bool replacing) {
  StoredServices found = to_read(configs, replacing);
  read_keys_and_clients(state_, period_length_, found);
  approve(found, replacing);
  return found;
}

void Host::off_loop(const Task& work, std::size_t services, const Task& then,
                    const DiskDone& failed) {
  const DiskDone ended = [then, failed](const std::optional<std::string>& failure) {
    if (failure) return failed(failure);
    try {
      then();
    } catch (const std::runtime_error& error) {
      failed(error.what());
    }
  };
  const Duration limit = kDiskHungAfter + kTimeForKeys * static_cast<int>(services);
  run_on_disk(origin_.loop(), work, within(origin_.loop(), limit, lifetime_.guard(ended)));
}

void Host::prepare(const ServiceConfig& config, const DiskDone& done) {
  const auto found = std::make_shared<StoredServices>(read({config}, false));
  const Task succeed = [done] { done(std::nullopt); };
  if (!stores(config)) return origin_.loop().defer(lifetime_.guard(succeed));
  off_loop([state = state_, found] { store_keys(state, *found); }, 1, succeed, done);
}

void Host::reload(const std::vector<ServiceConfig>& configs, const DiskDone& done) {
  const auto found = std::make_shared<StoredServices>(to_read(configs, true));
  // A service that was added by a request may be removed, or added anew, while the disk is at work.
  const Task follow_requests = [this, found] {
    std::erase_if(*found, [this](const StoredService& one) {
      const auto held = services_.find(one.config.name);
      return !one.configured && (held == services_.end() || !stores(held->second.config));
    });
    for (StoredService& one : *found) {
      if (!one.configured) one.config = entry(one.config.name).config;
    }
  };
  const Task finish = [=, this] {
    follow_requests();
    check(*found, true);
    replace(std::move(*found));
    done(std::nullopt);
  };
  const Task store = [=, this] {
    follow_requests();
    approve(*found, true);
    off_loop([state = state_, found] { store_keys(state, *found); }, found->size(), finish, done);
  };
  const Task read_all = [state = state_, period = period_length_, found] {
    read_keys_and_clients(state, period, *found);
  };
  off_loop(read_all, found->size(), store, done);
}

void Host::configure(const std::vector<ServiceConfig>& configs) {
  StoredServices found = read(configs, true);
  store_keys(state_, found);
  replace(std::move(found));
}

void Host::replace(StoredServices found) {
  std::set<std::pair<std::string, ServiceKey>> kept;
  for (StoredService& one : found) {
    kept.emplace(one.config.name, one.identity->key());
    if (const auto former = name_of(one.identity->key()))
      one.config.former_rank = find(*former)->rank_for(one.config.precedence);
  }
  for (const std::string& name : names()) {
    const Entry& held = entry(name);
    if (held.configured && !kept.contains({name, held.service->key()})) remove(name);
  }
  for (StoredService& one : found) install(std::move(one));
  remind();
}

Service& Host::add(const ServiceConfig& config) {
  StoredServices found = read({config}, false);
  store_keys(state_, found);
  // It has no past here, so all of its setting is new.
  if (!stores(config)) found.front().decisions.setting.emplace();
  return install(std::move(found.front()));
}

void Host::inherit(const ServiceConfig& config, GuestList guests, ClientDecisions decisions) {
  StoredServices found = read({config}, false);
  store_keys(state_, found);
  if (!stores(config)) {
    found.front().named = {std::move(guests)};
    found.front().decisions = std::move(decisions);
  }
  install(std::move(found.front()));
}

void Host::take_place() {
  on_trial_ = false;
  commons_.saved.hold(false);
  for (auto& [name, entry] : services_) entry.clients->take_place();
}

std::shared_ptr<AclStore> Host::store_for(const ServiceConfig& config) {
  const auto held = stored_clients_.find(config.name);
  if (stores(config) && held != stored_clients_.end()) return held->second;
  const auto store = std::make_shared<AclStore>(origin_.loop(), origin_.random(),
                                                stores(config) ? state_ : Path(), config.name);
  if (stores(config)) stored_clients_[config.name] = store;
  return store;
}

Service& Host::install(StoredService found) {
  const std::string name = found.config.name;
  const bool stored = stores(found.config);
  Entry& entry = services_[name];
  if (!entry.clients) entry.clients = store_for(found.config);
  // Whoever has the old keys knows its points, and may be among its siblings, so it starts afresh.
  if (entry.service && entry.service->identity().terms() != found.identity->terms()) {
    entry.service->end();
    entry.service.reset();
    on_service_changed(name);
  }
  entry.clients->on_change = nullptr;
  entry.clients->configure(found, on_trial_);
  entry.config = std::move(found.config);
  entry.configured = found.configured;
  apply(entry, *found.identity);
  entry.admitted = entry.service->membership().readers();
  entry.clients->on_change = [this, &entry] {
    entry.service->follow_clients();
    const Readers& now = entry.service->membership().readers();
    if (std::exchange(entry.admitted, now) != now) on_installed(entry.config.name);
  };
  names_by_key_[entry.service->key()] = name;
  if (stored && origin_.began_without_guards() && !made_.contains(name)) note_old_key(entry.config);
  on_installed(name);
  return *entry.service;
}

void Host::apply(Entry& entry, const Identity& identity) {
  if (entry.service) {
    entry.service->configure(identity, entry.config);
    return on_service_changed(entry.config.name);
  }
  entry.service =
      std::make_unique<Service>(commons_, identity, entry.config, entry.clients->record());
  entry.service->on_clients = [&entry] { entry.clients->review(); };
  entry.service->on_superseded = [this, name = entry.config.name] { on_service_changed(name); };
  entry.service->on_reachable = [this, name = entry.config.name, key = identity.key()] {
    on_service_changed(name);
    on_reachable(name, key);
  };
  on_service_changed(entry.config.name);
}

void Host::allow(const std::string& name, const NamedClient& client, const Allowed& done) {
  const auto asked = std::make_shared<RevocationReach>();
  const auto ask = [&](const DiskDone& go_on) {
    require(name).ask_for_revocations(lifetime_.guard([=, this](const RevocationReach& reach) {
      *asked = reach;
      go_on(loop_commons()->lent ? std::optional(std::string(kLentMeanwhile)) : std::nullopt);
    }));
  };
  entry(name).clients->allow(client, ask, [=](const auto& failure) { done(failure, *asked); });
}

std::optional<std::string> Host::open_question() const {
  for (const auto& [name, entry] : services_) {
    if (const auto why = entry.open_question()) return fmt::format("service '{}': {}", name, *why);
  }
  return std::nullopt;
}

void Host::revoke(const std::string& name, const std::string& client, const DiskDone& done) {
  // It calls nothing once it is gone.
  AclStore& clients = *entry(name).clients;
  clients.revoke(client, [&clients, client, done](const auto& failure) {
    if (!failure) clients.finish(client, [](const auto& /*failure*/) {});
    done(failure);
  });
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
  names_by_key_.erase(gone.mapped().service->key());
  // It may have heard of a revocation just now.
  gone.mapped().clients->review();
  gone.mapped().clients->on_change = nullptr;
  gone.mapped().service->end();
  if (stores(gone.mapped().config) && gone.mapped().clients->settled()) {
    stored_clients_.erase(gone.key());
  }
  if (stores(gone.mapped().config)) {
    commons_.saved.erase(gone.key());
    const Task forget = [state = state_, name = gone.key(), key = gone.mapped().service->key()] {
      Identity::forget_address(state, name, key);
    };
    run_on_disk(origin_.loop(), forget, [](const std::optional<std::string>& failure) {
      if (failure) log::warning("{}", *failure);
    });
  }
  on_service_changed(gone.key());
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

bool Host::settled() const {
  return std::ranges::all_of(services_,
                             [](const auto& named) { return named.second.service->settled(); });
}

void Host::drain(Duration longest, const Task& done) {
  draining_ = true;
  for (auto& [name, entry] : services_) entry.service->drain();
  await_drained(origin_.loop().now() + longest, done);
}

void Host::await_drained(Time deadline, const Task& done) {
  drain_.start(kDrainPoll, [this, deadline, done] {
    if (loop_commons()->lent) commons_.leftovers.clear();
    const auto is_needed = [](const auto& named) {
      return named.second.service->has_visitors() || !named.second.service->handed_over();
    };
    if (std::ranges::none_of(services_, is_needed) && commons_.leftovers.empty()) return done();
    if (origin_.loop().now() < deadline) return await_drained(deadline, done);
    for (auto& [name, entry] : services_) entry.service->abort();
    drain_.start(kLastWords, done);
  });
}

}  // namespace lh
