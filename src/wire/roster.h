#pragma once

#include <variant>

#include "base/endpoint.h"
#include "base/time.h"
#include "crypto/address.h"
#include "crypto/blinding.h"
#include "crypto/dh.h"
#include "crypto/hash.h"
#include "wire/extensions.h"
#include "wire/parameters.h"

// What the roster holds, and the signed chain that carries it. See docs/protocol/roster.md.
namespace lh {

inline constexpr std::uint8_t kRosterVersion = 4;
inline constexpr std::size_t kMostRelays = 8192;
inline constexpr std::size_t kMostAuthorities = 16;
inline constexpr std::size_t kMostCarried = 4096;
// In kB/s, as all weights are: 10 Gbit/s.
inline constexpr std::uint32_t kHighestWeight = 1'250'000;
// What a relay is taken to carry in a network that has yet to be measured.
inline constexpr std::uint32_t kAssumedCapacity = 2500;
// The longest encoded wire::Update.
inline constexpr std::size_t kLongestUpdate = std::size_t{6} << 20;

// The number of an entry. The network file is height 0. Its leading digits are the epoch, as in
// ZooKeeper's transaction ids, so an entry of a later epoch outranks every one before.
using Height = std::uint64_t;
// How often the operators have had to restart the chain with a recovery entry.
using Epoch = std::uint32_t;
inline constexpr Height kHeightsInEpoch = 1'000'000'000'000;
constexpr Epoch epoch_of(Height height) { return static_cast<Epoch>(height / kHeightsInEpoch); }
// That of the recovery entry which begins it.
constexpr Height first_height(Epoch epoch) { return epoch * kHeightsInEpoch; }

// Names one process of a relay. It is drawn at each start.
using Incarnation = Tagged<struct IncarnationRole, 8>;
// An operator. All zeros for a relay that names none.
using Family = Tagged<struct FamilyRole, 12>;
// Major, minor and patch.
using SoftwareVersion = ByteArray<3>;
// The stretch of a ring that ends at the founding member with this rank.
using Arc = std::uint16_t;
// Answers count only at one generation of an arc: see roster/generation.h.
using Generation = Height;

// Fixed when a network is founded. roster/calendar.h derives the times from `period`.
struct Parameters {
  std::chrono::seconds period = 4h;
  // An arc outlasts the loss of k-1 seats.
  std::uint8_t k = 3;
  std::uint16_t first_ring_relays = 12;
  // From an entry until origins act on its changes to the relays: see SettledRoster.
  std::chrono::seconds settling = 5min;
  // From a relay's listing until it may have a class. A vote can override this and the next.
  std::chrono::seconds probation = 24h;
  // The cap on a weight, in kB/s. This is for a file that omits it: a new one has kHighestWeight.
  std::uint32_t most_weight = 12'500;
  // Exemptions for test networks.
  bool private_addresses = false;
  bool shared_subnets = false;
  LH_FIELDS(period, k, first_ring_relays, settling, probation, most_weight, private_addresses,
            shared_subnets)
  bool operator==(const Parameters&) const = default;

  // An arc has the usual number, unless its ring has too few families, or is large: see Ring.
  std::size_t usual_seats() const { return 3 * std::size_t{k} - 2; }
  std::size_t most_seats() const { return 3 * std::size_t{k}; }
  std::size_t fewest_seats() const { return 2 * std::size_t{k} - 1; }
};

struct AuthorityCard {
  NodeId id;
  std::vector<Endpoint> addresses;
  LH_FIELDS(id, addresses)
  auto operator<=>(const AuthorityCard&) const = default;
};

// What makes two relays one family. A zero matches nothing.
struct Kin {
  Family family;
  // The first 16 bits of an IPv4 address plus 65,536, and the first 32 of an IPv6 address.
  std::uint32_t subnet4 = 0;
  std::uint32_t subnet6 = 0;
  LH_FIELDS(family, subnet4, subnet6)
  bool operator==(const Kin&) const = default;
};

enum class RelayClass : std::uint8_t { kNone, kPinnable, kVisible, kMaxValue = kVisible };

struct RelayInfo {
  NodeId id;
  // One or two, to be tried in order.
  std::vector<Endpoint> addresses;
  DhPublic handshake_key;
  Incarnation incarnation;
  SoftwareVersion version{};
  // The least of the next two and the network's cap. 0 if it lacks a required capability.
  std::uint32_t weight = 1;
  std::uint32_t capacity = kAssumedCapacity;
  // The most that it says it will send, or 0.
  std::uint32_t declared = 0;
  // Whether `capacity` is the authorities' finding, and not a first guess.
  bool measured = false;
  Kin kin;
  // Of a pinnable relay. Neither changes once it has a class: see roster/classes.h.
  Colour colour{};
  RelayClass relay_class = RelayClass::kNone;
  // What the authorities allow it to be, besides a middle.
  bool meeting_point = false;
  bool guard = false;
  bool directory = false;
  WallTime listed{};
  std::optional<WallTime> down_since;
  Capabilities capabilities;
  // The relay's own word, copied from its description.
  wire::Extensions<> extensions;
  // The authorities' word. It is kept apart, since an older authority copies any extension.
  wire::Extensions<> attributes;
  LH_FIELDS(id, addresses, handshake_key, incarnation, version, weight, capacity, declared,
            measured, kin, colour, relay_class, meeting_point, guard, directory, listed, down_since,
            capabilities, extensions, attributes)
  bool operator==(const RelayInfo&) const = default;

