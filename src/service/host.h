#pragma once

#include "base/disk.h"
#include "service/guest_list.h"
#include "service/service.h"

namespace lh {

// The daemon that carries services, from none to thousands. It may start before the network exists.
class Host {
 public:
  struct Options {
    NetworkFile network;
    Path state;
    std::optional<Endpoint> source;
    bool pin_third_hop = false;
    // For handshakes, besides the loop's.
    std::size_t threads = 0;
    std::vector<ServiceConfig> services;
    // See Client::Options::hello_in_lookup, which needs it.
    bool points_at_seats = true;
    Route* route = nullptr;
  };

  // Throws as `configure` does.
  Host(Loop& loop, const Options& options);

  // Does off the loop the writing that `configure` (if `replacing`) or `add` would wait for. Throws
  // as they do.
  void prepare(const std::vector<ServiceConfig>& configs, bool replacing, const DiskDone& done);
  // Makes these the configured services, and leaves alone those that were added one by one. A
  // service that keeps its name and key keeps its streams. Missing keys are made. Throws UsageError
  // or Error, and then no service has changed.
  void configure(const std::vector<ServiceConfig>& configs);
  // Throws in the same way, and if the name or the key is in use.
  Service& add(const ServiceConfig& config);
  // Resets its streams. False if there is none of that name.
  bool remove(const std::string& name);

  // Both change the clients of a private service, and store the list unless the service was given
  // its key. They throw UsageError. A revoked client is shut out at once, even if the disk fails.
  void allow(const std::string& name, const std::string& client, const DhPublic& key,
             const DiskDone& done);
  void revoke(const std::string& name, const std::string& client, const DiskDone& done);

  // Null if there is none of that name.
  Service* find(const std::string& name);
  // The same, but it throws UsageError.
  Service& require(const std::string& name) { return *entry(name).service; }
  std::vector<std::string> names() const;

  // Takes no new sessions, and calls `done` when all streams have ended, or after `longest`.
  void drain(Duration longest, const Task& done);
  Json status() const;
  // Of all services, since the start.
  std::uint64_t descriptors_published() const { return publishers_.begun(); }

  // A visit to that service would now work, for the first time.
  Callback<const std::string&, const ServiceKey&> on_reachable;

 private:
  struct Entry {
    ServiceConfig config;
    GuestList guests;
    // While `guests` is on its way to the disk, a reload must not go back to the file.
    std::size_t saving = 0;
    bool configured = false;
    std::unique_ptr<Service> service;
    Lifetime lifetime;
  };
  struct Stored {
    Identity identity;
    GuestList guests;
  };
  struct Found {
    // Nothing if its key has yet to be made.
    std::optional<Identity> identity;
    GuestList guests;
  };

  std::vector<Found> check(const std::vector<ServiceConfig>& configs, bool replacing) const;
  std::vector<Stored> load(const std::vector<ServiceConfig>& configs, bool replacing) const;
  GuestList guests_of(const ServiceConfig& config) const;
  Service& install(const ServiceConfig& config, Stored stored, bool configured);
  void apply(Entry& entry, const Identity& identity);
  Entry& entry(const std::string& name);
  void store_guests(Entry& entry, const DiskDone& done);
  void remind();
  void await_drained(Time deadline, const Task& done);

  Path state_;
  std::chrono::seconds period_length_;
  Origin origin_;
  RosterRings rings_;
  PublisherPool publishers_;
  Admission admission_;
  HostCommons commons_;
  std::map<std::string, Entry> services_;
  // The relays that could be introduction points, as of the last roster.
  Digest relays_up_;
  bool lost_guards_ = false;
  bool draining_ = false;
  Timer drain_;
  Timer reminder_;
  Lifetime lifetime_;
};

}  // namespace lh
