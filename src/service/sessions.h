#pragma once

#include <list>

#include "base/owned.h"
#include "service/backend.h"
#include "service/config.h"
#include "session/tunnel.h"

namespace lh {

// What the sessions of all a host's services count against.
struct SessionCommons {
  SessionBudget budget;
  std::size_t count = 0;
};

// One service's sessions, and the backends that their streams are joined to. A backend is dialled
// only when a client asks for a stream under the session's keys.
//
// A service makes room by closing its own idle sessions, oldest first, and never another's.
class Sessions {
 public:
  Sessions(Loop& loop, Random& random, SessionCommons& commons)
      : loop_(loop), random_(random), commons_(commons), watch_(loop) {}
  ~Sessions() { commons_.count -= sessions_.size(); }

  // Open streams stay as they are.
  void set_ports(const Ports& ports);
  // Ends the sessions of clients that are no longer allowed.
  void set_clients(const Readers& clients);
  bool is_private() const { return clients_.has_value(); }
  bool allows(const std::optional<DhPublic>& client) const;

  // Whether the port is offered, and its backend is up.
  bool port_open(std::uint16_t port);
  // Those that are offered, and not open.
  std::vector<std::uint16_t> ports_down();
  // Whether a new session for that port could be served.
  bool has_room(std::uint16_t port) const;

  void add(std::unique_ptr<Circuit> circuit, Established established,
           const std::optional<DhPublic>& client);
  HostTunnel* find(const wire::SessionId& id);
  std::size_t size() const { return sessions_.size(); }

  // Each session ends when its streams have.
  void drain();
  bool draining() const { return draining_; }

 private:
  struct Offer {
    std::shared_ptr<Backend> backend;
    bool proxy_header = false;
    // What the sessions were last told.
    bool open = true;
  };
  using IdleList = std::list<std::pair<Time, wire::SessionId>>;
  struct Entry {
    std::unique_ptr<HostTunnel> tunnel;
    std::optional<DhPublic> client;
    // What a PROXY line calls it.
    ByteArray<16> alias{};
    std::optional<IdleList::iterator> idle;
    Owned<BackendDial> dials;
  };

  void open(Entry& session, wire::StreamId stream, std::uint16_t port);
  void set_idle(Entry& session, bool idle);
  void remove(wire::SessionId id);
  void make_room();
  void tell(std::uint16_t port, bool open);
  void watch();

  Loop& loop_;
  Random& random_;
  SessionCommons& commons_;
  std::map<std::uint16_t, Offer> offers_;
  Readers clients_;
  HashMap<wire::SessionId, Entry> sessions_;
  IdleList idle_;
  bool draining_ = false;
  Timer watch_;
};

}  // namespace lh
