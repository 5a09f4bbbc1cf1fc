#pragma once

#include <set>

#include "acl/acl_store.h"
#include "acl/stored_services.h"
#include "service/service.h"

namespace lh {

// The failure of an `allow` that must go to the host's next process.
inline constexpr std::string_view kLentMeanwhile = "another process is taking this host's place";

// The daemon that carries services, from none to thousands. It may start before the network exists.
class Host {
 public:
  // At most, to read one service's keys or to make them.
  static constexpr Duration kTimeForKeys = 50ms;

  struct Options {
    NetworkFile network;
    // If empty, nothing is stored, and services come only by `carry`.
    Path state;
    std::optional<Endpoint> source;
    bool pin_third_hop = false;
    // For both, see Origin::Options.
    std::uint32_t capacity = 0;
    bool new_addresses = false;
    // Bytes a second each way, for all its loops together; 0 for no limit. See BandwidthCap.
    std::uint64_t bandwidth = 0;
    // For handshakes, besides the loop's.
    std::size_t threads = 0;
    std::vector<ServiceConfig> services;
    // See Client::Options::hello_in_lookup, which needs it.
    bool points_at_seats = false;
    Route* route = nullptr;
    // For one with no state folder: another host's pins, and what stands for the folder.
    std::optional<Pins> pins;
    std::optional<Secret> id;
    // For a further loop: the first one's.
    std::shared_ptr<LoopCommons> loop_commons;
    // It is to replace a running host, and changes no client's standing until `take_place`.
    bool on_trial = false;
  };

  // Throws as `configure` does.
  Host(Loop& loop, const Options& options);

  // Makes these the configured services, and reads the files of those that were added one by one
  // again. A service that keeps its name and key keeps its streams. Missing keys are made. Throws
  // UsageError or Error, and then no service has changed.
  void configure(const std::vector<ServiceConfig>& configs);
  // The same, with all reading and writing done off the loop. A disk that hangs gives kDiskHung.
  void reload(const std::vector<ServiceConfig>& configs, const DiskDone& done);
  // Throws as `configure` does, and if the name or the key is in use.
  Service& add(const ServiceConfig& config);
  // The same for one that the host's last process had. Only if it was given its key are `guests`
  // and `decisions` used, in place of its files.
  void inherit(const ServiceConfig& config, GuestList guests, ClientDecisions decisions);
  void take_place();
  // Does off the loop the writing that `add` would wait for, and throws as that does.
  void prepare(const ServiceConfig& config, const DiskDone& done);
  // Starts or changes a service that another host has read and checked.
  void carry(const ServiceConfig& config, const Identity& identity) {
    install({.config = config, .identity = identity});
  }
  // Resets its streams, behind the bytes that had arrived. False if there is none of that name.
  bool remove(const std::string& name);
  // Drops what a removed service with that key has left for its backends.
  void bar_leftovers(const ServiceKey& key) {
    commons_.leftovers.set_clients(key, Readers(std::in_place));
  }
  // See Sessions::bar_all.
  void bar_all(const std::string& name) {
    require(name).sessions().bar_all();
    on_barred(name);
  }

  // These change the clients of a private service, and call `done` once that is stored, unless the
  // service was given its key. They throw UsageError. See AclStore.
  // This one first asks the other hosts for their revocations, and says how far it got.
  using Allowed =
      std::function<void(const std::optional<std::string>& failure, const RevocationReach& asked)>;
  void allow(const std::string& name, const NamedClient& client, const Allowed& done);
  // It does not wait for the other hosts.
  void revoke(const std::string& name, const std::string& client, const DiskDone& done);
  // Throws UsageError if there is no service of that name.
  const std::shared_ptr<AclStore>& clients_of(const std::string& name) {
    return entry(name).clients;
  }

  // About the lists of any service: see AclStore::open_question.
  std::optional<std::string> open_question() const;

  // Null if there is none of that name.
  Service* find(const std::string& name);
  // The same, but it throws UsageError.
  Service& require(const std::string& name) { return *entry(name).service; }
  const ServiceConfig& config_of(const std::string& name) { return entry(name).config; }
  std::vector<std::string> names() const;
  std::optional<std::string> name_of(const ServiceKey& key) const {
    const auto found = names_by_key_.find(key);
    return found != names_by_key_.end() ? std::optional(found->second) : std::nullopt;
  }
  const Secret& id() const { return commons_.host_id; }
  std::shared_ptr<LoopCommons> loop_commons() const { return commons_.sessions.servers.commons; }

