#include "directory/seat.h"

#include <utility>

namespace lh {
namespace {

// A service that is still waiting renews it.
constexpr Duration kComplaintLife = 10s;

}  // namespace

ArcSeat::ArcSeat(const SeatContext& context, const wire::ArcName& arc, const Lineage& lineage)
    : context_(context),
      arc_(arc),
      lineage_(lineage),
      since_(context.scheduler.now()),
      complaints_(2 * context.rings.k() - 1) {
  const auto& farewell = lineage.inherited();
  if (!farewell) return;
  const auto legacy = std::ranges::find(farewell->seats, arc, &Shelf::Legacy::arc);
  if (legacy == farewell->seats.end()) return;
  sure_for_ = legacy->sure_for;
  copied_at_ = legacy->copied_at;
  current_ = legacy->current;
}

std::optional<ArcSeat::Basis> ArcSeat::basis() const {
  const RosterView& view = context_.rings.view();
  const RingPtr ring = view->ring(arc_.ring.period);
  const auto naming = lineage_.naming();
  if (!naming || !ring || !ring->sits_on(context_.id, arc_.index)) return std::nullopt;
  return Basis{*naming, epoch_of(view->height()), ring->seed()};
}

bool ArcSeat::sure() const {
  return sure_for_ && sure_for_ == basis() && context_.shelf.readable() &&
         !context_.rings.view().forked();
}

void ArcSeat::review() {
  found();
  current_ = current_ || sure();
  const auto present = basis();
  const auto seating = context_.rings.seating(arc_);
  if (seating) note_joiners(*seating);
  if (!present || !seating || !seating->binding ||
      (sure() && !seating->find(context_.id)->awaits_lift())) {
    return catch_up_.reset();
  }
  if (catch_up_ && catch_up_->seating() == *seating) return;
  const bool copied = copied_at_ == seating->generation ||
                      (sure() && seating->is(context_.id, SeatMark::kComplete));
  catch_up_ = std::make_unique<CatchUp>(context_, *seating, copied, current_);
  catch_up_->on_progress = [this, sure_for = *present] {
    sure_for_ = sure_for;
    current_ = true;
    copied_at_ = catch_up_->seating().generation;
    context_.shelf.set_once_sure(arc_);
    on_change();
  };
}

// Only those of this epoch: what the disk saw of an earlier one may be of another branch.
void ArcSeat::note_joiners(const Seating& seating) {
  const Height epoch_began = first_height(epoch_of(context_.rings.view()->height()));
  for (std::size_t index = 0; index < seating.seats.size(); ++index) {
    const SeatState& seat = seating.seats[index];
    if (seat.joined <= epoch_began) continue;
    context_.shelf.note_joiner({arc_, static_cast<std::uint8_t>(index), seat.id, seat.joined});
  }
}

// Nothing of a ring can have been stored before it was announced.
void ArcSeat::found() {
  const RingPtr ring = context_.rings.view()->ring(arc_.ring.period);
  const auto founder = ring ? ring->founding_incarnation(context_.id, arc_.index) : std::nullopt;
  if (!founder) return;
  const auto present = basis();
  const Height announced = ring->record().height;
  const bool unbroken =
      present && present->naming <= announced && present->epoch == epoch_of(announced);
  if (unbroken) sure_for_ = present;
  if (unbroken || context_.shelf.records(*founder)) context_.shelf.set_once_sure(arc_);
}

std::optional<wire::Term> ArcSeat::term(const Seating& seating) const {
  const bool joined =
      seating.is(context_.id, SeatMark::kJoining) && copied_at_ == seating.generation;
  if (!sure() || !(joined || seating.is(context_.id, SeatMark::kComplete))) return std::nullopt;
  return seating.term();
}

void ArcSeat::missed(const Seating& seating, wire::SeatSet seats) {
  for (std::size_t index = 0; index < complaints_.size(); ++index) {
    if ((seats & seat_bit(index)) == 0) continue;
    complaints_[index] = {seating.generation, context_.scheduler.now() + kComplaintLife};
  }
  if (seats != 0) on_change();
}

bool ArcSeat::complains_of(const Seating& seating, std::size_t index) const {
  const auto& [generation, until] = complaints_[index];
  return generation == seating.generation && context_.scheduler.now() < until;
}

void ArcSeat::add_requests(std::vector<SeatRequest>& requests, bool has_room,
                           std::optional<Time> failing_since) const {
  const RosterRings& rings = context_.rings;
  const auto seating = rings.seating(arc_);
  if (!seating) return;
  const bool is_sure = sure();
  const bool complete = seating->is(context_.id, SeatMark::kComplete);
  const bool caught_up =
      catch_up_ && catch_up_->done() && catch_up_->seating().generation == seating->generation;
  // It takes k complete seats to have the dead ones marked, and so replaced.
  const auto live = std::ranges::count_if(seating->seats, [&](const SeatState& seat) {
    return seat.mark == SeatMark::kComplete && !rings.is_down(seat.id);
  });
  const bool rejoins = has_room || std::cmp_less(live, rings.k());
  const bool gives_up =
      failing_since && context_.scheduler.now() >=
                           std::max(*failing_since, since_) + rings.calendar().removal_delay();
  for (std::size_t index = 0; index < seating->seats.size(); ++index) {
    const SeatState& seat = seating->seats[index];
    const auto request = [&](SeatMark mark) {
      const SeatChange change{arc_.index, static_cast<std::uint8_t>(index), mark};
      requests.push_back({arc_.ring.period, seating->generation, change});
    };
    if (seat.id == context_.id && gives_up) request(SeatMark::kBehind);
    if (!is_sure) continue;
    if (seat.id == context_.id) {
      if (seat.mark == SeatMark::kBehind && rejoins) request(SeatMark::kJoining);
      if (seat.awaits_lift() && caught_up) request(SeatMark::kComplete);
    } else if (complete && seat.mark != SeatMark::kBehind &&
               (complains_of(*seating, index) || context_.rings.is_long_down(seat.id))) {
      request(SeatMark::kBehind);
    }
  }
}

}  // namespace lh
