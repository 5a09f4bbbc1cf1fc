#pragma once

#include "circuit/circuit.h"

namespace lh {

// A blind hello that rides with one question to one seat, the first time that is sent.
struct Passenger {
  NodeId seat;
  Bytes question;
  Bytes sealed;
  // The seat has shown a descriptor. With its IntroReply comes the circuit, which now ends at the
  // seat. It runs just before the question is answered, or never.
  Callback<ByteSpan, std::unique_ptr<Circuit>> on_arrived;
};

}  // namespace lh
