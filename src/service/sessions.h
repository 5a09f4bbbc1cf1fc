#pragma once

#include <list>

#include "backend/backend.h"
#include "backend/bandwidth_cap.h"
#include "backend/loop_commons.h"
#include "backend/port_health.h"
#include "backend/stream_room.h"
#include "base/expiring.h"
#include "keys/config.h"
#include "session/tunnel.h"

namespace lh {

// What the sessions of all a host's services count against.
struct SessionCommons {
  explicit SessionCommons(Loop& loop, std::shared_ptr<LoopCommons> shared = nullptr)
      : room(loop), servers{shared ? std::move(shared) : std::make_shared<LoopCommons>()} {}
  SessionBudget budget;
  StreamRoom room;
  PortHealth::Servers servers;
  std::optional<BandwidthCap> cap;
  std::size_t count = 0;
};

// A session whose greeting has left, and which the client may therefore take to exist.
struct Promise {
  wire::Greeting greeting;
  std::optional<DhPublic> client;
  std::uint16_t port = 0;
  // See KeyProver::greetings.
  std::vector<Digest> greetings;
};

// One service's sessions, and the backends that their streams are joined to. A backend is dialled
// only when a client asks for a stream under the session's keys.
//
// A service makes room by dismissing its own idle sessions, oldest first, and never another's.
class Sessions {
 public:
  static constexpr std::size_t kMostIdle = 4096;
  // Dismissed, and not yet gone. An honest client takes a round trip to leave.
  static constexpr std::size_t kMostLeaving = 1024;
  // Time for a new session's client to speak.
  static constexpr Duration kLeastIdle = 4s;

  Sessions(Loop& loop, Workers& workers, Random& random, SessionCommons& commons)
      : loop_(loop),
        workers_(workers),
        random_(random),
        commons_(commons),
        budget_(&commons.budget),
        room_(commons.room),
        promises_(loop, kMostPromises) {}
  ~Sessions();

  // Open streams stay as they are. Health checks ask for the site of that `address`.
  void set_ports(const Ports& ports, std::string_view address = {});
  // Ends the sessions of clients that are no longer allowed. Not one more of their bytes passes.
  void set_clients(const Readers& clients);
  bool is_private() const { return clients_.has_value(); }
  bool allows(const std::optional<DhPublic>& client) const;

  // Whether the port is offered, and its backend may be up.
  bool port_open(std::uint16_t port);
  // Those that are offered, and whose backend is down.
  std::vector<std::uint16_t> ports_down();
  // Why it should leave visitors to a host that is well. See PortHealth.
  std::optional<std::string> ailment() const { return ailment_; }
  // The ports whose backends are not known to be well, each with its ailment if it has been judged.
  std::map<std::uint16_t, std::optional<std::string>> ailing_ports() const;
  // False until each backend has been looked at.
  bool is_health_known() const;
  // For a process that replaces this one, and from one that this replaces. See PortHealth.
  std::vector<std::string> passed_checks() const;
  void take_word(const std::vector<std::string>& passed);
  // Whether the host has room for a new session for that port.
  bool has_room(std::uint16_t port) const;
  bool is_capped() const { return commons_.cap.has_value(); }
  // Whether that port's backend is so far behind that new visitors should be turned away.
  bool backed_up(std::uint16_t port) const;
  // Whether its first stream is sure to be, so that the greeting may say so.
  bool can_promise(std::uint16_t port) const;

  // A greeting is about to leave, and may reach its client even if the host never hears so.
  void expect(const Promise& promise);
  // The transcript of a handshake that gives out that session's ticket.
  void note_greeting(const wire::SessionId& id, const Digest& transcript);
  // It is known not to have.
  void withdraw(const wire::SessionId& id);
  bool knows(const wire::SessionId& id) const {
    return promises_.find(id) != nullptr || sessions_.contains(id);
  }
  // Begins the session if it was only expected, which happens at most once for each `expect`.
  HostTunnel* find(const wire::SessionId& id);
  std::size_t size() const { return sessions_.size(); }
  bool has_streams() const { return sessions_.size() > idle_.size() + leaving_.size(); }

