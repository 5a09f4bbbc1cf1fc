#pragma once

#include "base/callback.h"
#include "wire/cell.h"

namespace lh {

// A relay's end of a circuit, as the role that it was asked to play sees it. Destroying it closes
// the circuit, after the last few cells that were sent. A role destroys it on any message that is
// not legal at that point.
class Hop {
 public:
  virtual ~Hop() = default;

  // The first message is the handshake's reply, which the hop before awaits for 10 s at most.
  virtual void send(ByteSpan message) = 0;

  // After the first message. Sends the late signal, if the origin has asked for it and had none.
  virtual void say_late() {}
  virtual bool may_say_late() const { return false; }

  Callback<ByteSpan> on_message;
  // Also when the origin lets too much pile up unread.
  Callback<> on_closed;
};

}  // namespace lh
