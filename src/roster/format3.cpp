#include "roster/format3.h"

#include "roster/digests.h"

namespace lh::format3 {
namespace {

lh::Parameters migrated(const Parameters& old) {
  return {.period = old.period,
          .k = old.k,
          .first_ring_relays = old.first_ring_relays,
          .settling = old.settling,
          .probation = old.probation,
          .most_weight = old.most_weight,
          .private_addresses = old.private_addresses,
          .shared_subnets = old.shared_subnets};
}

lh::Kin migrated(const Kin& old) { return {old.family, old.subnet4, old.subnet6}; }

lh::RelayInfo migrated(const RelayInfo& old) {
  return {.id = old.id,
          .addresses = old.addresses,
          .handshake_key = old.handshake_key,
          .incarnation = {old.incarnation},
          .version = old.version,
          .weight = old.weight,
          .capacity = std::max(old.weight, kAssumedCapacity),
          .kin = migrated(old.kin),
          .colour = old.colour,
          .relay_class = old.relay_class,
          .meeting_point = old.meeting_point,
          .guard = old.guard,
          .directory = old.directory,
          .listed = old.listed,
          .down_since = old.down_since};
}

lh::Ruling migrated(const Ruling& old) {
  return {old.id, old.barred, old.approved, old.family, old.relay_class, old.colour};
}

lh::RingMember migrated(const RingMember& old) {
  return {.id = old.id, .incarnation = {old.incarnation}, .kin = migrated(old.kin)};
}

lh::Commitment migrated(const Commitment& old) { return {old.authority, old.digest}; }

template <class Old>
auto migrated(const std::vector<Old>& list) {
  std::vector<decltype(migrated(list.front()))> result;
  result.reserve(list.size());
  for (const Old& old : list) result.push_back(migrated(old));
  return result;
}

lh::RingRecord migrated(const RingRecord& old, const RosterState& state) {
  lh::RingRecord ring{.period = old.period,
                      .announced = old.announced,
                      .seed = old.seed,
                      .members = migrated(old.members),
                      .removed = old.removed,
                      .height = old.height,
                      .width = static_cast<std::uint8_t>(2 * state.parameters.k - 1),
                      .unanimous = true};
  // Every acknowledgement reached the complete seats. The others become newcomers, and nobody
  // before them need have it.
  for (const SeatRecord& seat : old.seats) {
    const bool complete = seat.mark == SeatMark::kComplete;
    if (!complete) ring.seats.push_back({seat.arc, seat.seat, 0, lh::SeatRecord::kNobody});
    ring.seats.push_back({seat.arc, seat.seat, complete ? 0 : state.height, seat.holder});
  }
  for (const auto& [seed, members] : old.top_ups) ring.top_ups.push_back({seed, migrated(members)});
  return ring;
}

lh::RosterState migrated(const RosterState& old) {
  lh::RosterState state{.height = old.height,
                        .time = old.time,
                        .parameters = migrated(old.parameters),
                        .authorities = old.authorities,
                        .relays = migrated(old.relays),
                        .rulings = migrated(old.rulings),
                        .admission = old.admission,
                        .recovered = old.recovered,
                        .carried = old.carried,
                        .migrated = old.migrated};
  if (const auto& draw = old.draw) {
    state.draw = {draw->height, draw->periods, migrated(draw->commitments),
                  migrated(draw->members)};
  }
  return state;
}

}  // namespace

wire::Snapshot migrate(const Snapshot& old) {
  wire::Snapshot snapshot{migrated(old.state)};
  for (const RingRecord& ring : old.rings) snapshot.rings.push_back(migrated(ring, old.state));
  return snapshot;
}

std::optional<wire::Snapshot> open_snapshot(ByteSpan snapshot, const Digest& result) {
  const auto old = checked_snapshot<Snapshot>(snapshot, result);
  if (!old) return std::nullopt;
  return migrate(*old);
}

std::pair<Bytes, Digest> advance(ByteSpan snapshot, WallTime time) {
  return snapshot_at<Snapshot>(snapshot, time);
}

}  // namespace lh::format3
