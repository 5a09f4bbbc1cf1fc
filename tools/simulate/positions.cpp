#include "positions.h"

namespace lh::sim {
namespace {

using Purpose = PathRecord::Purpose;

// In the order of blame.
enum Position : std::uint8_t {
  kClientGuard,
  kHostGuard,
  kClientVanguard,
  kHostVanguard,
  kRendezvous,
  kPoint,
  kClientMiddle,
  kHostMiddle,
  kGuardToPoint,
  kVanguardToPoint,
  kMiddleToPoint,
  kElsewhere,
};
constexpr std::array<std::string_view, kElsewhere + 1> kNames{
    "client_guard",    "host_guard",    "client_vanguard", "host_vanguard",  "rendezvous",
    "point",           "client_middle", "host_middle",     "guard_to_point", "vanguard_to_point",
    "middle_to_point", "elsewhere"};

// For a guard, a vanguard and a middle.
using Side = std::array<Position, 3>;
constexpr Side kClients{kClientGuard, kClientVanguard, kClientMiddle};
constexpr Side kJoins{kHostGuard, kHostVanguard, kHostMiddle};
constexpr Side kToPoints{kGuardToPoint, kVanguardToPoint, kMiddleToPoint};

Position first_struck(const Cast& cast, const RequestRecord& visit, const PathRecord& path,
                      const Side& side) {
  Position first = kElsewhere;
  for (std::size_t hop = 0; hop < path.relays.size(); ++hop) {
    const auto struck = cast.struck_relays.find(path.relays[hop]);
    if (struck == cast.struck_relays.end() || !overlaps(struck->second, visit.due, visit.ended))
      continue;
    Position position = side.at(std::min(hop, side.size() - 1));
    if (hop + 1 == path.relays.size() && path.purpose != Purpose::kStem)
      position = path.purpose == Purpose::kPoint ? kPoint : kRendezvous;
    first = std::min(first, position);
  }
  return first;
}

// A host's circuit to a point does not say which of its services it is for, so any to the same
// relay and of the same colour is taken to be the visit's.
bool serves(const PathRecord& hosts, const PathRecord& clients) {
  if (hosts.purpose != clients.purpose || hosts.colour == clients.colour) return false;
  return hosts.purpose == Purpose::kPoint
             ? hosts.relays.back() == clients.relays.back() && hosts.at <= clients.at
             : hosts.cookie == clients.cookie;
}

Position position_of(const Cast& cast, const RequestRecord& visit) {
  Position first = kElsewhere;
  for (const PathRecord& own : visit.paths) {
    first = std::min(first, first_struck(cast, visit, own, kClients));
    if (first == kClientGuard || own.purpose == Purpose::kStem) continue;
    const Side& side = own.purpose == Purpose::kPoint ? kToPoints : kJoins;
    for (const Member* host : cast.services[visit.service.value()].hosts) {
      for (const PathRecord& path : host->history.paths) {
        if (serves(path, own)) first = std::min(first, first_struck(cast, visit, path, side));
      }
    }
  }
  return first;
}

}  // namespace

Json describe_positions(const Cast& cast, const Waits& waits) {
  std::map<std::string, std::map<std::string, std::size_t>> counts{{"failed", {}}, {"slow", {}}};
  for (const RequestRecord* visit : waits.requests("all")) {
    if (visit->paths.empty()) continue;
    ++counts[visit->outcome.empty() ? "slow" : "failed"]
            [std::string(kNames.at(position_of(cast, *visit)))];
  }
  return counts;
}

}  // namespace lh::sim
