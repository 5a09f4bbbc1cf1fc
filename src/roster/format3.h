#pragma once

#include <optional>

#include "wire/chain.h"

// Reads the rosters that release 0.3.0 signed. These layouts are frozen, and earlier formats share
// those that they had too. Every node must make the same roster of the same signed one, so the
// migration may depend on nothing else, and must not change once released.
namespace lh::format3 {

inline constexpr std::uint8_t kVersion = 3;

struct Parameters {
  std::chrono::seconds period{};
  std::uint8_t k = 0;
  std::uint16_t first_ring_relays = 0;
  std::chrono::seconds settling{};
  std::chrono::seconds probation{};
  std::uint32_t most_weight = 0;
  bool private_addresses = false;
  bool shared_subnets = false;
  LH_FIELDS(period, k, first_ring_relays, settling, probation, most_weight, private_addresses,
            shared_subnets)
};

using Incarnation = ByteArray<8>;

struct Kin {
  Family family;
  std::uint32_t subnet4 = 0;
  std::uint32_t subnet6 = 0;
  LH_FIELDS(family, subnet4, subnet6)
};

struct RelayInfo {
  NodeId id;
  std::vector<Endpoint> addresses;
  DhPublic handshake_key;
  Incarnation incarnation{};
  SoftwareVersion version{};
  std::uint32_t weight = 0;
  Kin kin;
  Colour colour{};
  RelayClass relay_class{};
  bool meeting_point = false;
  bool guard = false;
  bool directory = false;
  WallTime listed{};
  std::optional<WallTime> down_since;
  Height named = 0;
  LH_FIELDS(id, addresses, handshake_key, incarnation, version, weight, kin, colour, relay_class,
            meeting_point, guard, directory, listed, down_since, named)
};

struct Ruling {
  NodeId id;
  bool barred = false;
  bool approved = false;
  std::optional<Family> family;
  RelayClass relay_class{};
  Colour colour{};
  LH_FIELDS(id, barred, approved, family, relay_class, colour)
};

struct RingMember {
  NodeId id;
  Incarnation incarnation{};
  Kin kin;
  LH_FIELDS(id, incarnation, kin)
};

enum class SeatMark : std::uint8_t { kComplete, kJoining, kBehind, kMaxValue = kBehind };

struct SeatRecord {
  Arc arc = 0;
  std::uint8_t seat = 0;
  SeatMark mark{};
  bool proven = false;
  Height joined = 0;
  // Absent in a record of format 2, where the removals say who holds it.
  std::optional<std::uint16_t> holder;
  LH_FIELDS(arc, seat, mark, proven, joined, holder)
};

struct TopUp {
  Digest seed;
  std::vector<RingMember> members;
  LH_FIELDS(seed, members)
};

struct RingRecord {
  Period period{};
  WallTime announced{};
  Digest seed;
  std::vector<RingMember> members;
  std::vector<std::uint16_t> removed;
  Height height = 0;
  std::vector<SeatRecord> seats;
  std::vector<TopUp> top_ups;
  LH_FIELDS(period, announced, seed, members, removed, height, seats, top_ups)
};

struct Commitment {
  NodeId authority;
  Digest digest;
  LH_FIELDS(authority, digest)
};

struct Draw {
  Height height = 0;
  std::vector<Period> periods;
  std::vector<Commitment> commitments;
  std::vector<RingMember> members;
  LH_FIELDS(height, periods, commitments, members)
};

struct RosterState {
  Height height = 0;
  WallTime time{};
  Parameters parameters;
  std::vector<AuthorityCard> authorities;
  std::vector<RelayInfo> relays;
  std::vector<Ruling> rulings;
  RelayAdmission admission{};
  std::optional<Draw> draw;
  std::optional<WallTime> recovered;
  std::vector<Carried> carried;
  // The last height that release 0.2.0 signed, or 0.
  Height migrated = 0;
  LH_FIELDS(height, time, parameters, authorities, relays, rulings, admission, draw, recovered,
            carried, migrated)
};

struct Snapshot {
  RosterState state;
  std::vector<RingRecord> rings;
  LH_FIELDS(state, rings)
};

wire::Snapshot migrate(const Snapshot& old);
// The migrated roster. Nothing unless `snapshot` has the digest `result`.
std::optional<wire::Snapshot> open_snapshot(ByteSpan snapshot, const Digest& result);
// That release's snapshot after an entry that changes only the time, and its digest.
std::pair<Bytes, Digest> advance(ByteSpan snapshot, WallTime time);

}  // namespace lh::format3
