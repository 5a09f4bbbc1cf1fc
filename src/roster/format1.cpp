#include "roster/format1.h"

#include "base/callback.h"
#include "roster/classes.h"
#include "roster/digests.h"
#include "roster/format3.h"
#include "roster/network_file.h"
#include "roster/ring.h"
#include "wire/stored.h"

namespace lh::format1 {
namespace {

// Frozen: these are the layouts of release 0.1.0.

using format3::Draw, format3::Incarnation, format3::Kin, format3::Parameters, format3::RingMember;

struct RelayInfo {
  NodeId id;
  std::vector<Endpoint> addresses;
  DhPublic handshake_key;
  Incarnation incarnation{};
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

struct RingRecord {
  Period period{};
  WallTime announced{};
  Digest seed;
  std::vector<RingMember> members;
  std::vector<std::uint16_t> removed;
  LH_FIELDS(period, announced, seed, members, removed)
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

format3::RelayInfo migrate(const RelayInfo& old) {
  return {.id = old.id,
          .addresses = old.addresses,
          .handshake_key = old.handshake_key,
          .incarnation = old.incarnation,
          .version = old.version,
          .weight = old.weight,
          .kin = old.kin,
          .colour = old.colour,
          .meeting_point = old.meeting_point,
          .guard = old.guard,
          .directory = old.directory,
          .listed = old.listed,
          .down_since = old.down_since};
}

// An acknowledgement was on k seats only, so any k of the founders' disks include one that has it.
// A later seat may not have caught up, and so is a newcomer, unless the arc cannot do without it.
lh::RingRecord with_newcomers(const lh::RingRecord& old, const lh::RosterState& state) {
  lh::RingRecord record = Ring(old).record();
  for (lh::SeatRecord& seat : record.seats) {
    if (std::ranges::count(record.seats, seat.arc, &lh::SeatRecord::arc) < state.parameters.k)
      seat.joined = state.height;
  }
  return record;
}

wire::Snapshot migrate(const Snapshot& old) {
  format3::Snapshot later{{.height = old.state.height,
                           .time = old.state.time,
                           .parameters = old.state.parameters,
                           .authorities = old.state.authorities,
                           .draw = old.state.draw}};
  for (const RelayInfo& relay : old.state.relays) later.state.relays.push_back(migrate(relay));
  for (const auto& [id, barred, approved, family] : old.state.rulings) {
    later.state.rulings.push_back({id, barred, approved, family});
  }
  for (const auto& [period, announced, seed, members, removed] : old.rings) {
    later.rings.push_back({period, announced, seed, members, removed});
  }
  wire::Snapshot snapshot = format3::migrate(later);
  snapshot.state.admission = admission_of(old.state.approved_only, snapshot.state.parameters);
  introduce_classes(snapshot.state);
  for (lh::RingRecord& ring : snapshot.rings) ring = with_newcomers(ring, snapshot.state);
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
