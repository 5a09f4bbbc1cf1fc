#pragma once

#include "access/access.h"
#include "client/client.h"
#include "node/move_watch.h"
#include "node/switched_route.h"
#include "service/host.h"
#include "system/system_loop.h"

namespace lh::node {

// A client, a host or one of each, with the way by which they reach the network. The daemons and
// the library both run one. The two roles share nothing but that way: each has its own folder, and
// so its own pins, links and roster.
class Node {
 public:
  // The caller has locked `state`. Throws as Access does.
  Node(SystemLoop& loop, const Path& state, const AccessSettings& access);
  ~Node();

  // Once each, with the role's folder. The source, the route and the keyring are filled in
  // here. They throw as the role's constructor does.
  Client& start_client(const Path& state, Client::Options options);
  // For `loops`, see ExtraLoops.
  Host& start_host(const Path& state, Host::Options options, std::size_t loops = 1);
  // Null until it is started.
  Client* client() { return client_ ? &*client_ : nullptr; }
  Host* host() { return host_; }
  // Of the client that has, or will have, that folder.
  Keyring& keyring(const Path& state);

  // As the host's own, for all its loops together.
  Json host_status();
  void drain_host(Duration longest, const Task& done);
  // For a host that was started with another's pins: their latest form, and a roster that lists
  // them. It dials nobody else from now on.
  void follow(const Pins& pins, ByteSpan roster);

  // Cuts its connections and stops the loop's clock, so that it sends nothing and never wakes by
  // itself. To the roles this is as if the machine were suspended: no guard is blamed, and no wait
  // for a silent one runs down.
  void sleep();
  void wake();
  bool is_asleep() const { return !route_.is_on(); }
  // Gives up its connections, which may be dead without a sign, and dials its guards at once.
  // It does so by itself when the machine has a new address.
  void network_changed();

 private:
  void redial();
  void reconnect();

  // All that the rest of this class does to a host, so that a program which starts none, as on
  // Windows, needs none of its code.
  struct Hosting {
    virtual ~Hosting() = default;
    virtual void on_other_loops(const std::function<void(Node&)>& task) = 0;
    virtual void note_asleep() = 0;
    virtual void note_links_cut() = 0;
  };
  struct Hosted;
  Hosted& hosted();

  SystemLoop& loop_;
  const AccessSettings settings_;
  Access access_;
  SwitchedRoute route_{loop_, access_};
  MoveWatch moves_{loop_, settings_.source};
  std::optional<Keyring> keys_;
  std::optional<Client> client_;
  std::unique_ptr<Hosting> hosting_;
  Host* host_ = nullptr;
};

}  // namespace lh::node
