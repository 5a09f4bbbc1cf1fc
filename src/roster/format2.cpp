#include "roster/format2.h"

#include "roster/digests.h"
#include "roster/format3.h"

namespace lh::format2 {
namespace {

// Frozen: these are the layouts of release 0.2.0.

using format3::Draw, format3::Parameters, format3::RelayInfo, format3::RingMember, format3::Ruling,
    format3::SeatMark;

struct SeatRecord {
  Arc arc = 0;
  std::uint8_t seat = 0;
  SeatMark mark{};
  bool proven = false;
  Height joined = 0;
  LH_FIELDS(arc, seat, mark, proven, joined)
};

struct RingRecord {
  Period period{};
  WallTime announced{};
  Digest seed;
  std::vector<RingMember> members;
  std::vector<std::uint16_t> removed;
  Height height = 0;
  std::vector<SeatRecord> seats;
  LH_FIELDS(period, announced, seed, members, removed, height, seats)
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
  LH_FIELDS(height, time, parameters, authorities, relays, rulings, admission, draw, recovered)
};

struct Snapshot {
  RosterState state;
  std::vector<RingRecord> rings;
  LH_FIELDS(state, rings)
};

}  // namespace

std::pair<Bytes, Digest> advance(ByteSpan snapshot, WallTime time) {
  return snapshot_at<Snapshot>(snapshot, time);
}

std::optional<wire::Snapshot> open_snapshot(ByteSpan snapshot, const Digest& result) {
  const auto old = checked_snapshot<Snapshot>(snapshot, result);
  if (!old) return std::nullopt;
  const RosterState& state = old->state;
  format3::Snapshot migrated{{state.height, state.time, state.parameters, state.authorities,
                              state.relays, state.rulings, state.admission, state.draw,
                              state.recovered}};
  migrated.state.migrated = state.height;
  for (const RingRecord& ring : old->rings) {
    migrated.rings.push_back(
        {ring.period, ring.announced, ring.seed, ring.members, ring.removed, ring.height});
    for (const SeatRecord& seat : ring.seats) {
      migrated.rings.back().seats.push_back(
          {seat.arc, seat.seat, seat.mark, seat.proven, seat.joined});
    }
  }
  return format3::migrate(migrated);
}

}  // namespace lh::format2
