#pragma once

#include <optional>
#include <string>

#include "base/allowance.h"

namespace lh {

// Tells the operator when links fail because the peer speaks another version of the protocol. No
// version is authenticated, so it changes nothing but the log and the status.
class VersionWatch {
 public:
  // See LinkHandshake::peer_version.
  void dial_failed(std::optional<std::uint8_t> version, Time now);
  void accept_failed(std::optional<std::uint8_t> version, Time now);
  void dial_worked();

  // Set from a dial that met another version, until one works.
  const std::optional<std::string>& trouble() const { return trouble_; }

 private:
  void warn(const std::string& text, Time now);

  std::optional<std::string> trouble_;
  unsigned hang_ups_ = 0;
  Allowance<> warnings_{10min, 1};
};

}  // namespace lh
