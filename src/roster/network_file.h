#pragma once

#include "base/files.h"
#include "wire/roster.h"

namespace lh {

// How many of that many authorities must sign, and how many may fail or lie.
constexpr std::size_t quorum_of(std::size_t authorities) { return authorities * 2 / 3 + 1; }
constexpr std::size_t faults_of(std::size_t authorities) {
  return authorities - quorum_of(authorities);
}
// "needs 3 of 4, survives 1".
std::string describe_quorum(std::size_t authorities);

// For one machine: private addresses, no rule on subnets, and a short probation. The first ring
// waits for `relays`.
Parameters test_parameters(std::size_t relays, std::chrono::seconds period = 4h);

// Until the authorities vote otherwise.
constexpr RelayAdmission first_admission(const Parameters& parameters) {
  return parameters.private_addresses ? RelayAdmission::kAll : RelayAdmission::kCapped;
}

// Whether a relay or an authority may have this address.
bool dialable(const Endpoint& address, const Parameters& parameters);

// An [[authority]] table, as `authority init` prints it.
std::string format_card(const AuthorityCard& card);
// Throws UsageError.
AuthorityCard load_card(const Path& path);

// network.toml: the roster at height 0, and all that a node needs to join. It stays good when
// authorities are replaced, for as long as one that it names can be reached.
struct NetworkFile {
  // In order of id.
  std::vector<AuthorityCard> authorities;
  Parameters parameters;
  // Pinnable relays that a node with no roster can ask for one. They are no part of the id, so
  // they can be renewed. Each learns the address of whoever asks, so the fingerprint covers them.
  std::vector<AuthorityCard> fallbacks;
  static constexpr std::size_t kMostFallbacks = 256;

  // Each throws UsageError for a network that could not work. A file's fallbacks are left out
  // unless it begins with the fingerprint that covers them.
  static NetworkFile create(std::vector<AuthorityCard> cards, const Parameters& parameters);
  static NetworkFile load(const Path& path);
  static NetworkFile parse(std::string_view text, const std::string& name);

  std::string to_toml() const;
  // Names the network. Every signature of an authority covers it.
  Digest id() const;
  // What people compare, in groups of hexadecimal digits. With no fallbacks it is the id.
  std::string fingerprint() const;
};

}  // namespace lh
