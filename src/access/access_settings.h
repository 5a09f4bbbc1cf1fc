#pragma once

#include "access/proxy_dial.h"
#include "config/arguments.h"
#include "crypto/signing.h"

namespace lh {

// What a bridge's operator hands out: "TRANSPORT IP:PORT COLOUR ID KEY=VALUE...".
struct BridgeLine {
  std::string method;
  Endpoint address;
  NodeId id;
  // As the transport takes them: "KEY=VALUE;KEY=VALUE".
  std::string arguments;
};

// How a client or a host may reach the network.
struct AccessSettings {
  bool allows_port(std::uint16_t port) const;

  std::optional<Endpoint> source;
  // Ranges, with both ends. Empty for any port.
  std::vector<std::pair<std::uint16_t, std::uint16_t>> ports;
  std::optional<UpstreamProxy> proxy;
  std::vector<BridgeLine> bridges;
  std::vector<std::string> transport_program;
  // In place of that: the SOCKS5 port of a transport that somebody else runs.
  std::optional<Endpoint> transport_proxy;
  // The operator means to go without some of these, which the state folder has used.
  bool forget_route = false;
  // The folder is on loan, so its route is left for `note_route` once the loan is final.
  bool on_trial = false;
};

// Throws UsageError.
AccessSettings read_access(const Setting& arguments);
// With its password.
std::string url_of(const UpstreamProxy& proxy);

}  // namespace lh
