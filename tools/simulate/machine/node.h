#pragma once

#include <map>

#include "base/endpoint.h"
#include "base/log.h"
#include "machine/dice.h"
#include "machine/file.h"
#include "machine/meter.h"

namespace lh::sim {

class Machine;

// Faults that no real machine has. Each breaks a promise, to show that its check can fail.
struct Sabotage {
  // A bit changes in what it writes to a Unix socket.
  bool flips_bits = false;
  bool logs_callers = false;
  // A client sends each request on two streams.
  bool repeats_requests = false;
  // A host takes no notice of a revocation, or shares its services unasked.
  bool skips_revocations = false;
  bool shares = false;
  // No directory takes a descriptor that it has signed.
  bool spoils_descriptors = false;
  // A host believes no descriptor, and so never learns that its keys are superseded.
  bool ignores_descriptors = false;
};

// What outlasts a process: its place, its address, its disk and its luck.
struct Node {
  using Records = std::map<Bytes, Bytes>;

  Machine& machine;
  std::uint32_t number = 0;
  Role role = Role::kRelay;
  Dice dice;
  std::map<std::string, File> files;
  std::map<std::string, Records> stores;
  // How often its kernel has started anew. A killed process does not change that.
  std::uint32_t boots = 0;
  // While it is off, nothing that it writes reaches its disk or a socket.
  bool on = true;
  // What its kernel tells a program that asks. Only a cut stops its packets.
  bool has_routes = true;
  Sabotage sabotage;
  std::function<void(log::Level, std::string_view line)> on_log;
  // See HelloCopier.
  using Introduce = std::function<void(ByteSpan request)>;
  bool copies_hellos = false;
  std::function<void(ByteSpan request, const Introduce&)> on_introduction;
  // If any, its connections seem to come from so many public subnets.
  std::uint32_t subnets = 0;

  // In 10.0.0.0/8.
  Endpoint address(std::uint16_t port = 0) const;
  static std::optional<std::uint32_t> number_at(const Endpoint& address);
};

// Says whose code this real thread is running, for the calls that are given no Loop: randomness,
// files, the log, and the arithmetic that is charged.
class Acting {
 public:
  explicit Acting(Node& node);
  Acting(const Acting&) = delete;
  Acting& operator=(const Acting&) = delete;
  ~Acting();

  static Node& node();

 private:
  Node* before_;
};

// To the acting node's thread.
void charge(Duration work);

}  // namespace lh::sim
