#pragma once

#include "circuit/trunk.h"
#include "session/tunnel.h"

namespace lh {

// An endless download from this node to itself, over a client's and a host's circuits and a real
// session. Relays have no code for it. Its source sends only what keeps the path's queues short.
class TestDownload {
 public:
  // Needed only during construction.
  struct Relays {
    const RelayInfo* client_guard;
    const RelayInfo* client_vanguard;
    const RelayInfo* rendezvous;
    const RelayInfo* middle;
    const RelayInfo* host_vanguard;
    const RelayInfo* host_guard;
  };

  TestDownload(CircuitContext& context, SessionBudget& budget, const Relays& relays);
  ~TestDownload();

  // Adds a short circuit through the client's vanguard, as a lookup or an introduction does.
  void add_errand(const RelayInfo& middle, const RelayInfo& last);

  std::uint64_t received() const { return received_; }
  // How long the latest bytes took from end to end.
  Duration delay() const { return delay_; }
  bool failed() const { return failed_; }
  bool reached_guard() const { return client_trunks_.front()->ready(); }
  // One of its guards says that the network is full.
  bool rationed() const {
    return client_trunks_.front()->rations() || host_trunks_.front()->rations();
  }

 private:
  class End;

  void join(const RelayInfo& rendezvous, const wire::Cookie& cookie);
  void serve();
  void fetch();
  Established keys(bool of_client) const;
  std::size_t produce(std::size_t room);
  void consume(std::size_t size);

  CircuitContext& context_;
  SessionBudget& budget_;
  const std::array<Secret, 2> secrets_{Secret::generate(), Secret::generate()};
  const TrunkPath client_trunks_;
  const TrunkPath host_trunks_;
  std::unique_ptr<Circuit> waiting_;
  std::unique_ptr<Circuit> joining_;
  std::list<std::unique_ptr<Circuit>> errands_;

  // When each chunk that is under way began to leave, and how many may be.
  std::deque<Time> in_flight_;
  double window_ = 1;
  std::uint64_t sent_ = 0;
  std::uint64_t received_ = 0;
  Duration delay_{};
  Duration least_delay_ = Duration::max();
  bool failed_ = false;
  Task on_room_;
  std::optional<HostTunnel> host_;
  std::optional<ClientTunnel> client_;
};

}  // namespace lh
