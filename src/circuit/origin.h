#pragma once

#include "circuit/circuit.h"
#include "circuit/courier.h"
#include "link/workers.h"

namespace lh {

// What clients and hosts share: the roster, guards, links, and pools of ready circuits.
class Origin {
 public:
  enum class Kind { kClient, kHost };
  struct Options {
    Kind kind = Kind::kClient;
    NetworkFile network;
    Path state;
    std::optional<Endpoint> source;
    // Hosts at high risk: pin the third hop too, and add one more after it.
    bool pin_third_hop = false;
    // Threads for handshakes, besides the loop's.
    std::size_t threads = 0;
  };

  Origin(Loop& loop, Options options);

  Loop& loop();
  Random& random();
  Workers& workers();
  RosterView& roster();
  // Fetches newer roster entries now, because a directory has shown that there are some.
  void refresh_roster();

  // Whether it has a roster and a stem of each colour that it needs; if not, why not.
  std::optional<std::string> trouble() const;
  // Trouble has ended: at the start, after an outage, or after waking from sleep.
  Callback<> on_ready;
  Json status() const;

  // Extends a stem of that colour to `last`, with the request in its handshake. It returns at once;
  // every failure comes as `on_closed`. There is one attempt and no time limit: see Dial.
  std::unique_ptr<Circuit> connect(Colour colour, const NodeId& last, wire::HopRole request);

  // A circuit that waits at a rendezvous point, whose next message is the service's greeting. It
  // may still be under construction. The circuit is null if no path can be picked.
  struct Rendezvous {
    std::unique_ptr<Circuit> circuit;
    NodeId relay;
    wire::Cookie cookie;
  };
  Rendezvous rendezvous(Colour colour);

  // Asks directories through one stem, and hedges on others.
  std::unique_ptr<Courier> courier(Colour colour);

  // How long this node should wait, before hedging, for a step that takes `round_trips` link round
  // trips. It is learned from the node's own circuits.
  Duration patience(double round_trips) const;
  // Whether a hedge may start now. Hedges are capped, and back off under overload.
  [[nodiscard]] bool may_hedge();

  // Stems that are ready now.
  std::size_t ready_stems(Colour colour) const;
};

}  // namespace lh
