#pragma once

#include <list>

#include "circuit/visit_circuits.h"
#include "session/handshake.h"

namespace lh {

// A rendezvous, with every hello that has named it. A host joins a rendezvous once, for whichever
// hello reaches it first, so attempts that share one add no join to its work.
struct MeetingPlace {
  // A greeting is tried against each.
  static constexpr std::size_t kMostHellos = 4;

  struct Hello {
    std::optional<ClientHandshake> handshake;
    // Since when a point or the host has had it, unless no join can come of that.
    std::optional<Time> taken;
  };

  // Nothing unless the greeting answers one of them.
  std::optional<Established> finish(ByteSpan greeting) const;
  // When the last was taken that may yet be joined.
  std::optional<Time> last_taken() const;

  VisitCircuits::Rendezvous rendezvous;
  // One outlasts its attempt, since the host may still come to it.
  std::list<Hello> hellos;
};

}  // namespace lh
