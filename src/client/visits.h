#pragma once

#include "base/lru.h"
#include "circuit/offered_relays.h"
#include "circuit/origin.h"
#include "circuit/passenger.h"
#include "client/key_watch.h"
#include "client/keyring.h"
#include "client/late_joins.h"
#include "client/line_pace.h"
#include "client/puzzle_queue.h"
#include "client/visit.h"
#include "proxy/dialect.h"
#include "session/tunnel.h"

namespace lh {

// Starts visits and lookups on the real network, and holds what they leave behind: at most
// kMostDescriptors descriptors of about 500 bytes, each for the one identity that looked it up.
// It must outlive all that it starts.
class Visits {
 public:
  static constexpr std::size_t kMostDescriptors = 1024;
  static constexpr std::size_t kMostGenerations = 1 << 16;

  // `state` holds the keys for private services.
  Visits(Origin& origin, Workers& solvers, SessionBudget& budget, Path state);

  // With `resume`, the meeting is for that session, and begins by the descriptor `home`. Here and
  // below, `key` is the one that opened the session, which the client may since have forgotten.
  std::unique_ptr<Visit> start(const Destination& destination,
                               const std::optional<wire::Ticket>& resume = std::nullopt,
                               std::shared_ptr<EarlyData> early = nullptr,
                               std::optional<Fetched> home = std::nullopt, Visit::Aim aim = {},
                               const std::optional<DhKey>& key = std::nullopt,
                               std::weak_ptr<LateJoins> late_joins = {});
  // For the lookups of a session or visit that is under way: in that period, or else the present
  // one.
  std::unique_ptr<VisitPort> port_for_lookups(const Visitor& visitor, std::optional<Period> period,
                                              const std::optional<DhKey>& key);
  std::unique_ptr<ClientTunnel> open_session(const ServiceKey& service, Meeting& meeting);
  // Nothing if the proof is false, or of earlier keys than this visitor has seen.
  std::optional<HostKey> proven_key(const Visitor& visitor, const wire::KeyProof& proof,
                                    const Digest& handshake);
  // On a stem of its own. The patience is filled in here.
  std::unique_ptr<Lookup> look_up(Lookup::Request request, Origin::StemSource stems = {},
                                  std::shared_ptr<Passenger> passenger = nullptr);

  // A new session has met its service. It is for a benchmark's reports.
  Callback<const Visitor&, const Visit::Progress&> on_met;
  // The same for one that has failed to, with what its error rests on.
  Callback<const Visitor&, const Visit::Progress&, const Evidence&> on_failed;

  void count_early_request() { ++early_requests_; }

  // Off by default. On, a connection on an open session is confirmed without asking the host, which
  // halves the wait of an application that sends nothing before that. But a host that is gone or
  // full then shows as a reset and not as an error, so turn it on only for programs that retry
  // either way. See journal/truthful-replies.md.
  bool quick_connect() const { return quick_connect_; }
  void set_quick_connect(bool on) { quick_connect_ = on; }
  // See Client::Options.
  void set_hello_in_lookup(bool on) { hello_in_lookup_ = on; }
  void set_keyring(Keyring* keys) { keys_ = keys; }

  Origin& origin() { return origin_; }
  // Whether the client has joined the network behind the guard that visits to this service take.
  // It stays true through later trouble.
  bool ready(const ServiceKey& service) const;
  // The same for one who waits, so a client that is resting before its dials makes them now.
  bool get_ready(const ServiceKey& service);
  void mark_ready(Colour colour) { ready_.at(static_cast<std::size_t>(colour)) = true; }
  // What is wrong at this end, in whole sentences. Usually nothing.
  std::string trouble();
  // Nothing if it is null, or its time is over by network time.
  std::optional<Fetched> unexpired(const Fetched* descriptor);
  Json status() const;

 private:
  class Port;

  std::optional<Lookup::Request::First> seat_for_ride(const ServiceKey& service);
  std::shared_ptr<Offered> offered_to(const Visitor& visitor, bool resuming);

  Origin& origin_;
  PuzzleQueue puzzles_;
  SessionBudget& budget_;
  Path state_;
  Keyring* keys_ = nullptr;
  Lru<Visitor, Fetched> descriptors_{kMostDescriptors};
  // The latest that each has been shown proof of, if above 0. It outlasts the descriptors.
  Lru<Visitor, std::uint32_t> key_generations_{kMostGenerations};
  Lru<Visitor, std::shared_ptr<Offered>> offered_{kMostDescriptors};
  std::array<bool, 2> ready_{};
  std::array<LinePace, 2> paces_;
  bool quick_connect_ = false;
  bool hello_in_lookup_ = false;
  std::uint64_t visits_ = 0;
  std::uint64_t attempts_ = 0;
  std::uint64_t rides_ = 0;
  std::uint64_t early_requests_ = 0;
  std::uint64_t lookups_ = 0;
};

}  // namespace lh
