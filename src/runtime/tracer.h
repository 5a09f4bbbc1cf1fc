#pragma once

#include <cstdint>

namespace lh {

class Socket;

// Why a message is sent.
enum class Cause : std::uint8_t {
  kUnknown,
  // Of a link.
  kConnection,
  kPing,
  kCredit,
  kClose,
  // Of a channel that is no circuit.
  kRoster,
  kCheckIn,
  kAgreement,
  kCatchUp,
  // Of a circuit: the hops that only forward, the role of its last hop, and a session's payloads.
  kStem,
  kDirectory,
  kIntroduction,
  kRendezvous,
  kStream,
  kMaxValue = kStream,
};

// Follows each cell from the node that caused it, through every relay and back. Only a simulation
// has one: a label travels beside its cell, and never on a wire.
class Tracer {
 public:
  // A cause, and the kind of node that it arose in.
  enum class Label : std::uint8_t { kNone };

  // It arose where `like` did, or with none, in this node.
  virtual Label label(Cause cause, Label like) const = 0;
  // Once for each cell, in order, before it is written or as it is handled.
  virtual void sending(Socket& socket, Label label) = 0;
  virtual Label receiving(Socket& socket) = 0;
  // This node begins a handshake with a hop.
  virtual void count_handshake(Label label) = 0;

  // Of the cell that is being handled, if any.
  Label current = Label::kNone;

 protected:
  ~Tracer() = default;
};

}  // namespace lh
