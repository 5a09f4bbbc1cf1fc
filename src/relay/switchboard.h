#pragma once

#include "base/owned.h"
#include "base/rate.h"
#include "relay/admission_control.h"
#include "relay/arrival.h"
#include "relay/fork_forwarder.h"
#include "relay/fork_queue.h"
#include "relay/forwarder.h"
#include "relay/handshake_keys.h"
#include "relay/pressure_poll.h"
#include "relay/rendezvous_point.h"
#include "relay/room_elsewhere.h"
#include "relay/waiting_room.h"

namespace lh {

// Answers each new circuit's handshake or fork, and hands the circuit to the role that it asks for.
class Switchboard {
 public:
  struct Roles {
    std::function<void(ByteSpan request, std::function<void(Bytes)> reply)> directory;
    std::function<void(ByteSpan request, std::unique_ptr<Hop>)> intro_point;
    // For a bridge, which needs neither of those.
    bool first_hop_only = false;
    // Signs each wire::KeyNotice. Without it none is sent.
    std::optional<NodeKey> identity;
    // By weight: a relay to ask for its pressure, and one to alarm.
    std::function<std::optional<Peer>()> draw_middle = [] { return std::nullopt; };
    std::function<std::optional<Peer>()> draw_guard = draw_middle;
    // In bytes a second, or 0 if the authorities have not measured this relay.
    std::function<std::uint64_t()> measured_rate = [] { return 0; };
  };

  // Serves Topic::kCircuit and Topic::kPressure.
  Switchboard(Loop& loop, Links& links, const NodeId& self, HandshakeKeys& keys,
              AddressBook addresses, Roles roles);

  // A channel that a peer has opened.
  void receive(std::unique_ptr<Channel> channel);

  std::size_t circuits() const {
    return trunks_.size() + fork_forwarders_.size() + forwarders_.size() + bridges_.size() +
           rendezvous_.waiting();
  }

  const LateLinks& late_links() const { return late_; }
  std::size_t trunks() const { return trunks_.size(); }
  std::uint64_t handshakes() const { return handshakes_; }
  std::uint64_t forks() const { return forks_; }
  std::uint64_t refused() const { return waiting_.refused(); }
  // For a fifth of the last few minutes. Only a visible relay keeps count.
  bool was_full() const;

 private:
  bool is_listed(const std::optional<NodeId>& id) const { return id && addresses_(*id); }
  bool is_visible(const NodeId& id) const;
  Duration pressure() const;
  void poll_middle();
  void raise_alarm_if_full();
  ForkQueue::Line line() const;
  Duration queue_for(std::size_t position, const Channel& channel) const;
  TermsInForce terms_for(const Channel& channel) const;
  bool may_arrive(const std::optional<NodeId>& from, std::size_t position) const;
  void await_turn(WaitingRoom::Request request, std::unique_ptr<Channel> channel);
  void answer(const wire::Create& create, std::unique_ptr<Channel> channel);
  void pass_on(const OpenedFork& fork, std::unique_ptr<Channel> channel);
  Forwarder& forward(std::unique_ptr<LastHop> hop);
  template <class Forwarding>
  Forwarding& watch(Owned<Forwarding>& all, std::unique_ptr<Forwarding> added);
  void consult_directory(ByteSpan request, std::unique_ptr<LastHop> hop);
  void keep(std::unique_ptr<Bridge> bridge);

  Loop& loop_;
  Links& links_;
  const NodeId self_;
  HandshakeKeys& keys_;
  const AddressBook addresses_;
  const Roles roles_;
  WaitingRoom waiting_;
  ForkQueue origins_forks_{loop_, std::bind_front(&Switchboard::line, this),
                           std::bind_front(&WaitingRoom::refuse, &waiting_)};
  PressurePoll poll_;
  RoomElsewhere elsewhere_{loop_, [this] { poll_middle(); }};
  static constexpr Duration kAlarmGap = 2s;
  Allowance<> alarms_{kAlarmGap, 6};
  Rate alarms_raised_{2min};
  AdmissionControl admission_;
  TrunkTable trunks_{loop_, std::bind_front(&Switchboard::queue_for, this),
                     std::bind_front(&Switchboard::terms_for, this)};
  LateLinks late_{loop_, links_};
  Owned<Arrival> arriving_;
  Owned<ForkForwarder> fork_forwarders_;
  Owned<Forwarder> forwarders_;
  Owned<Bridge> bridges_;
  RendezvousPoint rendezvous_{loop_};
  HashMap<std::uint64_t, std::unique_ptr<LastHop>> errands_;
  std::uint64_t next_errand_ = 0;
  std::uint64_t handshakes_ = 0;
  std::uint64_t forks_ = 0;
  Lifetime lifetime_;
};

}  // namespace lh
