#include "dirstore/arc_record.h"

#include "directory/lease.h"

namespace lh {
namespace {

// On an earlier release's ring, too few disks store each generation to tell an old roster by.
bool trusts_roster(const SeatContext& context, const Seating& seating) {
  return !seating.unanimous || context.rings.lists(context.id, context.incarnation);
}

// Whether its label may have sealed a membership that a recovery entry has left out.
bool may_have_forgotten(const SeatContext& context, const Seating& seating, Generation labelled) {
  if (!context.rings.predates_recovery(seating.arc.ring) ||
      labelled < ring_of(context, seating).record().height) {
    return false;
  }
  const Epoch sure_in = epoch_of(sure_at(context, seating).value_or(0));
  return sure_in <= epoch_of(labelled) && sure_in < epoch_of(seating.generation);
}

}  // namespace

const Ring& ring_of(const SeatContext& context, const Seating& seating) {
  return *context.rings.view()->ring(seating.arc.ring.period);
}

void note_generation(const SeatContext& context, const Seating& seating) {
  const DescriptorStore::ArcRecord* saved =
      context.descriptors.saved_record(seating.arc, seating.seed);
  if (saved != nullptr && saved->generation >= seating.generation) return;
  DescriptorStore::ArcRecord record = context.descriptors.record(seating.arc, seating.seed);
  if (record.generation >= seating.generation || !trusts_roster(context, seating)) return;
  record.generation = seating.generation;
  std::erase_if(record.memberships, [&](const wire::Membership& members) {
    return epoch_of(members.generation) == epoch_of(seating.generation);
  });
  record.memberships.push_back(
      {seating.generation, ring_of(context, seating).histories(seating.arc.index)});
  context.descriptors.set_record(record);
}

void note_sure(const SeatContext& context, const Seating& seating) {
  DescriptorStore::ArcRecord record = context.descriptors.record(seating.arc, seating.seed);
  record.sure_at = seating.generation;
  std::erase_if(record.memberships, [&](const wire::Membership& members) {
    return epoch_of(members.generation) < epoch_of(seating.generation);
  });
  context.descriptors.set_record(record);
}

std::optional<Generation> sure_at(const SeatContext& context, const Seating& seating) {
  const DescriptorStore& descriptors = context.descriptors;
  if (const auto stored = descriptors.record(seating.arc, seating.seed).sure_at) return stored;
  if (!descriptors.was_sure_before_upgrade(seating.arc)) return std::nullopt;
  // A seat that was not complete at the upgrade must not seem to have caught up since.
  const SeatState* seat = seating.find(context.id);
  if (seat == nullptr || seat->joined > 0) return 0;
  return first_height(descriptors.sure_epoch_before_upgrade(seating.arc, seating.seed));
}

std::optional<wire::DiskState> disk_state(const SeatContext& context, const Seating& seating) {
  note_generation(context, seating);
  const DescriptorStore& descriptors = context.descriptors;
  DescriptorStore::ArcRecord record = descriptors.record(seating.arc, seating.seed);
  if (record.generation > seating.generation || !descriptors.readable() ||
      !trusts_roster(context, seating) || context.scheduler.now() < context.started + kStartPause) {
    return std::nullopt;
  }
  std::erase_if(record.memberships, [&](const wire::Membership& members) {
    return epoch_of(members.generation) == epoch_of(seating.generation);
  });
  const Period period = seating.arc.ring.period;
  if (const auto labelled = context.label.inherited(period)) {
    if (context.rings.view()->height() < *labelled) return std::nullopt;
    // Nobody can read a membership with no seats.
    if (may_have_forgotten(context, seating, *labelled))
      record.memberships.emplace_back().generation = *labelled;
  }
  const DescriptorStore::ArcRecord* saved = descriptors.saved_record(seating.arc, seating.seed);
  const bool sealed = (saved != nullptr && saved->generation >= seating.generation) ||
                      context.label.covers(period, seating.generation);
  return wire::DiskState{sure_at(context, seating), sealed, descriptors.incarnations(),
                         std::move(record.memberships)};
}

}  // namespace lh
