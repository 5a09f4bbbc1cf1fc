#pragma once

#include "client/calls.h"
#include "client/check.h"
#include "client/fetch.h"
#include "client/proxy.h"
#include "proxy/address_numbers.h"
#include "proxy/socks.h"

namespace lh {

// A visitor's node. It works without listeners too, and shares nothing with other clients in its
// process but what the options give. It must outlive the calls, fetches and checks that it starts;
// those that come before it is ready wait for that, within their own time limits.
class Client {
 public:
  struct Options {
    Origin::Options origin;
    std::optional<Endpoint> socks;
    std::optional<Endpoint> http;
    Socks::Replies socks_replies = Socks::Replies::kStandard;
    // See Visits::quick_connect.
    bool quick_connect = false;
    // A first visit's hello rides in its lookup, which saves 4 of 18.5 round trips if the host asks
    // for it too. It is off since the seat then learns that the service is public and, if it knows
    // the address, the rendezvous point and port. Turn it on if the client visits only well-known
    // public services, and that wait matters more. See journal/ride.md.
    bool hello_in_lookup = false;
    // Who may use its names, and its keys for private services, besides its owner and root.
    // kUnknownUser stands for all.
    std::vector<UserId> key_users;
    // It must outlive the client. Without one, each visit reads its key on the loop, which saves a
    // thread for each of a process's many clients.
    Keyring* keyring = nullptr;
    // Memory for streams. A process with many clients gives them the same; otherwise the client
    // makes its own.
    std::shared_ptr<SessionBudget> budget;
  };

  // Throws Error if it cannot listen.
  Client(Loop& loop, const Options& options);

  // Once, when it can first take a visit.
  Callback<> on_ready;
  Callback<> on_sleep;

  std::unique_ptr<Call> connect(Destination destination);
  std::unique_ptr<Fetch> fetch(const ServiceKey& service);
  std::unique_ptr<Check> check(const ServiceKey& service, std::optional<std::uint16_t> port);
  // Until this is called, it takes only addresses.
  void set_names(KnownNames names) { names_ = std::move(names); }
  const KnownNames& names() const { return names_; }
  // While it is, every new call fails at once.
  void set_asleep(bool asleep) {
    switchboard_.set_asleep(asleep);
    if (asleep) on_sleep();
  }
  OpenFiles& files() { return files_; }
  AddressNumbers& address_numbers() { return address_numbers_; }
  // For a proxy that is open to every user.
  Proxy::Options proxy_options();
  Origin& origin() { return origin_; }
  Visits& visits() { return visits_; }
  RosterView& roster() { return origin_.roster(); }
  Json status() const;

 private:
  void listen(std::optional<Proxy>& proxy, const std::optional<Endpoint>& endpoint,
              Proxy::MakeDialect make_dialect);
  bool is_trusted(std::optional<UserId> user) const;

  std::vector<UserId> key_users_;
  KnownNames names_;
  const Keyring* keyring_;
  std::shared_ptr<SessionBudget> budget_;
  OpenFiles& files_;
  Origin origin_;
  Visits visits_;
  FetchFloors floors_;
  Calls switchboard_;
  AddressNumbers address_numbers_;
  std::optional<Proxy> socks_;
  std::optional<Proxy> http_;
};

}  // namespace lh
