#pragma once

#include <string>

#include "keys/config.h"
#include "machine/machine.h"

// scenarios/README.md describes these. Times count from when the traffic is in full.
namespace lh::sim {

// The place of a group in the scenario. Nothing is all of them.
using Among = std::optional<std::size_t>;

struct MachineGroup {
  std::string name;
  std::size_t count = 1;
  Hardware hardware;
  std::size_t authorities = 0;
  std::size_t relays = 0;
  std::size_t hosts = 0;
  std::size_t services = 0;
  std::size_t clients = 0;
  double relay_mbit = 0;
  bool relays_share_roster = false;
  std::size_t clients_per_process = 4000;
  std::size_t host_threads = 1;
  double host_mbit = 0;
  double wrong_clocks = 0.2;
  // The place of the group whose services each of these hosts runs too.
  std::optional<std::size_t> copies;
  Precedence precedence = Precedence::kNewcomer;
  bool shared = false;
  bool is_private = false;
  // Of its hosts, if not during the warm-up.
  std::optional<Duration> start;
};

struct Traffic {
  enum class Kind : std::uint8_t { kVisits, kDead, kChats, kDownloads, kFlood, kFetches };
  Kind kind = Kind::kVisits;
  std::string name;
  double rate = 0;
  std::size_t count = 0;
  std::size_t subnets = 0;
  bool keeps_trunks = false;
  std::vector<double> sizes;
  std::vector<double> weights;
  Duration at{};
  Duration until{};
  Among from;
  Among to;
};

struct FaultPlan {
  enum class Kind : std::uint8_t {
    kCut,
    kLine,
    kFreeze,
    kKill,
    kChurn,
    kSabotage,
    kSplit,
    kCopy,
    kRevoke,
    kThrottle
  };
  enum class Promise : std::uint8_t {
    kFetchable,
    kFresh,
    kStreams,
    kLogs,
    kReplies,
    kErrors,
    kOnce,
    kEntries,
    kRevoked,
    kAlone
  };
  Kind kind = Kind::kCut;
  Duration at{};
  std::optional<Duration> until;
  Among machines;
  // Nothing is all of them.
  std::optional<Role> role;
  std::optional<std::size_t> count;
  double share = 1;
  bool empties_disk = false;
  // Whether requests from or to its victims are counted apart.
  bool apart = true;
  Line line;
  // A throttled node runs for this share of each cycle.
  double running = 1;
  Duration cycle{};
  Promise promise = Promise::kFetchable;
};

struct Goal {
  // Either a path in the report, or a group and a measure.
  std::string value;
  std::string group;
  std::string measure;
  Duration at{};
  Duration until{};
  bool each_slice = false;
  std::optional<double> at_least;
  std::optional<double> at_most;
};

struct Scenario {
  std::string name;
  Duration duration{};
  // With `measuring`, in which authorities measure the relays, and no other node has started.
  Duration warm_up{};
  Duration measuring{};
  Duration lead_in{};
  std::chrono::seconds period{};
  Duration rollover{};
  std::optional<Duration> settling;
  std::size_t mtu = 1500;
  bool bbr = false;
  bool hello_in_lookup = false;
  // Between any two sites.
  std::vector<std::vector<Duration>> round_trips;
  std::vector<MachineGroup> machines;
  std::vector<Traffic> traffic;
  std::vector<FaultPlan> faults;
  std::vector<Goal> goals;

  // Throws UsageError, with the line. The file's stem is the name.
  static Scenario parse(std::string_view text, const Path& file);
};

inline constexpr std::array<std::string_view, kRoles> kRoleNames{"authority", "relay", "host",
                                                                 "client"};
inline constexpr std::array<std::string_view, 10> kPromiseNames{
    "fetchable", "fresh", "streams", "logs",    "replies",
    "errors",    "once",  "entries", "revoked", "alone"};

}  // namespace lh::sim
