#include "roster/format1.h"

#include "base/callback.h"
#include "roster/classes.h"
#include "roster/digests.h"
#include "roster/network_file.h"
#include "roster/ring.h"
#include "wire/stored.h"

namespace lh::format1 {
namespace {

// Frozen: these are the layouts of release 0.1.0.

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
  Incarnation incarnation;
  SoftwareVersion version{};
  std::uint32_t weight = 0;
  Kin kin;
  Colour colour{};
  bool meeting_point = false;
  bool guard = false;
  bool directory = false;
  WallTime listed{};
  std::optional<WallTime> down_since;
  LH_FIELDS(id, addresses, handshake_key, incarnation, version, weight, kin, colour, meeting_point,
            guard, directory, listed, down_since)
};

struct Ruling {
  NodeId id;
  bool barred = false;
  bool approved = false;
  std::optional<Family> family;
  LH_FIELDS(id, barred, approved, family)
};

struct RingMember {
  NodeId id;
  Incarnation incarnation;
  Kin kin;
  LH_FIELDS(id, incarnation, kin)
};

struct RingRecord {
  Period period{};
  WallTime announced{};
  Digest seed;
  std::vector<RingMember> members;
  std::vector<std::uint16_t> removed;
  LH_FIELDS(period, announced, seed, members, removed)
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
  bool approved_only = false;
  std::optional<Draw> draw;
  LH_FIELDS(height, time, parameters, authorities, relays, rulings, approved_only, draw)
};

struct Snapshot {
  RosterState state;
  std::vector<RingRecord> rings;
  LH_FIELDS(state, rings)
};

// A stored update always holds a snapshot, which was the second kind of body.
struct Update {
  wire::Header head;
  wire::Certificate certificate;
  std::vector<wire::Handover> handovers;
  std::uint8_t kind = 0;
  Bytes snapshot;
  LH_FIELDS(head, certificate, handovers, kind, snapshot)
};

struct StoredRoster {
  static constexpr std::string_view kFormat = "roster 1";
  WallTime reached{};
  std::int64_t offset = 0;
  Bytes update;
  LH_FIELDS(reached, offset, update)
};

struct SetAdmission {
  bool approved_only = false;
  LH_FIELDS(approved_only)
};

struct StoredMotions {
  static constexpr std::string_view kFormat = "motions 1";
  std::vector<std::variant<wire::ReplaceAuthority, wire::BarRelay, wire::ApproveRelay,
                           wire::SetFamily, SetAdmission>>
      motions;
  LH_FIELDS(motions)
};

// The migration.

RelayAdmission admission_of(bool approved_only, const lh::Parameters& parameters) {
  return approved_only ? RelayAdmission::kApprovedOnly : first_admission(parameters);
}

lh::Parameters migrate(const Parameters& old) {
  return {.period = old.period,
          .k = old.k,
          .first_ring_relays = old.first_ring_relays,
          .settling = old.settling,
          .probation = old.probation,
          .most_weight = old.most_weight,
          .private_addresses = old.private_addresses,
          .shared_subnets = old.shared_subnets};
}

lh::Kin migrate(const Kin& old) { return {old.family, old.subnet4, old.subnet6}; }

lh::RelayInfo migrate(const RelayInfo& old) {
  return {.id = old.id,
          .addresses = old.addresses,
          .handshake_key = old.handshake_key,
          .incarnation = old.incarnation,
          .version = old.version,
          .weight = old.weight,
          .kin = migrate(old.kin),
          .colour = old.colour,
          .meeting_point = old.meeting_point,
          .guard = old.guard,
          .directory = old.directory,
          .listed = old.listed,
          .down_since = old.down_since};
}

lh::Ruling migrate(const Ruling& old) { return {old.id, old.barred, old.approved, old.family}; }

lh::RingMember migrate(const RingMember& old) {
  return {.id = old.id, .incarnation = old.incarnation, .kin = migrate(old.kin)};
}

lh::Commitment migrate(const Commitment& old) { return {old.authority, old.digest}; }

template <class Old>
auto migrate(const std::vector<Old>& list) {
  std::vector<decltype(migrate(list.front()))> migrated;
  migrated.reserve(list.size());
  for (const Old& old : list) migrated.push_back(migrate(old));
  return migrated;
}

// An acknowledgement was on k seats only, so any k of the founders' disks include one that has it.
// A later seat may not have caught up, and so joins, unless the arc could not recover without it.
lh::RingRecord migrate(const RingRecord& old, const lh::Parameters& parameters) {
  const Ring ring({.period = old.period,
                   .announced = old.announced,
                   .seed = old.seed,
                   .members = migrate(old.members),
                   .removed = old.removed},
                  parameters.seats());
  std::vector<SeatChange> lifts;
  for (std::size_t index = 0; index < ring.arcs(); ++index) {
    const auto arc = static_cast<Arc>(index);
    const std::vector<SeatState> seats = ring.states(arc);
    if (std::ranges::count(seats, SeatMark::kComplete, &SeatState::mark) >= parameters.k) continue;
    for (std::size_t seat = 0; seat < seats.size(); ++seat) {
      lifts.push_back({arc, static_cast<std::uint8_t>(seat), SeatMark::kComplete});
    }
  }
  return ring.marked(lifts, 0).record();
}

lh::RosterState migrate(const RosterState& old) {
  lh::RosterState state{.height = old.height,
                        .time = old.time,
                        .parameters = migrate(old.parameters),
                        .authorities = old.authorities,
                        .relays = migrate(old.relays),
                        .rulings = migrate(old.rulings)};
  state.admission = admission_of(old.approved_only, state.parameters);
  introduce_classes(state);
  if (const auto& draw = old.draw) {
    state.draw = {draw->height, draw->periods, migrate(draw->commitments), migrate(draw->members)};
  }
  return state;
}

wire::Snapshot migrate(const Snapshot& old) {
  wire::Snapshot snapshot{migrate(old.state)};
  for (const RingRecord& ring : old.rings) {
    snapshot.rings.push_back(migrate(ring, snapshot.state.parameters));
  }
  return snapshot;
}

}  // namespace

