#include "roster/snapshot.h"

#include "roster/digests.h"
#include "roster/format1.h"
#include "roster/format2.h"
#include "roster/format3.h"
#include "wire/codec.h"

namespace lh {
namespace {

std::optional<wire::Snapshot> decode_snapshot(const wire::Header& head, ByteSpan bytes) {
  if (head.version == format1::kVersion) return format1::open_snapshot(bytes, head.result);
  if (head.version == format2::kVersion) return format2::open_snapshot(bytes, head.result);
  if (head.version == format3::kVersion) return format3::open_snapshot(bytes, head.result);
  return checked_snapshot<wire::Snapshot>(bytes, head.result);
}

}  // namespace

RosterPtr open_snapshot(const wire::Header& head, ByteSpan bytes) {
  auto snapshot = decode_snapshot(head, bytes);
  if (!snapshot) return nullptr;
  std::vector<RingPtr> rings;
  for (RingRecord& record : snapshot->rings) {
    rings.push_back(std::make_shared<Ring>(std::move(record)));
  }
  return std::make_shared<Roster>(std::move(snapshot->state), std::move(rings));
}

Bytes snapshot_of(const RosterState& state, const std::vector<RingPtr>& rings) {
  wire::Snapshot snapshot{state};
  for (const RingPtr& ring : rings) snapshot.rings.push_back(ring->record());
  return wire::encode(snapshot);
}

}  // namespace lh
