#pragma once

#include "base/callback.h"
#include "wire/cell.h"
#include "wire/hop.h"

namespace lh {

// The origin's end of a circuit. Only its last hop can speak on it. Destroying it closes it, after
// the last few cells that were sent. When its owner gets a message that is not legal at that point,
// the owner must destroy it.
class Circuit {
 public:
  // The last hop's handshake has finished, with this reply to the request that rode in it.
  Callback<ByteSpan> on_reply;
  // Each later message from the last hop.
  Callback<ByteSpan> on_message;
  // It could not be built, or has broken. Nothing follows.
  Callback<> on_closed;

  // After `on_reply`. At most kMostHopMessage bytes.
  void send(ByteSpan message);

  // From now on every cell is one payload of kPayloadSize bytes, to or from the far side of a
  // rendezvous point. Call it inside the `on_reply` or `on_message` that reports the join.
  void carry_payloads();
  // The payload may be changed in place.
  Callback<MutableBytes> on_payload;
  // The place for the next payload. Fill all of it, then call `send_payload`.
  MutableBytes next_payload();
  void send_payload();
  // Whether a payload would leave soon. If not, it is still queued, and `on_writable` follows.
  bool writable() const;
  Callback<> on_writable;

  // The owner has waited too long for something: check the guard, and prefer other relays next.
  void suspect();
  const NodeId& last_hop() const;
};

}  // namespace lh
