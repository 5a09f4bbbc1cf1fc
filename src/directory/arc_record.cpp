#include "directory/arc_record.h"

#include "directory/lease.h"

namespace lh {
namespace {

// On an earlier release's ring, too few disks store each generation to tell an old roster by.
bool trusts_roster(const SeatContext& context, const Seating& seating) {
  return !seating.unanimous || context.rings.lists(context.id, context.incarnation);
}

}  // namespace

void note_generation(const SeatContext& context, const Seating& seating) {
  Shelf::ArcRecord record = context.shelf.record(seating.arc, seating.seed);
  if (record.generation >= seating.generation || !trusts_roster(context, seating)) return;
  record.generation = seating.generation;
  if (seating.has(context.id)) {
    std::erase_if(record.memberships, [&](const wire::Membership& members) {
      return epoch_of(members.generation) == epoch_of(seating.generation);
    });
    record.memberships.push_back({seating.generation, seating.seats});
  }
  context.shelf.set_record(record);
}

void note_sure(const SeatContext& context, const Seating& seating) {
  Shelf::ArcRecord record = context.shelf.record(seating.arc, seating.seed);
  record.sure_at = seating.generation;
  std::erase_if(record.memberships, [&](const wire::Membership& members) {
    return epoch_of(members.generation) < epoch_of(seating.generation);
  });
  context.shelf.set_record(record);
}

std::optional<Generation> sure_at(const SeatContext& context, const Seating& seating) {
  const Shelf& shelf = context.shelf;
  if (const auto stored = shelf.record(seating.arc, seating.seed).sure_at) return stored;
  // A founder may have crashed before it heard of its ring.
  const RingPtr ring = context.rings.view()->ring(seating.arc.ring.period);
  const auto founder =
      ring ? ring->founding_incarnation(context.id, seating.arc.index) : std::nullopt;
  if ((founder && shelf.served_in(*founder)) || shelf.was_sure_before_upgrade(seating.arc))
    return 0;
  return std::nullopt;
}

std::optional<wire::DiskState> disk_state(const SeatContext& context, const Seating& seating) {
  note_generation(context, seating);
  const Shelf& shelf = context.shelf;
  Shelf::ArcRecord record = shelf.record(seating.arc, seating.seed);
  const RingPtr ring = context.rings.view()->ring(seating.arc.ring.period);
  // There is no going back from a ring's first generation, so a full disk need not store that.
  const bool stored = shelf.saved_generation(seating.arc, seating.seed) >= seating.generation ||
                      (ring && seating.generation == ring->record().height);
  if (!stored || record.generation > seating.generation || !shelf.readable() ||
      !trusts_roster(context, seating) || context.scheduler.now() < context.started + kStartPause) {
    return std::nullopt;
  }
  std::erase_if(record.memberships, [&](const wire::Membership& members) {
    return epoch_of(members.generation) == epoch_of(seating.generation);
  });
  return wire::DiskState{sure_at(context, seating), std::move(record.memberships)};
}

}  // namespace lh