  bool up() const { return !down_since; }
};

// What the authorities have voted about one relay, listed or not.
struct Ruling {
  NodeId id;
  bool barred = false;
  bool approved = false;
  // Replaces the family that the relay declares.
  std::optional<Family> family;
  // Those that it had when it was dropped, which it gets again if it comes back.
  RelayClass relay_class = RelayClass::kNone;
  Colour colour{};
  LH_FIELDS(id, barred, approved, family, relay_class, colour)
  bool operator==(const Ruling&) const = default;
};

// A relay as it was when a ring was announced.
struct RingMember {
  NodeId id;
  Incarnation incarnation;
  Kin kin;
  LH_FIELDS(id, incarnation, kin)
};

// One seat of one arc.
struct SeatState {
  NodeId id;
  // The height at which that relay got it. 0 for a founder, which had nothing to copy.
  Height joined = 0;
  LH_FIELDS(id, joined)
  bool operator==(const SeatState&) const = default;
};

// One relay's time in a seat.
struct SeatHolder {
  NodeId id;
  // As in SeatState.
  Height joined = 0;
  // The one that its ring names, from before it got the seat.
  Incarnation incarnation;
  LH_FIELDS(id, joined, incarnation)
  bool operator==(const SeatHolder&) const = default;
};
// The present holder first. It ends with the founder, unless the earliest have been forgotten.
using SeatHistory = std::vector<SeatHolder>;

struct SeatRecord {
  // For `holder`: the seat is empty, or its holders until the next record have been forgotten.
  static constexpr std::uint16_t kNobody = 0xffff;

  Arc arc = 0;
  std::uint8_t seat = 0;
  Height joined = 0;
  // The member that holds it. Absent only in a migrated record, where the removals say that.
  std::optional<std::uint16_t> holder;
  LH_FIELDS(arc, seat, joined, holder)
};

// Directories that a later draw added to a ring, to succeed members that leave.
struct TopUp {
  Digest seed;
  // In order of id. One that was removed before may be among them.
  std::vector<RingMember> members;
  LH_FIELDS(seed, members)
};

struct RingRecord {
  Period period{};
  WallTime announced{};
  Digest seed;
  // The founders, in order of id.
  std::vector<RingMember> members;
  // Indexes into `members` and then those of `top_ups`, in the order of removal.
  std::vector<std::uint16_t> removed;
  // At which it was announced.
  Height height = 0;
  // In order, the last few holders of each seat, oldest first. Founders are left out.
  std::vector<SeatRecord> seats;
  std::vector<TopUp> top_ups;
  // How many seats each arc has.
  std::uint8_t width = 0;
  // A release before 0.4.0 drew it, whose acknowledgements needed every seat.
  bool unanimous = false;
  LH_FIELDS(period, announced, seed, members, removed, height, seats, top_ups, width, unanimous)
};

// An authority's promise of its share of a seed.
struct Commitment {
  NodeId authority;
  Digest digest;
  LH_FIELDS(authority, digest)
};

// Rings, or top-ups of rings, whose members are fixed and whose seed is not yet known.
struct Draw {
  Height height = 0;
  std::vector<Period> periods;
  std::vector<Commitment> commitments;
  std::vector<RingMember> members;
  LH_FIELDS(height, periods, commitments, members)
};

// Which relays the authorities list.
enum class RelayAdmission : std::uint8_t { kCapped, kApprovedOnly, kAll, kMaxValue = kAll };

// The start of a motion's digest.
using MotionId = Tagged<struct MotionRole, 8>;

// When a motion was last carried.
struct Carried {
  MotionId motion;
  Height height = 0;
  LH_FIELDS(motion, height)
};

// All of a roster but its rings.
struct RosterState {
  Height height = 0;
  WallTime time{};
  Parameters parameters;
  // Those that sign the next entry. These three lists are in order of id.
  std::vector<AuthorityCard> authorities;
  std::vector<RelayInfo> relays;
  std::vector<Ruling> rulings;
  RelayAdmission admission = RelayAdmission::kAll;
  std::optional<Draw> draw;
  // The time of the last recovery entry.
  std::optional<WallTime> recovered;
  // The last kMostCarried, oldest first, for authorities that were away.
  std::vector<Carried> carried;
  // The last height that release 0.2.0 signed, or 0.
  Height migrated = 0;
  // In order of key. Read them through roster/parameters.h.
  std::vector<VotedParameter> voted;
  wire::Extensions<> attributes;
  LH_FIELDS(height, time, parameters, authorities, relays, rulings, admission, draw, recovered,
            carried, migrated, voted, attributes)
};

// An arc of an announced ring.
struct ArcOfPeriod {
  Period period{};
  Arc arc = 0;
  LH_FIELDS(period, arc)
  auto operator<=>(const ArcOfPeriod&) const = default;
};

// What a relay tells the authorities of its seats.
struct SeatHealth {
  std::vector<ArcOfPeriod> sure;
  bool cannot_store = false;
  LH_FIELDS(sure, cannot_store)
};

}  // namespace lh
