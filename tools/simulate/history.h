#pragma once

#include <deque>
#include <map>
#include <nlohmann/json.hpp>
#include <variant>

#include "crypto/blinding.h"
#include "crypto/hash.h"
#include "crypto/signing.h"
#include "proxy/failure.h"
#include "wire/hop.h"
#include "wire/instance.h"
#include "wire/roster.h"

// What the nodes were asked and what they answered. The report and the checks see nothing else.
namespace lh::sim {

using Span = std::pair<Time, Time>;

inline bool overlaps(const std::vector<Span>& spans, Time from, Time until) {
  return std::ranges::any_of(
      spans, [&](const Span& span) { return span.first <= until && from <= span.second; });
}

// A circuit that an origin began to use.
struct PathRecord {
  enum class Purpose : std::uint8_t { kStem, kPoint, kRendezvous };

  PathRecord(Time now, Colour behind, const wire::HopRole& role, std::vector<NodeId> path)
      : at(now), colour(behind), relays(std::move(path)) {
    if (std::holds_alternative<wire::ToIntroPoint>(role)) purpose = Purpose::kPoint;
    if (const auto* await = std::get_if<wire::Await>(&role)) cookie = await->cookie;
    if (const auto* join = std::get_if<wire::Join>(&role)) cookie = join->cookie;
    if (cookie) purpose = Purpose::kRendezvous;
  }

  Time at;
  Colour colour;
  Purpose purpose = Purpose::kStem;
  std::vector<NodeId> relays;
  std::optional<wire::Cookie> cookie;
};

// A visit, a chat's message, a download or a fetch.
struct RequestRecord {
  // Its place in the scenario's traffic.
  std::size_t traffic = 0;
  std::optional<std::uint32_t> service;
  bool wrong_clock = false;
  // As in its crowd::Request.
  std::uint64_t nonce = 0;
  Time due;
  Time first_byte = Time::max();
  Time ended = Time::max();
  // Empty for success. It names a constant.
  std::string_view outcome = "unfinished";
  // If it failed or was slow after a fault had struck a relay: all that its client began meanwhile.
  std::vector<PathRecord> paths;
};

struct Version {
  Period period{};
  std::uint64_t revision = 0;
  Digest digest;
};

struct AcknowledgementRecord {
  std::uint32_t service = 0;
  Time at;
  Version version;
  Duration took{};
};

struct FetchRecord {
  std::uint32_t service = 0;
  Time began;
  Time ended;
  // Of each period that may be in force, as its client's roster had them when it began.
  std::map<ArcOfPeriod, std::vector<SeatHistory>> seats;
  std::variant<Version, Fault> answer;
  // If the service has several hosts, and the descriptor could be read.
  std::optional<std::vector<wire::Instance>> instances;
};

// A host has begun to run a service.
struct RunRecord {
  std::uint32_t service = 0;
  Time began;
  wire::InstanceId id;
};

// A host's backend has read a request.
struct DeliveryRecord {
  std::uint64_t nonce = 0;
  Time at;
  bool opens_stream = false;
};

// A host has told its operator that the client with that node's number is shut out.
struct RevocationRecord {
  std::uint32_t service = 0;
  std::uint32_t client = 0;
  Time at;
};

struct FloodRecord {
  std::size_t traffic = 0;
  // As `flood` prints it. Null if it never ended.
  nlohmann::ordered_json ledger;
};

// One node's, which only its own machine writes.
struct History {
  std::deque<RequestRecord> requests;
  std::vector<AcknowledgementRecord> acknowledgements;
  std::uint64_t unacknowledged = 0;
  std::vector<FetchRecord> fetches;
  std::deque<FloodRecord> floods;
  // For a host: its circuits to points, and those joins that crossed a struck relay.
  std::deque<PathRecord> paths;
  // For a host whose services have others too.
  std::vector<RunRecord> runs;
  std::deque<DeliveryRecord> deliveries;
  std::vector<RevocationRecord> revocations;
  // For a relay.
  NodeId id;
  std::map<ArcOfPeriod, std::vector<Span>> sure;
  std::vector<Time> emptied;
  std::uint64_t log_lines = 0;
  std::vector<std::string> leaks;
  // When it was dead, frozen or cut off.
  std::vector<Span> out;
  // Those in which it ran, and was cut off from some or all of the others.
  std::vector<Span> cuts;
  // From when its requests count apart.
  Time apart_from = Time::max();
};

}  // namespace lh::sim
