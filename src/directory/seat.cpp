#include "directory/seat.h"

namespace lh {
namespace {

// A service that is still waiting renews it.
constexpr Duration kComplaintLife = 10s;

}  // namespace

ArcSeat::ArcSeat(const SeatContext& context, const wire::ArcName& arc, Incarnation incarnation)
    : context_(context),
      arc_(arc),
      incarnation_(incarnation),
      since_(context.scheduler.now()),
      complaints_(2 * context.rings.k() - 1) {}

bool ArcSeat::sure() const {
  const RingPtr ring = context_.rings.view()->ring(arc_.ring.period);
  return sure_for_ && sure_for_->first == naming() && ring && sure_for_->second == ring->seed() &&
         ring->sits_on(context_.id, arc_.index) && context_.shelf.readable() &&
         !context_.rings.view().forked();
}

void ArcSeat::review() {
  found();
  const auto named = naming();
  const auto seating = context_.rings.seating(arc_);
  if (!named || !seating || !seating->binding || !seating->has(context_.id) ||
      (sure() && !seating->is(context_.id, SeatMark::kJoining))) {
    return catch_up_.reset();
  }
  if (catch_up_ && catch_up_->seating() == *seating) return;
  catch_up_ = std::make_unique<CatchUp>(context_, *seating, copied_at_ == seating->generation);
  catch_up_->on_progress = [this, sure_for = std::pair(*named, seating->seed)] {
    sure_for_ = sure_for;
    copied_at_ = catch_up_->seating().generation;
    context_.shelf.set_once_sure(arc_);
    on_change();
  };
}

// Nothing of a ring can have been stored before it was announced.
void ArcSeat::found() {
  const RingPtr ring = context_.rings.view()->ring(arc_.ring.period);
  const auto founder = ring ? ring->founding_incarnation(context_.id, arc_.index) : std::nullopt;
  if (!founder) return;
  const auto named = naming();
  const bool unbroken = named && *named <= ring->record().height;
  if (unbroken) sure_for_ = {*named, ring->seed()};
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

void ArcSeat::add_requests(std::vector<SeatRequest>& requests, bool has_room) const {
  const auto seating = context_.rings.seating(arc_);
  if (!seating || !sure()) return;
  const bool complete = seating->is(context_.id, SeatMark::kComplete);
  const bool caught_up =
      catch_up_ && catch_up_->done() && catch_up_->seating().generation == seating->generation;
  for (std::size_t index = 0; index < seating->seats.size(); ++index) {
    const SeatState& seat = seating->seats[index];
    const auto request = [&](SeatMark mark) {
      const SeatChange change{arc_.index, static_cast<std::uint8_t>(index), mark};
      requests.push_back({arc_.ring.period, seating->generation, change});
    };
    if (seat.id == context_.id) {
      if (seat.mark == SeatMark::kBehind && has_room) request(SeatMark::kJoining);
      if (seat.mark == SeatMark::kJoining && caught_up) request(SeatMark::kComplete);
    } else if (complete && seat.mark != SeatMark::kBehind &&
               (complains_of(*seating, index) || context_.rings.is_long_down(seat.id))) {
      request(SeatMark::kBehind);
    }
  }
}

}  // namespace lh
