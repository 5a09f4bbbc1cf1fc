#include "guard/unfit_record.h"

#include "crypto/hash.h"
#include "roster/rulings.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr std::size_t kMostPins = 64;

std::vector<NodeId> ids_of(const Pins& pins) {
  std::vector<NodeId> ids;
  for (const PinnedRelays* list :
       {&pins.guards.front(), &pins.guards.back(), &pins.vanguards, &pins.third_hops}) {
    for (const PinnedRelays::Pin& pin : list->pins) ids.push_back(pin.id);
  }
  ids.resize(std::min(ids.size(), kMostPins));
  return ids;
}

std::uint32_t digest_of_ids(const std::vector<NodeId>& ids) {
  return load<std::uint32_t>(hash("pins", {wire::encode(ids)}).bytes);
}

}  // namespace

UnfitRecord::UnfitRecord(Scheduler& scheduler, const Path& state)
    : scheduler_(scheduler), path_(state / "unfit") {
  const auto label = read_label(path_);
  Bytes stored = wire::encode(entry_);
  if (label && from_hex(*label, stored)) {
    entry_ = wire::decode<Entry>(stored).value();
  } else {
    write();
  }
}

std::vector<NodeId> UnfitRecord::newer_than(const Roster& roster, const Pins& pins) const {
  if (roster.height() >= entry_.height) return {};
  const std::vector<NodeId> ids = ids_of(pins);
  if (digest_of_ids(ids) != entry_.digest) return {};
  std::vector<NodeId> unfit;
  for (std::size_t i = 0; i < ids.size(); ++i) {
    if ((entry_.unfit >> i & 1) != 0) unfit.push_back(ids[i]);
  }
  return unfit;
}

bool UnfitRecord::note(const Roster& roster, const Pins& pins) {
  if (roster.height() < std::max<Height>(pins.height, 1) || !newer_than(roster, pins).empty())
    return false;
  const std::vector<NodeId> ids = ids_of(pins);
  Entry next{roster.height()};
  for (std::size_t i = 0; i < ids.size(); ++i) {
    const RelayInfo* relay = roster.find(ids[i]);
    if (relay == nullptr || !relay->guard || is_banned(roster, ids[i]))
      next.unfit |= std::uint64_t{1} << i;
  }
  if (next.unfit != 0) next.digest = digest_of_ids(ids);
  if (next.unfit == entry_.unfit && next.digest == entry_.digest) return false;
  entry_ = next;
  write();
  return true;
}

// A disk that refuses even this refuses the roster too, which is logged.
void UnfitRecord::write() {
  run_on_disk(
      scheduler_, [path = path_, text = to_hex(wire::encode(entry_))] { write_label(path, text); },
      [](const auto& /*failure*/) {});
}

}  // namespace lh
