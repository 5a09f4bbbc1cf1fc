#pragma once

#include "circuit/circuit.h"
#include "client/verdict.h"
#include "session/handshake.h"
#include "wire/intro.h"

namespace lh {

// A circuit that the service has joined, with the handshake that proved it.
struct Meeting {
  std::unique_ptr<Circuit> circuit;
  Established established;
  // With which the visitor proved itself to a private service.
  std::optional<DhKey> client_key;
};

// One try at meeting a service: one introduction point, and one rendezvous. Destroying it gives up
// both circuits, and stops any puzzle.
class Attempt {
 public:
  enum class Notice : std::uint8_t {
    // The host's lease has ended.
    kLapsed,
    // Nothing follows these two: the host is back, or the circuit to the point has closed.
    kBack,
    kLost,
  };

  virtual ~Attempt() = default;

  // The point has the introduction. True if it says that the service has a queue.
  Callback<bool> on_waiting;
  // The service has taken it.
  Callback<> on_accepted;
  // A hop says that a relay of the client's choice is late, or else that the point or its host is.
  enum class Late : std::uint8_t { kOwnPath, kPoint };
  Callback<Late> on_late;
  // Just before `on_failed`: the point hears the host, and the hello was held up between them.
  Callback<> on_held_up;
  // Its rendezvous point should have answered by now.
  Callback<> on_rendezvous_overdue;
  // Nothing more is sent unless `retry` is called.
  Callback<const wire::IntroBusy&> on_busy;
  // After `retry`: the puzzle is solved, the pause is over, and the introduction has left again.
  Callback<> on_resent;

  // Exactly one of these four ends it. A meeting must go to its Tunnel inside the callback.
  Callback<Meeting&> on_met;
  Callback<const wire::Refusal&> on_refused;
  // A refusal that frees the visit's early data from that instance.
  Callback<> on_released;
  Callback<Setback> on_failed;
  // After a setback of kSilent or later, for as long as the point keeps the circuit.
  Callback<Notice> on_notice;

  // For one that rides in a lookup: gives it a descriptor that the lookup found, which names the
  // key that the service must prove. True if its seat has said that the hello has gone on.
  virtual bool board(const Fetched& /*descriptor*/) { return false; }
  // Does the work that the point asked for, and introduces again with the same rendezvous.
  virtual void retry(const wire::IntroBusy& busy) = 0;
  // How much later than usual the introduction will leave, because its stem is still being built.
  virtual Duration handicap() const = 0;
  // It is overdue: tells the origin which circuit has been waited for.
  virtual void suspect() = 0;
};

}  // namespace lh
