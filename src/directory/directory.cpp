#include "directory/directory.h"

#include "directory/descriptor.h"
#include "directory/toll.h"
#include "wire/codec.h"

namespace lh {
namespace {

// Expiry comes with time alone, even when the roster stands still.
constexpr Duration kReviewInterval = 5s;
constexpr Duration kUsualCatchUp = 10s;
// Each waits on up to n-1 peers, which serve only so many requests of one relay at a time.
constexpr std::size_t kMostForwardings = 16;

}  // namespace

Directory::Directory(Scheduler& scheduler, Random& random, RosterRings& rings, Store& store,
                     Courier& peers, const Options& options)
    : shelf_(scheduler, store, options.storage_limit, options.incarnation),
      lineage_(rings, shelf_, options.memo, options.id, options.incarnation),
      context_{scheduler, random, rings, peers, shelf_, options.id},
      started_(scheduler.now()),
      subscription_(rings.view().subscribe([this] { review(); })),
      review_(scheduler),
      review_requests_(scheduler) {
  shelf_.on_stamp = [this] { lineage_.note(legacies()); };
  review();
}

void Directory::review() {
  if (left_) return;
  review_.start(kReviewInterval, [this] { review(); });
  const RosterRings& rings = context_.rings;
  // A clock can jump. So only signed time erases what may have been acknowledged, while hints must
  // also go when nothing is signed.
  shelf_.tidy(rings.view().oldest_unexpired(), rings.view().oldest_by_estimate());

  const auto arcs = rings.arcs_of(context_.id);
  std::erase_if(seats_,
                [&](const auto& seat) { return std::ranges::count(arcs, seat.first) == 0; });
  for (const wire::ArcName& arc : arcs) {
    ArcSeat& seat = seats_.try_emplace(arc, context_, arc, lineage_).first->second;
    seat.on_change = [this] { review_requests(); };
    seat.review();
  }
  review_requests();
}

Lineage::Legacies Directory::legacies() const {
  Lineage::Legacies all;
  all.reserve(seats_.size());
  for (const auto& [arc, seat] : seats_) all.push_back(seat.legacy());
  return all;
}

void Directory::leave(const Task& done) {
  lineage_.leave(legacies());
  left_ = true;
  seats_.clear();
  shelf_.write({}, Shelf::Source::kSeat, [done](const auto& /*declined*/) { done(); });
}

std::optional<Incarnation> Directory::predecessor() const {
  const auto& farewell = lineage_.inherited();
  return farewell ? std::optional(farewell->incarnation) : std::nullopt;
}

void Directory::review_requests() {
  lineage_.note(legacies());
  review_requests_.start(0s, [this] {
    const auto before = std::exchange(requested_, requests());
    if (!std::ranges::includes(before, requested_)) on_requests();
  });
}

std::vector<SeatRequest> Directory::requests() const {
  std::vector<SeatRequest> requests;
  for (const auto& [arc, seat] : seats_) {
    seat.add_requests(requests, !full() && !shelf_.failure(), shelf_.failing_since());
  }
  std::ranges::sort(requests);
  return requests;
}

bool Directory::full() const { return shelf_.used() + kSmallDescriptor > shelf_.limit(); }

bool Directory::lagging() const {
  const Time now = context_.scheduler.now();
  return std::ranges::any_of(seats_, [&](const auto& arc) {
    const ArcSeat& seat = arc.second;
    return !seat.sure() &&
           (seat.since() < started_ + kUsualCatchUp || now > seat.since() + kUsualCatchUp);
  });
}

std::vector<wire::ArcName> Directory::sure_arcs() const {
  std::vector<wire::ArcName> arcs;
  for (const auto& [arc, seat] : seats_) {
    if (seat.sure()) arcs.push_back(arc);
  }
  return arcs;
}

ArcSeat* Directory::seat(const wire::ArcName& arc) {
  const auto found = seats_.find(arc);
  return found != seats_.end() ? &found->second : nullptr;
}

wire::SeatStanding Directory::standing(const Seating& seating) {
  if (lineage_.outdated()) lineage_.note(legacies());
  const RosterRings& rings = context_.rings;
  const Period period = seating.arc.ring.period;
  const ArcSeat* own = seat(seating.arc);
  return {.announced = !rings.ring_for(period).derived,
          .generation = seating.generation,
          .sure = own != nullptr && own->sure(),
          .period_over = rings.view().now() >= rings.calendar().end(period)};
}

std::optional<Seating> Directory::place(const wire::RingName& ring, const BlindedKey& key) const {
  auto seating = context_.rings.locate(ring, key);
  if (seating && !seating->has(context_.id) &&
      !context_.rings.may_be_spare(seating->arc, context_.id)) {
    return std::nullopt;
  }
  return seating;
}

Directory::Reply Directory::encoding(std::function<void(Bytes)> reply) {
  return [this, reply = std::move(reply)](const wire::DirectoryReply& answer) {
    context_.scheduler.defer(
        lifetime_.guard([reply, bytes = wire::encode(answer)] { reply(bytes); }));
  };
}

void Directory::handle(ByteSpan request, std::function<void(Bytes)> reply) {
  const Reply send = encoding(std::move(reply));
  auto decoded = wire::decode<wire::DirectoryRequest>(request);
  if (!decoded) return send(wire::Declined::kInvalid);
  std::visit(Overloaded{
                 [&](wire::GetDescriptor& get) { send(show(get.ring, get.key)); },
                 [&](wire::PutDescriptor& offer) { put(std::move(offer), send); },
                 [&](wire::AuditDescriptor& ask) { send(holding(ask.ring, ask.key)); },
             },
             *decoded);
}

void Directory::handle_peer(const NodeId& peer, ByteSpan request, Courier::Answered reply) {
  auto decoded = wire::decode<wire::PeerRequest>(request);
  if (auto* offer = decoded ? std::get_if<wire::PutDescriptor>(&*decoded) : nullptr) {
    offer->forward_to = 0;
    return put(std::move(*offer), encoding(std::move(reply)));
  }
  auto answer = decoded ? page(peer, std::get<wire::CatchUpRequest>(*decoded)) : std::nullopt;
  context_.scheduler.defer(
      lifetime_.guard([reply = std::move(reply), answer = std::move(answer)] { reply(answer); }));
}

wire::DirectoryReply Directory::show(const wire::RingName& ring, const BlindedKey& key) {
  const auto seating = place(ring, key);
  const Period present = context_.rings.calendar().period_at(context_.rings.view().now());
  if (!seating && ring.period < present && !context_.rings.in_season(ring.period))
    return wire::Expired{present};
  if (!seating) return wire::Declined::kNotResponsible;
  // Read first: a failed read makes the seat unsure.
  Shelf::Held held = shelf_.find(seating->arc, key);
  return wire::Shown{standing(*seating), std::move(held.descriptor), held.precedence.term};
}

wire::DirectoryReply Directory::holding(const wire::RingName& ring, const BlindedKey& key) {
  const auto seating = place(ring, key);
  if (!seating) return wire::Declined::kNotResponsible;
  const Shelf::Held held = shelf_.find(seating->arc, key);
  return wire::Holding{standing(*seating),
                       held.descriptor.empty() ? Digest{} : descriptor_digest(held.descriptor),
                       held.precedence.term};
}

std::optional<wire::DirectoryReply> Directory::refuse_space(const wire::PutDescriptor& offer,
                                                            std::size_t held,
                                                            const Digest& challenge) const {
  const std::size_t size = offer.descriptor.size();
  if (size <= held) return std::nullopt;
  if (shelf_.used() + (size - held) > shelf_.limit()) return wire::Declined::kFull;
  const puzzle::Effort effort = toll_for(size, shelf_.used(), shelf_.limit());
  if (effort == 0 ||
      (offer.work && offer.work->effort >= effort && puzzle::verify(challenge, *offer.work))) {
    return std::nullopt;
  }
  return wire::Toll{effort};
}

void Directory::put(wire::PutDescriptor offer, const Reply& reply) {
  const auto descriptor = parse_descriptor(offer.descriptor);
  if (!descriptor) return reply(wire::Declined::kInvalid);
  const wire::RingName ring{descriptor->certificate.period, offer.derived};
  const BlindedKey key = descriptor->certificate.blinded;
  const auto seating = place(ring, key);
  if (!seating) return reply(wire::Declined::kNotResponsible);
  const Bytes held = shelf_.find(seating->arc, key).descriptor;
  const Digest challenge = toll_challenge(context_.rings.seed(ring), key);
  if (const auto refusal = refuse_space(offer, held.size(), challenge)) return reply(*refusal);
  if (held != offer.descriptor && !is_signed(*descriptor)) return reply(wire::Declined::kInvalid);

  const ArcSeat* own = seat(seating->arc);
  const wire::Precedence precedence{descriptor->revision,
                                    own != nullptr ? own->term(*seating) : std::nullopt};
  Shelf::Item item{seating->arc, key, {precedence, offer.descriptor}};
  // The answer is made once the write is on the disk, and at the generation of that moment. So a
  // seat that copies this one at a later generation gets whatever it vouched for at an earlier one.
  shelf_.write({std::move(item)}, Shelf::Source::kService,
               [=, this, offer = std::move(offer)](std::optional<wire::Declined> declined) {
                 if (declined) return reply(*declined);
                 const auto answer = holding(ring, key);
                 const auto* kept = std::get_if<wire::Holding>(&answer);
                 if (kept == nullptr || kept->digest != descriptor_digest(offer.descriptor)) {
                   return reply(show(ring, key));
                 }
                 forward(*seating, offer, *kept, reply);
               });
}

void Directory::forward(const Seating& seating, wire::PutDescriptor offer, wire::Holding own,
                        const Reply& reply) {
  const ArcSeat* own_seat = seat(seating.arc);
  if (own_seat == nullptr || !seating.vouches(own) || own.term != seating.term() ||
      !seating.is(context_.id, SeatMark::kComplete)) {
    return reply(own);
  }
  const wire::SeatSet wanted = std::exchange(offer.forward_to, 0);
  for (std::size_t index = 0; index < seating.seats.size(); ++index) {
    const NodeId& id = seating.seats[index].id;
    if (id != context_.id && seating.requires_word_of(id) &&
        !own_seat->complains_of(seating, index)) {
      offer.forward_to |= wanted & seat_bit(index);
    }
  }
  if (offer.forward_to == 0 || forwardings_.size() >= kMostForwardings) return reply(own);
  const auto forwarding =
      forwardings_.emplace(forwardings_.end(), context_, seating, std::move(offer));
  forwarding->on_done = [=, this](const Forwarding::Outcome& outcome) mutable {
    forwardings_.erase(forwarding);
    if (ArcSeat* still = seat(seating.arc)) still->missed(seating, outcome.missed);
    own.forwarded = outcome.reached;
    outcome.rival ? reply(*outcome.rival) : reply(own);
  };
}

// A disk counts only while the roster names this process: it may be an old one, or have a copy.
std::optional<Bytes> Directory::page(const NodeId& peer, const wire::CatchUpRequest& request) {
  const auto seating = context_.rings.seating(request.arc);
  // It may have had a seat in entries that a recovery entry left out.
  const bool may_hold =
      seating && (seating->has(context_.id) || context_.rings.predates_recovery(request.arc.ring));
  if (left_ || !may_hold || !seating->binding || !seating->has(peer) ||
      seating->generation != request.generation || !lineage_.naming()) {
    return std::nullopt;
  }
  wire::CatchUpReply reply{standing(*seating), shelf_.once_sure(request.arc)};
  // This answer helps a newcomer to stand in for an old seat, which no recovery may then hide.
  if (!seating->find(peer)->proven && shelf_.saving_joiners()) return std::nullopt;
  reply.successors = known_successors(shelf_, *seating);
  const ArcSeat* own = seat(request.arc);
  reply.current = own != nullptr && own->current();
  if (!request.page) return wire::encode(reply);
  const auto& held = request.page->held;
  auto listed = held.begin();
  std::size_t size = 0;
  shelf_.scan(
      request.arc, request.page->first, [&](const BlindedKey& key, const Shelf::Held& ours) {
        while (listed != held.end() && listed->key < key) ++listed;
        if (size >= wire::kCatchUpPageSize ||
            (listed == held.end() && held.size() >= wire::kMostListed)) {
          reply.next = key;
          return false;
        }
        if (listed == held.end() || listed->key != key || listed->precedence < ours.precedence) {
          reply.descriptors.push_back({ours.descriptor, ours.precedence.term});
          size += ours.descriptor.size();
        }
        return true;
      });
  return shelf_.readable() ? std::optional(wire::encode(reply)) : std::nullopt;
}

}  // namespace lh