  // Closing sends each session's client elsewhere for new streams, and ends the session once its
  // streams have. One that a client has already confirmed to its application is still served.
  void set_closed(bool closed);
  bool closed() const { return closed_; }
  // Tells every session, now or as it begins, by which points to resume. With none, a client goes
  // by the directories, and so learns at once of a restart.
  void set_way_back(std::vector<wire::ListedPoint> points);
  // Ends every session now. A backend still gets what has come for it, and then a reset.
  void abort();
  // The same for good. Of its handlers only `guard` and `on_empty` are called again.
  void leave_service();
  // Ends every session, as if its client were revoked, and allows no more.
  void bar_all();

  // Each connection to a backend goes through this.
  std::function<std::unique_ptr<Pipe>(std::unique_ptr<Pipe>)> guard = std::identity();
  // Whether Capability::kSteady has started.
  std::function<bool()> is_steady = [] { return false; };
  // See KeyProver::keys_for.
  std::function<const Delegation*(Period)> keys_for = [](Period /*period*/) { return nullptr; };
  // Whether another host is well, and so could take over.
  std::function<bool()> could_yield = [] { return false; };
  // The last session has ended. The handler must not destroy this.
  Callback<> on_empty;
  // `ailment` or `is_health_known` may have changed, but not by `set_ports`, which the handler must
  // not call.
  Callback<> on_health;

 private:
  static constexpr std::size_t kMostPromises = 65536;

  struct Offer {
    std::shared_ptr<Backend> backend;
    Port port;
    // Null for a server in this process.
    std::shared_ptr<PortHealth> health;
    std::optional<std::string> probe;
    // If set, it stands in for `room_`.
    std::optional<ListenerRoom> room;
  };
  using IdleList = std::list<std::pair<Time, wire::SessionId>>;
  struct Entry {
    // Such a stream is reset. The client takes it to a new session, with any bytes that it sent.
    bool sends_on(wire::StreamId stream) const { return closing && tunnel->is_awaited(stream); }

    std::unique_ptr<HostTunnel> tunnel;
    std::optional<DhPublic> client;
    // What a PROXY line calls it.
    ByteArray<16> alias{};
    // `idle_` or `leaving_`, unless it has a stream.
    IdleList* list = nullptr;
    IdleList::iterator place;
    std::map<wire::StreamId, BackendDial> dials;
    // Null without a cap.
    std::shared_ptr<BandwidthCap::Turns> turns;
    // The numbers of the promises for which room may still be kept run from the first to before the
    // second. The greeting's is 0.
    std::uint16_t oldest_promise = 0;
    std::uint16_t next_promise = 1;
    bool closing = false;
  };

  // Null without a cap, or a port.
  BandwidthCap::Part* cap_of(std::uint16_t port) const;
  bool is_at_cap(std::uint16_t port) const;
  std::vector<const BackendUse*> backend_uses() const;
  void review_ailment();
  HostTunnel* begin(const Promise& promise);
  void reserve(const wire::SessionId& reservation, std::uint16_t port);
  OpenFiles::Lease take_room(Offer& offer, bool awaited, bool is_first);
  bool promise_stream(Entry& session, std::uint16_t port);
  bool has_promise(Entry& session);
  // The oldest goes, so that those which are left last as long as the client expects.
  bool release_promise(Entry& session);
  void open(Entry& session, wire::StreamId stream, std::uint16_t port);
  void move(Entry& session, IdleList* list);
  void remove(wire::SessionId id);
  void make_room();
  void close(Entry& session);

  Loop& loop_;
  Workers& workers_;
  Random& random_;
  SessionCommons& commons_;
  SessionBudget budget_;
  StreamRoom::Part room_;
  // By port. Sessions may outlast a port's offer, so these do too.
  std::map<std::uint16_t, std::unique_ptr<BandwidthCap::Part>> caps_;
  std::map<std::uint16_t, Offer> offers_;
  std::optional<std::string> ailment_;
  Readers clients_;
  Expiring<wire::SessionId, Promise> promises_;
  HashMap<wire::SessionId, Entry> sessions_;
  IdleList idle_;
  IdleList leaving_;
  bool closed_ = false;
  bool barred_ = false;
  wire::frame::WayBack way_back_;
  Timer last_call_{loop_};
};

}  // namespace lh
