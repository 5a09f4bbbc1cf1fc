#include "dirstore/seat.h"

#include "dirstore/arc_record.h"

namespace lh {

std::optional<ArcSeat::Tenure> ArcSeat::tenure(const std::optional<Seating>& seating) const {
  const SeatState* own = seating && seating->binding ? seating->find(context_.id) : nullptr;
  if (!seating || own == nullptr) return std::nullopt;
  return Tenure{own->joined, epoch_of(seating->generation)};
}

bool ArcSeat::sure() const {
  if (!sure_for_ || !context_.descriptors.readable()) return false;
  const auto seating = context_.rings.seating(arc_);
  if (!seating || sure_for_ != tenure(seating)) return false;
  if (has_founders_disk_) return true;
  // Until its disk says that it has caught up, a restart would make it a newcomer again, or an
  // emptied founder.
  const DescriptorStore::ArcRecord* saved = context_.descriptors.saved_record(arc_, seating->seed);
  return saved != nullptr && saved->sure_at >= sure_for_->joined;
}

// Nothing of a ring can have been stored before it was announced.
bool ArcSeat::founded_ring() const {
  const RingPtr ring = context_.rings.view()->ring(arc_.ring.period);
  return ring->founding_incarnation(context_.id, arc_.index) == context_.incarnation &&
         !context_.rings.predates_recovery(arc_.ring);
}

void ArcSeat::review() {
  const auto seating = context_.rings.seating(arc_);
  const auto present = tenure(seating);
  if (!seating || !present) return catch_up_.reset();
  note_generation(context_, *seating);
  if (sure_for_ == present) return catch_up_.reset();
  if (catch_up_ && catch_up_->seating() == *seating) return;
  const Task become_sure = [this, present, seating = *seating] {
    sure_for_ = present;
    const auto founder = ring_of(context_, seating).founding_incarnation(context_.id, arc_.index);
    has_founders_disk_ = present->joined == 0 &&
                         (std::ranges::count(context_.descriptors.incarnations(), founder) > 0 ||
                          context_.descriptors.was_sure_before_upgrade(arc_));
    note_sure(context_, seating);
  };
  if (founded_ring()) return become_sure();
  catch_up_ = std::make_unique<CatchUp>(context_, *seating);
  catch_up_->on_done = become_sure;
}

}  // namespace lh