  // Its clock has stopped, so no `allow` or `revoke` may wait for other hosts.
  void note_asleep() {
    for (auto& [name, entry] : services_) entry.service->note_asleep();
  }
  // See Service::settled.
  bool settled() const;
  // Takes no new sessions, and calls `done` when all streams have ended and the other hosts have
  // taken over, or after `longest`.
  void drain(Duration longest, const Task& done);
  Json status() const;
  // The same with only Service::health for each, which is several times quicker.
  Json health() const;
  // The same without the services that are well, for the log's frequent looks.
  Json troubles() const;
  Origin& origin() { return origin_; }
  // How many introductions it takes at once for the services of that colour.
  std::size_t most_joining(Colour colour) const {
    return upkeep_.at(static_cast<std::size_t>(colour)).admission.limit();
  }
  // Of all services, since the start.
  std::uint64_t descriptors_published() const {
    return upkeep_.front().publishers.begun() + upkeep_.back().publishers.begun();
  }

  // A visit to that service would now work, for the first time.
  Callback<const std::string&, const ServiceKey&> on_reachable;
  // It comes inside the call that removes the service.
  Callback<const std::string&, const ServiceKey&> on_removed;
  // That service has been started, its keys and settings have been read again, or it admits other
  // clients.
  Callback<const std::string&> on_installed;
  // It comes inside `bar_all`.
  Callback<const std::string&> on_barred;
  // Before `on_reachable` and `on_removed`, and inside any call that configures the service.
  Callback<const std::string&> on_service_changed;

 private:
  struct Entry {
    ServiceConfig config;
    std::shared_ptr<AclStore> clients;
    bool configured = false;
    std::unique_ptr<Service> service;
    // At the last `on_installed`.
    Readers admitted;

    std::optional<std::string> open_question() const {
      return clients->open_question(service->membership().has_other_hosts());
    }
  };

  bool stores(const ServiceConfig& config) const { return !config.key && !state_.empty(); }
  StoredServices to_read(const std::vector<ServiceConfig>& configs, bool replacing) const;
  void check(const StoredServices& found, bool replacing) const;
  void check_key(const StoredService& found, const Service& running) const;
  void check_clients(const StoredService& found) const;
  void approve(const StoredServices& found, bool replacing);
  StoredServices read(const std::vector<ServiceConfig>& configs, bool replacing);
  // `failed` gets what `work` or `then` throws.
  void off_loop(const Task& work, std::size_t services, const Task& then, const DiskDone& failed);
  void replace(StoredServices found);
  Service& install(StoredService found);
  std::shared_ptr<AclStore> store_for(const ServiceConfig& config);
  void apply(Entry& entry, const Identity& identity);
  Entry& entry(const std::string& name);
  enum class Listed : std::uint8_t { kAll, kTroubled };
  Json report(Json (Service::*of_each)(), Listed listed = Listed::kAll) const;
  void note_old_key(const ServiceConfig& config);
  bool has_lost_guards() const;
  void take_pulse();
  void remind();
  void await_drained(Time deadline, const Task& done);

  Path state_;
  std::chrono::seconds period_length_;
  Origin origin_;
  std::array<RosterRings, 2> rings_;
  std::array<Upkeep, 2> upkeep_;
  HostCommons commons_;
  std::map<std::string, Entry> services_;
  std::map<ServiceKey, std::string> names_by_key_;
  // Those that have a file, by service. One outlasts its service until it has settled.
  std::map<std::string, std::shared_ptr<AclStore>> stored_clients_;
  // The services whose keys were made since the start.
  std::set<std::string> made_;
  // The relays that could be introduction points, as of the last roster.
  Digest relays_up_;
  WallTime signed_time_{};
  RosterView::Subscription subscription_;
  // It has drawn guards for an old key. That is amiss, unless it is a further host, which needs its
  // own. A standby is one. One that shares proves to be when it meets another.
  bool new_guards_ = false;
  bool shares_old_key_ = false;
  bool lost_guards_ = false;
  bool on_trial_;
  bool draining_ = false;
  Timer drain_;
  Timer reminder_;
  Timer pulse_;
  Lifetime lifetime_;
};

}  // namespace lh
