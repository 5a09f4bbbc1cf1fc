#include "circuit/visit_circuits.h"

namespace lh {
namespace {

// A relay that has just died is found out before the lookup ends, and another is drawn. Few are,
// since a vanguard could fail each one until it is its own.
constexpr int kMostForks = 3;

}  // namespace

// A new trunk doubles the cost of a try. A setback says nothing against the vanguard under strain,
// and little if it has been heard since. But a thin line is strained for good, and a vanguard may
// be slow, so one gets only a few tries.
bool VisitCircuits::keeps_trunk() {
  if (!trunk_ || blame_ == Blame::kVanguard) return false;
  if (trunk_works_ || blame_ == Blame::kLaterHop) return true;
  if (origin_.strained(colour_)) return ++tries_in_strain_ % (kMostForks + 1) != 0;
  // Any later hop would have been called late.
  if (blame_ == Blame::kUnexplained && origin_.roster().has_started(Capability::kSteady) &&
      origin_.ready_stems(colour_) > 0)
    return false;
  return origin_.in_crowd() && trunk_->vanguard_heard() > std::exchange(trunk_taken_, Time::max());
}

void VisitCircuits::follow(Circuit& circuit) {
  circuit.set_rank(rank_);
  // A signal has come through the vanguard, so the next try keeps that. Otherwise a hop further on
  // could ask for vanguard after vanguard.
  circuit.on_delay = lifetime_.guard([this, &circuit](std::optional<std::size_t> position) {
    if (trunk_ && circuit.path()[1] == trunk_->path()[1])
      blame_ = !position       ? Blame::kUnexplained
               : position == 1 ? Blame::kVanguard
                               : Blame::kLaterHop;
    if (position != 2) return;
    offered_->middles.strike(circuit.path()[2]);
    offered_->points.strike(circuit.path()[2]);
    if (proven_ == circuit.path()[2]) proven_ = {};
  });
}

std::unique_ptr<Circuit> VisitCircuits::take_from_stock(const NodeId& unwanted_end) {
  OfferedRelays& middles = offered_->middles;
  if (keeps_trunk()) {
    auto forked = origin_.fork(colour_, trunk_, wire::Forward{},
                               middles.again(origin_.settled(), unwanted_end));
    if (forked && forked->last_hop() != unwanted_end) {
      middles.add(forked->last_hop());
      follow(*forked);
      return forked;
    }
  }
  const NodeId vanguard = trunk_ ? trunk_->path()[1] : NodeId{};
  Stem stem = blame_ == Blame::kVanguard ? origin_.stem_around(colour_, unwanted_end, vanguard)
                                         : origin_.stem(colour_, unwanted_end, vanguard);
  trunk_ = std::move(stem.trunk);
  blame_ = Blame::kNoDelay;
  trunk_taken_ = origin_.loop().now();
  if (!trunk_) return std::move(stem.circuit);
  // The stem's own middle then carries nothing, and only its trunk is used.
  if (const RelayInfo* again = middles.again(origin_.settled(), unwanted_end)) {
    stem.circuit = origin_.fork(colour_, trunk_, wire::Forward{}, again);
    if (!stem.circuit) return origin_.no_circuit(colour_);
  }
  middles.add(stem.circuit->last_hop());
  follow(*stem.circuit);
  return std::move(stem.circuit);
}

void VisitCircuits::drop() {
  stem_ = {};
  meeting_ = {};
  trunk_.reset();
  ride_ = Ride::kNone;
  set_trunk_works(false);
}

void VisitCircuits::prepare_ride(const NodeId& seat) {
  hold(stem_, take_from_stock(seat));
  ride_ = Ride::kPrepared;
}

std::unique_ptr<Circuit> VisitCircuits::lookup_stem(const NodeId& unwanted_end) {
  if (ride_ == Ride::kPrepared) {
    ride_ = Ride::kLeft;
    if (stem_.circuit) return hand_over(stem_);
  }
  const bool first = !trunk_ || blame_ == Blame::kVanguard;
  // The stem that waits for the introduction is a step ahead of any new one.
  if (blame_ == Blame::kLaterHop && stem_.circuit && stem_.circuit->last_hop() != unwanted_end) {
    auto ahead = hand_over(stem_);
    fork(stem_);
    return ahead;
  }
  auto stem = take_from_stock(unwanted_end);
  if (first) {
    fork(stem_);
    fork(meeting_);
  }
  return stem;
}

void VisitCircuits::fork(Spare& spare, const RelayInfo* relay) {
  ++spare.forks;
  spare.cookie = origin_.random().draw<wire::Cookie>();
  if (&spare == &meeting_) {
    return hold(spare, origin_.fork(colour_, trunk_, wire::Await{spare.cookie}, relay));
  }
  OfferedRelays& middles = offered_->middles;
  hold(spare, origin_.fork(colour_, trunk_, wire::Forward{}, middles.again(origin_.settled())));
  if (spare.circuit) middles.add(spare.circuit->last_hop());
}

void VisitCircuits::hold(Spare& spare, std::unique_ptr<Circuit> circuit) {
  spare.circuit = std::move(circuit);
  if (!spare.circuit) return;
  spare.due = origin_.loop().now() + spare.circuit->patience();
  spare.circuit->on_message = [&spare](ByteSpan /*illegal*/) { spare.circuit.reset(); };
  follow(*spare.circuit);
  spare.circuit->on_late = [this, &spare](std::size_t position) {
    if (position == 1) {
      spare.due = origin_.loop().now();
      return;
    }
    if (spare.forks < kMostForks && origin_.hedger(colour_).allow()) fork(spare);
  };
  spare.circuit->on_closed = [this, &spare] {
    if (&spare == &stem_) lost_connection(*spare.circuit);
    spare.circuit.reset();
    if (spare.forks < kMostForks) fork(spare);
  };
}

bool VisitCircuits::is_of_use(Spare& spare) const {
  if (!spare.circuit) return false;
  Circuit& circuit = *spare.circuit;
  if (circuit.built() || origin_.loop().now() < spare.due || circuit.strained()) return true;
  circuit.suspect();
  spare.circuit.reset();
  return false;
}

std::unique_ptr<Circuit> VisitCircuits::hand_over(Spare& spare) {
  spare.circuit->on_message = nullptr;
  spare.circuit->on_closed = nullptr;
  spare.circuit->on_late = nullptr;
  return std::move(spare.circuit);
}

VisitCircuits::Rendezvous VisitCircuits::rendezvous() {
  OfferedRelays& offered = offered_->points;
  const auto listed = [this] { return origin_.settled().find(meeting_.circuit->last_hop()); };
  // The try after a ride needs no new trunk, since the descriptor has just come by this one.
  if (ride_ == Ride::kLeft) {
    ride_ = Ride::kNone;
    if (!stem_.circuit) fork(stem_);
  }
  if (!is_of_use(stem_)) hold(stem_, take_from_stock({}));
  const RelayInfo* again = offered.again(origin_.settled());
  const RelayInfo* proven = origin_.settled().find(proven_);
  if (proven != nullptr && blame_ == Blame::kLaterHop && !meeting_.circuit) again = proven;
  if (again != nullptr || !is_of_use(meeting_) || listed() == nullptr) fork(meeting_, again);
  if (!meeting_.circuit) {
    // Its pins are no longer of use, so the next try must not start from it.
    stem_.circuit.reset();
    return {};
  }
  const RelayInfo& relay = *listed();
  offered.add(relay.id);
  return {hand_over(meeting_), relay.id, relay.handshake_key, meeting_.cookie};
}

std::unique_ptr<Circuit> VisitCircuits::connect(const NodeId& point, wire::HopRole request) {
  return origin_.connect(
      colour_, point, std::move(request), std::nullopt, [this](const NodeId& unwanted_end) {
        const bool fits = stem_.circuit && stem_.circuit->last_hop() != unwanted_end;
        return fits ? hand_over(stem_) : take_from_stock(unwanted_end);
      });
}

}  // namespace lh
