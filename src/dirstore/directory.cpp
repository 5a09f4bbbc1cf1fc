#include "dirstore/directory.h"

#include "directory/descriptor.h"
#include "directory/toll.h"
#include "dirstore/arc_record.h"
#include "wire/codec.h"

namespace lh {
namespace {

// Expiry comes with time alone, even when the roster stands still.
constexpr Duration kReviewInterval = 5s;
constexpr Duration kUsualCatchUp = 10s;
constexpr Duration kWaitForOtherSeals = 4s;
constexpr Duration kUsualCommit = 500ms;

}  // namespace

Directory::Directory(Scheduler& scheduler, Random& random, RosterRings& rings, Store& store,
                     Courier& peers, const Options& options)
    : sits_on_(options.sits_on),
      descriptors_(scheduler, store, options.storage_limit, options.incarnation),
      label_(options.label),
      context_{scheduler,           random,         rings, peers, descriptors_, label_, options.id,
               options.incarnation, scheduler.now()},
      subscription_(rings.view().subscribe([this] { review(); })),
      review_(scheduler) {
  review();
}

void Directory::review() {
  review_.start(kReviewInterval, [this] { review(); });
  const RosterRings& rings = context_.rings;
  // A clock can jump. So only signed time erases what may have been acknowledged, while hints must
  // also go when nothing is signed.
  const Period oldest = rings.view().oldest_unexpired();
  descriptors_.tidy(oldest, rings.view().oldest_by_estimate());
  unstored_.erase(unstored_.begin(), unstored_.lower_bound({{oldest}, {}}));
  review_label();
  // The authorities must know that its disk is full before they give it another full one's seat.
  if (const RelayInfo* own = rings.view()->find(context_.id); own != nullptr && own->directory)
    descriptors_.probe_after(rings.calendar().removal_delay() / 2);

  if (!descriptors_.loaded()) return;
  auto arcs = rings.arcs_of(context_.id);
  std::erase_if(arcs, std::not_fn(std::cref(sits_on_)));
  std::erase_if(seats_,
                [&](const auto& seat) { return std::ranges::count(arcs, seat.first) == 0; });
  for (const wire::ArcName& arc : arcs) {
    seats_.try_emplace(arc, context_, arc).first->second.review();
  }
}

// A label forgets members, so it is only for a store that has long been failing.
void Directory::review_label() {
  if (!descriptors_.failure()) asked_to_seal_.clear();
  if (descriptors_.has_saved_records() && !descriptors_.failure()) return label_.release();
  const RosterRings& rings = context_.rings;
  if (descriptors_.failing_for() > rings.calendar().removal_delay() / 2) label_.probe();
}

// Only for a newcomer that goes on asking, since the other seats' seals are often enough.
void Directory::raise_label(const Seating& seating) {
  if (!descriptors_.failure()) return;
  const Time now = context_.scheduler.now();
  const Time first = asked_to_seal_.try_emplace(seating.generation, now).first->second;
  if (now >= first + kWaitForOtherSeals) label_.raise(seating.arc.ring.period, seating.generation);
}

bool Directory::full() const {
  return descriptors_.offered() + kSmallDescriptor > descriptors_.limit();
}

// Here and below, a ring may have expired since the last review.
std::size_t Directory::arc_count() const {
  return std::ranges::count_if(
      seats_, [this](const auto& arc) { return !context_.rings.expired(arc.first.ring.period); });
}

bool Directory::lagging() const {
  const Time now = context_.scheduler.now();
  return std::ranges::any_of(seats_, [&](const auto& arc) {
    const ArcSeat& seat = arc.second;
    return !seat.sure() && !context_.rings.expired(arc.first.ring.period) &&
           (seat.since() < context_.started + kUsualCatchUp || now > seat.since() + kUsualCatchUp);
  });
}

std::vector<wire::ArcName> Directory::sure_arcs() const {
  std::vector<wire::ArcName> arcs;
  for (const auto& [arc, seat] : seats_) {
    if (seat.sure()) arcs.push_back(arc);
  }
  return arcs;
}

std::optional<std::string> Directory::why_it_cannot_store() const {
  if (descriptors_.failure())
    return "cannot write the descriptor store: " + *descriptors_.failure();
  if (!descriptors_.readable())
    return "cannot read the descriptor store; restart the relay to replace it";
  if (descriptors_.hangs()) return "its disk has stopped answering";
  if (descriptors_.has_no_room_for_copies() && lagging())
    return "the descriptor store is too small to catch up with the other seats; raise --storage";
  return std::nullopt;
}

SeatHealth Directory::health() const {
  SeatHealth health{.cannot_store = why_it_cannot_store().has_value()};
  for (const wire::ArcName& arc : sure_arcs()) health.sure.push_back({arc.ring.period, arc.index});
  return health;
}

std::optional<Incarnation> Directory::incarnation_to_list() const {
  const auto& saved = descriptors_.saved_incarnation();
  if (!saved || saved == context_.incarnation) return context_.incarnation;
  if (!descriptors_.failure()) {
    const bool slow = context_.scheduler.now() >= context_.started + kUsualCommit;
    return slow ? std::optional(context_.incarnation) : std::nullopt;
  }
  // On such a ring a disk counts only while its own process is listed.
  const auto is_old = [](const RingPtr& ring) { return ring->record().unanimous; };
  return std::ranges::any_of(context_.rings.view()->rings(), is_old) ? context_.incarnation
                                                                     : *saved;
}

wire::SeatStanding Directory::standing(const Seating& seating) const {
  const RosterRings& rings = context_.rings;
  const Period period = seating.arc.ring.period;
  const auto own = seats_.find(seating.arc);
  return {.announced = !rings.ring_for(period).derived,
          .generation = seating.generation,
          .sure = own != seats_.end() && own->second.sure(),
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

void Directory::handle(ByteSpan request, std::function<void(Bytes)> reply) {
  const Reply send = [this, reply = std::move(reply)](const wire::DirectoryReply& answer) {
    context_.scheduler.defer(
        lifetime_.guard([reply, bytes = wire::encode(answer)] { reply(bytes); }));
  };
  auto decoded = wire::decode<wire::DirectoryRequest>(request);
  if (!decoded) return send(wire::Declined::kInvalid);
  std::visit(Overloaded{
                 [&](wire::GetDescriptor& get) { send(show(get.ring, get.key)); },
                 [&](wire::PutDescriptor& offer) { put(offer, send); },
                 [&](wire::AuditDescriptor& ask) { send(audit(ask)); },
                 [&](wire::NoteDescriptor& told) { send(note(told.descriptor)); },
             },
             *decoded);
}

void Directory::handle_peer(const NodeId& peer, ByteSpan request, Courier::Answered reply) {
  const auto decoded = wire::decode<wire::CatchUpRequest>(request);
  auto answer = decoded ? page(peer, *decoded) : std::nullopt;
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
  DescriptorStore::Held held = descriptors_.find(seating->arc, key);
  wire::Shown shown{standing(*seating), std::move(held.descriptor)};
  const auto later = unstored_.find({ring, key});
  if (later != unstored_.end() && later->second > held.precedence.generation)
    shown.standing.sure = false;
  if (context_.rings.calendar().expiry(ring.period) <= context_.rings.view().least_guess())
    shown.extensions.set(wire::kSeemsExpired, {});
  return shown;
}

wire::DirectoryReply Directory::holding(const wire::RingName& ring, const BlindedKey& key) {
  const auto seating = place(ring, key);
  if (!seating) return wire::Declined::kNotResponsible;
  const DescriptorStore::Held held = descriptors_.find(seating->arc, key);
  return wire::Holding{standing(*seating),
                       held.descriptor.empty() ? Digest{} : descriptor_digest(held.descriptor),
                       context_.incarnation};
}

std::optional<wire::DirectoryReply> Directory::notice(
    const wire::RingName& ring, const BlindedKey& key,
    const std::optional<wire::Precedence>& offered) {
  const Notices::Notice* known = descriptors_.notices().find(ring, key);
  const auto seating = known != nullptr ? place(ring, key) : std::nullopt;
  if (!seating || !descriptors_.find(seating->arc, key).is_below(known->precedence) ||
      offered >= known->precedence) {
    return std::nullopt;
  }
  return wire::Shown{standing(*seating), known->descriptor};
}

wire::DirectoryReply Directory::audit(const wire::AuditDescriptor& asked) {
  if (auto higher = notice(asked.ring, asked.key)) return std::move(*higher);
  return holding(asked.ring, asked.key);
}

wire::DirectoryReply Directory::note(const Bytes& bytes) {
  const auto descriptor = parse_descriptor(bytes);
  if (!descriptor) return wire::Declined::kInvalid;
  const wire::RingName ring{descriptor->certificate.period};
  const BlindedKey key = descriptor->certificate.blinded;
  const auto seating = place(ring, key);
  if (!seating) return wire::Declined::kNotResponsible;
  const wire::Precedence precedence = precedence_of(*descriptor);
  if (descriptors_.find(seating->arc, key).is_below(precedence)) {
    if (!is_signed(*descriptor)) return wire::Declined::kInvalid;
    descriptors_.add_notice({seating->arc, key, precedence, bytes});
  }
  return holding(ring, key);
}

std::optional<wire::DirectoryReply> Directory::refuse_space(const wire::PutDescriptor& offer,
                                                            std::size_t held,
                                                            const Digest& challenge) const {
  const std::size_t size = offer.descriptor.size();
  if (size <= held) return std::nullopt;
  if (descriptors_.offered() + (size - held) > descriptors_.limit()) return wire::Declined::kFull;
  // Or a burst would all pay the price from before it.
  const puzzle::Effort effort = toll_for(toll_stage(context_.rings.view()), size,
                                         descriptors_.offered() + growing_, descriptors_.limit());
  if (effort == 0 ||
      (offer.work && offer.work->effort >= effort && puzzle::verify(challenge, *offer.work))) {
    return std::nullopt;
  }
  return wire::Toll{effort};
}

void Directory::put(const wire::PutDescriptor& offer, const Reply& reply) {
  const auto descriptor = parse_descriptor(offer.descriptor);
  if (!descriptor) return reply(wire::Declined::kInvalid);
  const wire::RingName ring{descriptor->certificate.period, offer.derived};
  const BlindedKey key = descriptor->certificate.blinded;
  const auto seating = place(ring, key);
  if (!seating) return reply(wire::Declined::kNotResponsible);
  const auto [precedence, held] = descriptors_.find(seating->arc, key);
  const BlindedGeneration generation = generation_of(descriptor->certificate.signer);
  if (!held.empty() && generation > precedence.generation && verify(descriptor->certificate)) {
    BlindedGeneration& latest = unstored_.try_emplace({ring, key}, generation).first->second;
    latest = std::max(latest, generation);
  }
  const Digest challenge = toll_challenge(context_.rings.seed(ring), key);
  if (const auto refusal = refuse_space(offer, held.size(), challenge)) return reply(*refusal);
  if (held != offer.descriptor && !is_signed(*descriptor)) return reply(wire::Declined::kInvalid);

  DescriptorStore::Item item{
      seating->arc, key, DescriptorStore::Held{precedence_of(*descriptor), offer.descriptor},
      offer.extensions.get<wire::SkippedCounts>().value_or(wire::SkippedCounts{})};
  const std::size_t growth =
      offer.descriptor.size() - std::min(offer.descriptor.size(), held.size());
  growing_ += growth;
  // The answer is made once the write is on the disk, and at the generation of that moment. So a
  // seat that copies this one at a later generation gets whatever it vouched for at an earlier one.
  descriptors_.write(
      {std::move(item)}, DescriptorStore::Source::kService,
      [=, this, digest = descriptor_digest(offer.descriptor),
       offered = precedence_of(*descriptor)](std::optional<wire::Declined> declined) {
        growing_ -= growth;
        if (declined) return reply(*declined);
        const auto noted = unstored_.find({ring, key});
        if (noted != unstored_.end() && noted->second <= generation) unstored_.erase(noted);
        if (const auto higher = notice(ring, key, offered)) return reply(*higher);
        const auto answer = holding(ring, key);
        const auto* kept = std::get_if<wire::Holding>(&answer);
        reply(kept != nullptr && kept->digest == digest ? answer : show(ring, key));
      });
}

std::optional<Bytes> Directory::page(const NodeId& peer, const wire::CatchUpRequest& request) {
  const auto seating = context_.rings.seating(request.arc);
  // This relay need not be a seat: it may have been one, even in entries that are now left out.
  if (!seating || !seating->binding || !seating->has(peer) ||
      seating->generation != request.generation) {
    return std::nullopt;
  }
  auto disk = disk_state(context_, *seating);
  if (!disk) return std::nullopt;
  if (!disk->sealed && seating->find(peer)->joined > 0) raise_label(*seating);
  wire::CatchUpReply reply{context_.incarnation, std::move(*disk)};
  const auto& held = request.held;
  auto listed = held.begin();
  std::size_t size = 0;
  descriptors_.scan(
      request.arc, request.first, [&](const BlindedKey& key, const DescriptorStore::Held& ours) {
        while (listed != held.end() && listed->key < key) ++listed;
        if (size >= wire::kCatchUpPageSize ||
            (listed == held.end() && held.size() >= wire::kMostListed)) {
          reply.next = key;
          return false;
        }
        if (listed == held.end() || listed->key != key || listed->precedence < ours.precedence) {
          reply.descriptors.push_back(ours.descriptor);
          size += ours.descriptor.size();
        }
        return true;
      });
  return descriptors_.readable() ? std::optional(wire::encode(reply)) : std::nullopt;
}

}  // namespace lh
