#pragma once

#include <optional>
#include <string>

#include "base/allowance.h"
#include "link/link_handshake.h"

namespace lh {

// Tells the operator when links fail because the peer speaks other versions of the protocol, or
// hangs up. A peer's word is not the network's, so it must move no pin.
class VersionWatch {
 public:
  void dial_failed(const NodeId& peer, const LinkHandshake& handshake, Time now);
  void accept_failed(const LinkHandshake& handshake, Time now);
  void dial_worked() { forget(); }

  // Set from a dial that met another version, until one works, or that peer is out of reach too.
  const std::optional<std::string>& trouble() const { return trouble_; }
  // See Links::outdated.
  bool outdated() const;

 private:
  void forget();
  void warn(const std::string& text, Time now);

  std::optional<std::string> trouble_;
  // The last peer that spoke another version.
  std::optional<NodeId> witness_;
  unsigned hang_ups_ = 0;
  unsigned newer_in_a_row_ = 0;
  Allowance<> warnings_{10min, 1};
};

}  // namespace lh
