#include "directory/directory.h"

#include "directory/descriptor.h"
#include "directory/toll.h"
#include "wire/codec.h"

namespace lh {
namespace {

// Expiry comes with time alone, even when the roster stands still.
constexpr Duration kReviewInterval = 5s;
constexpr Duration kUsualCatchUp = 10s;

}  // namespace

Directory::Directory(Scheduler& scheduler, Random& random, RosterRings& rings, Store& store,
                     Courier& peers, const Options& options)
    : incarnation_(options.incarnation),
      shelf_(scheduler, store, options.storage_limit, options.incarnation),
      context_{scheduler, random, rings, peers, shelf_, options.id},
      started_(scheduler.now()),
      subscription_(rings.view().subscribe([this] { review(); })),
      review_(scheduler) {
  review();
}

void Directory::review() {
  review_.start(kReviewInterval, [this] { review(); });
  const RosterRings& rings = context_.rings;
  shelf_.tidy(rings.view().oldest_unexpired());

  const auto arcs = rings.arcs_of(context_.id);
  std::erase_if(arcs_, [&](const auto& seat) { return std::ranges::count(arcs, seat.first) == 0; });
  for (const wire::ArcName& arc : arcs) {
    review_seat(arc, arcs_.try_emplace(arc, Seat{context_.scheduler.now()}).first->second);
  }
}

void Directory::review_seat(const wire::ArcName& arc, Seat& seat) {
  if (seat.sure) return;
  const auto mark = shelf_.mark(arc);
  if (const auto founding = context_.rings.founder(arc, context_.id)) {
    // Nothing of this ring can have been stored before the incarnation that it names.
    if (shelf_.records(*founding)) shelf_.set_mark({arc, mark.generation, true});
    seat.sure = *founding == incarnation_;
  }
  const auto seating = context_.rings.seating(arc);
  if (seat.sure || !seating || seating->generation < mark.generation) return seat.catch_up.reset();
  if (seat.catch_up && seat.catch_up->generation() == seating->generation) return;
  seat.catch_up = std::make_unique<CatchUp>(context_, *seating);
  seat.catch_up->on_sure = [&seat] {
    seat.sure = true;
    seat.catch_up.reset();
  };
}

bool Directory::lagging() const {
  const Time now = context_.scheduler.now();
  return std::ranges::any_of(arcs_, [&](const auto& arc) {
    const Seat& seat = arc.second;
    return !seat.sure &&
           (seat.since < started_ + kUsualCatchUp || now > seat.since + kUsualCatchUp);
  });
}

std::vector<wire::ArcName> Directory::sure_arcs() const {
  std::vector<wire::ArcName> arcs;
  for (const auto& [arc, seat] : arcs_) {
    if (seat.sure && shelf_.readable()) arcs.push_back(arc);
  }
  return arcs;
}

wire::SeatStanding Directory::standing(const Seating& seating) const {
  const auto seat = arcs_.find(seating.arc);
  const bool sure = seat != arcs_.end() && seat->second.sure && seating.has(context_.id) &&
                    seating.generation >= shelf_.mark(seating.arc).generation && shelf_.readable();
  return {!context_.rings.ring_for(seating.arc.ring.period).derived, seating.generation, sure};
}

std::optional<Seating> Directory::place(const wire::RingName& ring, const BlindedKey& key) const {
  auto seating = context_.rings.locate(ring, key);
  if (seating && !seating->has(context_.id) &&
      !context_.rings.may_be_spare(seating->arc, context_.id)) {
    return std::nullopt;
  }
  return seating;
}

void Directory::handle(ByteSpan request, std::function<void(Bytes)> reply) {
  const Reply send = [this, reply = std::move(reply)](const wire::DirectoryReply& answer) {
    context_.scheduler.defer(
        lifetime_.guard([reply, bytes = wire::encode(answer)] { reply(bytes); }));
  };
  auto decoded = wire::decode<wire::DirectoryRequest>(request);
  if (!decoded) return send(wire::Declined::kInvalid);
  std::visit(Overloaded{
                 [&](wire::GetDescriptor& get) { send(show(get.ring, get.key)); },
                 [&](wire::PutDescriptor& offer) { put(std::move(offer), send); },
                 [&](wire::ConfirmDescriptor& ask) { send(holding(ask.ring, ask.key)); },
             },
             *decoded);
}

wire::DirectoryReply Directory::show(const wire::RingName& ring, const BlindedKey& key,
                                     const std::optional<Digest>& known) {
  const auto seating = place(ring, key);
  if (!seating) return wire::Declined::kNotResponsible;
  // Read first: a failed read makes the seat unsure.
  auto held = shelf_.find(seating->arc, key).descriptors;
  if (held.size() > 1 && descriptor_digest(held.back()) == known) held.pop_back();
  return wire::Shown{standing(*seating), held.empty() ? Bytes{} : std::move(held.back())};
}

wire::DirectoryReply Directory::holding(const wire::RingName& ring, const BlindedKey& key) {
  const auto seating = place(ring, key);
  if (!seating) return wire::Declined::kNotResponsible;
  const auto held = shelf_.find(seating->arc, key).descriptors;
  return wire::Holding{standing(*seating), incarnation_,
                       held.size() == 1 ? descriptor_digest(held.front()) : Digest{}};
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
  Bytes& bytes = offer.descriptor;
  const auto descriptor = parse_descriptor(bytes);
  if (!descriptor) return reply(wire::Declined::kInvalid);
  const wire::RingName ring{descriptor->certificate.period, offer.derived};
  const BlindedKey key = descriptor->certificate.blinded;
  const auto seating = place(ring, key);
  if (!seating) return reply(wire::Declined::kNotResponsible);
  const Shelf::Held held = shelf_.find(seating->arc, key);
  const Digest challenge = toll_challenge(context_.rings.seed(ring), key);
  if (const auto refusal = refuse_space(offer, held.size(), challenge)) return reply(*refusal);
  if (std::ranges::count(held.descriptors, bytes) == 0 && !is_signed(*descriptor))
    return reply(wire::Declined::kInvalid);
  const Digest digest = descriptor_digest(bytes);
  shelf_.write(
      {{seating->arc, key, descriptor->revision, std::move(bytes)}}, Shelf::Source::kService,
      [=, this](std::optional<wire::Declined> declined) {
        if (declined) return reply(*declined);
        const auto answer = holding(ring, key);
        const auto* kept = std::get_if<wire::Holding>(&answer);
        reply(kept != nullptr && kept->digest == digest ? answer : show(ring, key, digest));
      });
}

void Directory::handle_peer(const NodeId& peer, ByteSpan request, Courier::Answered reply) {
  auto asked = wire::decode<wire::CatchUpRequest>(request);
  const auto seating =
      asked && !asked->arc.ring.derived ? context_.rings.seating(asked->arc) : std::nullopt;
  auto mark = seating ? shelf_.mark(seating->arc) : Shelf::ArcMark{};
  // A generation is believed only from the signed roster, which reaches both relays in moments.
  if (!seating || !seating->has(peer) || !seating->has(context_.id) ||
      seating->generation != asked->generation || seating->generation < mark.generation) {
    return context_.scheduler.defer(lifetime_.guard([reply] { reply(std::nullopt); }));
  }
  // From here on this seat helps no older generation to a quorum, not even after a restart. So
  // whatever such a quorum acknowledges is in the pages, or was never counted here.
  mark.generation = seating->generation;
  shelf_.set_mark(mark);
  shelf_.write({}, Shelf::Source::kSeat,
               [this, asked = std::move(*asked), reply = std::move(reply)](auto declined) {
                 const auto now = context_.rings.seating(asked.arc);
                 if (declined || !now) return reply(std::nullopt);
                 const auto answer = page(*now, asked.page);
                 reply(shelf_.readable() ? std::optional(wire::encode(answer)) : std::nullopt);
               });
}

wire::CatchUpReply Directory::page(const Seating& seating,
                                   const std::optional<wire::PageWanted>& wanted) {
  wire::CatchUpReply reply{standing(seating), incarnation_, shelf_.mark(seating.arc).once_sure};
  if (!wanted) return reply;
  const auto& held = wanted->held;
  auto listed = held.begin();
  std::size_t size = 0;
  shelf_.scan(seating.arc, wanted->first, [&](const BlindedKey& key, const Shelf::Held& ours) {
    while (listed != held.end() && listed->key < key) ++listed;
    if (size >= wire::kCatchUpPageSize ||
        (listed == held.end() && held.size() >= wire::kMostListed)) {
      reply.next = key;
      return false;
    }
    const bool known = listed != held.end() && listed->key == key;
    if (known && listed->revision > ours.revision) return true;
    for (const Bytes& descriptor : ours.descriptors) {
      if (known && listed->digest == descriptor_digest(descriptor)) continue;
      reply.descriptors.push_back(descriptor);
      size += descriptor.size();
    }
    return true;
  });
  return reply;
}

}  // namespace lh