Digest network_id(const std::vector<AuthorityCard>& authorities, const lh::Parameters& parameters) {
  // A parameter that is added later fails to compile here, since the id would not cover it.
  const auto& [period, k, relays, settling, probation, weight, addresses, subnets] = parameters;
  Bytes file = wire::encode(authorities);
  append(file, wire::encode(
                   Parameters{period, k, relays, settling, probation, weight, addresses, subnets}));
  return hash("network", {wire::encode(kVersion), file});
}

std::pair<Bytes, Digest> advance(ByteSpan snapshot, WallTime time) {
  return snapshot_at<Snapshot>(snapshot, time);
}

std::optional<wire::Snapshot> open_snapshot(ByteSpan snapshot, const Digest& result) {
  const auto old = checked_snapshot<Snapshot>(snapshot, result);
  if (!old) return std::nullopt;
  return migrate(*old);
}

std::optional<RosterFile> restore_roster(const Path& path) {
  const auto stored = wire::restore_if_in_format<StoredRoster>(path);
  if (!stored) return std::nullopt;
  const auto old = wire::decode<Update>(stored->update);
  if (!old) wire::throw_damaged(path);
  const wire::Update update{{old->head, old->certificate, old->handovers}, old->snapshot};
  return RosterFile{{stored->reached, stored->offset}, wire::encode(update)};
}

std::optional<std::vector<wire::Motion>> restore_motions(const Path& path,
                                                         const lh::Parameters& parameters) {
  const auto stored = wire::restore_if_in_format<StoredMotions>(path);
  if (!stored) return std::nullopt;
  const Overloaded migrated{
      [&](const SetAdmission& old) -> wire::Motion {
        return wire::SetAdmission{admission_of(old.approved_only, parameters)};
      },
      [](const auto& same) -> wire::Motion { return same; }};
  std::vector<wire::Motion> motions;
  motions.reserve(stored->motions.size());
  for (const auto& motion : stored->motions) motions.push_back(std::visit(migrated, motion));
  return motions;
}

}  // namespace lh::format1
