#pragma once

#include "base/owned.h"
#include "relay/forwarder.h"
#include "relay/handshake_keys.h"
#include "relay/rendezvous_point.h"
#include "relay/waiting_room.h"

namespace lh {

// Answers each new circuit's handshake, and hands the circuit to the role that it asks for.
class Switchboard {
 public:
  struct Roles {
    std::function<void(ByteSpan request, std::function<void(Bytes)> reply)> directory;
    std::function<void(ByteSpan request, std::unique_ptr<Hop>)> intro_point;
  };

  // Serves Topic::kCircuit.
  Switchboard(Loop& loop, Links& links, const NodeId& self, HandshakeKeys& keys,
              AddressBook addresses, Roles roles);

  std::size_t circuits() const {
    return forwarders_.size() + bridges_.size() + rendezvous_.waiting();
  }

  std::uint64_t handshakes() const { return handshakes_; }
  std::uint64_t refused() const { return waiting_.refused(); }

 private:
  void answer(const wire::Create& create, std::unique_ptr<Channel> channel);
  void forward(std::unique_ptr<LastHop> hop, const Digest& link);
  void consult_directory(ByteSpan request, std::unique_ptr<LastHop> hop);
  void keep(std::unique_ptr<Bridge> bridge);

  Loop& loop_;
  Links& links_;
  const NodeId self_;
  HandshakeKeys& keys_;
  const AddressBook addresses_;
  const Roles roles_;
  WaitingRoom waiting_;
  Owned<Forwarder> forwarders_;
  Owned<Bridge> bridges_;
  RendezvousPoint rendezvous_{loop_};
  HashMap<std::uint64_t, std::unique_ptr<LastHop>> errands_;
  std::uint64_t next_errand_ = 0;
  std::uint64_t handshakes_ = 0;
  Lifetime lifetime_;
};

}  // namespace lh
