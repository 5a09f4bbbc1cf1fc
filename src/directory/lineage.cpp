#include "directory/lineage.h"

#include <utility>

#include "wire/codec.h"

namespace lh {

Lineage::Lineage(const RosterRings& rings, Shelf& shelf, Memo* memo, const NodeId& id,
                 Incarnation incarnation)
    : rings_(rings),
      shelf_(shelf),
      memo_(memo),
      id_(id),
      incarnation_(incarnation),
      inherited_(shelf.farewell()) {
  const auto left = memo != nullptr ? wire::decode<Testament>(memo->read()) : std::nullopt;
  if (!left || !shelf.began_at(left->stamp)) return;
  inherited_ = left->farewell;
  last_named_ = left->farewell.incarnation;
  least_rank_ = left->least_rank;
}

Height Lineage::rank() const {
  const RosterView& view = rings_.view();
  return view.forked() ? view.chain().rank() : view->height();
}

// A farewell can be copied, so its heir must wait to be named. A memo has only one heir.
std::optional<Incarnation> Lineage::named() const {
  if (rings_.naming(id_, incarnation_)) return incarnation_;
  const bool stands_in = last_named_ && rank() >= least_rank_ && rings_.naming(id_, *last_named_);
  return stands_in ? last_named_ : std::nullopt;
}

std::optional<Height> Lineage::naming() const {
  const auto incarnation = named();
  return incarnation ? rings_.naming(id_, *incarnation) : std::nullopt;
}

void Lineage::note(Legacies seats) {
  const bool new_roster = !noted_ || noted_->first != rank();
  noted_ = {rank(), shelf_.stamp()};
  if (memo_ == nullptr) return;
  if (new_roster) {
    std::vector<std::optional<Seating>> seatings;
    for (const wire::ArcName& arc : rings_.arcs_of(id_)) seatings.push_back(rings_.seating(arc));
    if (seatings != seatings_ || std::ranges::count(seatings, std::optional<Seating>()) > 0)
      least_rank_ = std::max(least_rank_, rank());
    seatings_ = std::move(seatings);
  }
  if (const auto incarnation = named()) last_named_ = incarnation;
  const auto& stamp = shelf_.stamp();
  if (!last_named_ || !stamp || !shelf_.readable()) return memo_->write({});
  memo_->write(wire::encode(Testament{*stamp, least_rank_, {*last_named_, std::move(seats)}}));
}

void Lineage::leave(Legacies seats) {
  if (Memo* memo = std::exchange(memo_, nullptr)) memo->write({});
  for (Shelf::Legacy& seat : seats) seat.current = false;
  // Otherwise a farewell that the disk has may still serve the next process.
  const auto incarnation = named() ? named() : last_named_;
  if (incarnation && shelf_.readable()) shelf_.set_farewell({*incarnation, std::move(seats)});
}

}  // namespace lh
