#include "directory/catch_up.h"

#include <bit>
#include <utility>

#include "directory/backoff.h"
#include "directory/descriptor.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr Duration kLongestPause = 3s;
// One source is enough, so the next is asked only when the last has failed or taken this long.
constexpr Duration kSourcePatience = 1s;

constexpr unsigned kTriesAwaited = 4;
// A liar could name successors without end.
constexpr std::size_t kMostSources = 32;

}  // namespace

std::vector<wire::Successor> known_successors(const Shelf& shelf, const Seating& seating) {
  std::vector<wire::Successor> successors;
  for (const Shelf::Joiner& joiner : shelf.joiners()) {
    if (joiner.arc != seating.arc || joiner.seat >= seating.seats.size()) continue;
    const SeatState& seat = seating.seats[joiner.seat];
    // A holder from a later epoch has caught up with that one, or else does not count.
    if (epoch_of(joiner.height) < epoch_of(seat.joined)) continue;
    if (joiner.id != seat.id || joiner.height > seat.joined)
      successors.push_back({joiner.seat, joiner.id});
  }
  return successors;
}

CatchUp::CatchUp(const SeatContext& context, Seating seating, bool copied, bool current)
    : context_(context),
      seating_(std::move(seating)),
      copied_(copied),
      current_(current),
      timer_(context.scheduler) {
  std::vector<SeatState> seats = seating_.seats;
  std::ranges::shuffle(seats, context_.random);
  for (const SeatState& seat : seats) {
    if (seat.id != context_.id) peers_.emplace_back(context_.scheduler, seat);
  }
  add_sources(known_successors(context_.shelf, seating_));
  timer_.start(0s, [this] {
    if (copied_) return notify_proven();
    // With k of 1, its own disk is all that there is.
    enough() ? finish_copying() : try_next_source();
  });
}

// A client with an old roster knows nothing of a new seat. Before that seat can stand in for the
// old ones, k of those must have left the generations that such a client counts.
bool CatchUp::done() const {
  const auto told = std::ranges::count_if(
      peers_, [](const Peer& peer) { return peer.seat.proven && peer.heard; });
  return copied_ &&
         (seating_.find(context_.id)->proven || std::cmp_greater_equal(told, context_.rings.k()));
}

void CatchUp::ask(Peer& peer, std::optional<wire::PageWanted> page, Replied done) {
  const wire::CatchUpRequest request{seating_.arc, seating_.generation, std::move(page)};
  context_.peers.ask(
      peer.seat.id, wire::encode<wire::PeerRequest>(request),
      lifetime_.guard([this, &peer, done = std::move(done)](const std::optional<Bytes>& bytes) {
        auto reply = bytes ? wire::decode<wire::CatchUpReply>(*bytes) : std::nullopt;
        if (reply && reply->standing.generation != seating_.generation) reply.reset();
        peer.heard |= reply.has_value();
        done(std::move(reply));
      }));
}

void CatchUp::add_sources(const std::vector<wire::Successor>& successors) {
  for (const auto& [seat, id] : successors) {
    const auto is_named = [&](const Peer& peer) { return peer.seat.id == id; };
    if (id == context_.id || peers_.size() >= kMostSources || std::ranges::any_of(peers_, is_named))
      continue;
    peers_.emplace_back(context_.scheduler,
                        SeatState{.id = id, .mark = SeatMark::kBehind, .proven = false});
  }
}

void CatchUp::try_next_source() {
  const bool all_count = context_.rings.predates_recovery(seating_.arc.ring);
  while (next_source_ < peers_.size()) {
    Peer& peer = peers_[next_source_++];
    if (peer.seat.mark != SeatMark::kComplete && !all_count) continue;
    timer_.start(kSourcePatience, [this] { try_next_source(); });
    return ask_page(peer, BlindedKey{}, std::nullopt);
  }
}

void CatchUp::ask_page(Peer& peer, const BlindedKey& first, const std::optional<Word>& word) {
  wire::PageWanted page{first};
  context_.shelf.scan(seating_.arc, first, [&](const BlindedKey& key, const Shelf::Held& held) {
    page.held.push_back({key, held.precedence});
    return page.held.size() < wire::kMostListed;
  });
  const bool listed_all = page.held.size() < wire::kMostListed;
  const BlindedKey last_listed = listed_all ? first : page.held.back().key;
  ask(peer, std::move(page), [=, this, &peer](std::optional<wire::CatchUpReply> reply) {
    // A page that is not the last either brings something or passes the list, so a peer cannot
    // keep this going for nothing.
    if (!reply ||
        (reply->next && (reply->descriptors.empty() ? listed_all || *reply->next <= last_listed
                                                    : *reply->next <= first))) {
      return end_copy(peer, std::nullopt);
    }
    // A peer that becomes sure later does not vouch for the pages that it sent before.
    const Word first_word = word.value_or(
        Word{reply->standing.sure, reply->once_sure, reply->successors, reply->current});
    take_page(peer, std::move(*reply), first_word);
  });
}

void CatchUp::take_page(Peer& peer, wire::CatchUpReply reply, const Word& word) {
  auto items = check(std::move(reply.descriptors));
  if (!items) return end_copy(peer, std::nullopt);
  const auto go_on = [this, &peer, word,
                      next = reply.next](std::optional<wire::Declined> declined) {
    if (declined) return end_copy(peer, std::nullopt);
    next ? ask_page(peer, *next, word) : end_copy(peer, word);
  };
  // So a seat whose disk is full can still become sure of what it has.
  if (items->empty()) return go_on(std::nullopt);
  context_.shelf.write(std::move(*items), Shelf::Source::kSeat, lifetime_.guard(go_on));
}

std::optional<std::vector<Shelf::Item>> CatchUp::check(std::vector<wire::Copied> descriptors) {
  std::vector<Shelf::Item> items;
  for (auto& [bytes, term] : descriptors) {
    const auto descriptor = parse_descriptor(bytes);
    if (!descriptor) return std::nullopt;
    const Certificate& certificate = descriptor->certificate;
    const wire::Precedence precedence{descriptor->revision, term};
    const Shelf::Held held = context_.shelf.find(seating_.arc, certificate.blinded);
    // Another peer's page has often brought it already, which saves the verification.
    if (precedence <= held.precedence) continue;
    const auto home = context_.rings.locate({certificate.period}, certificate.blinded);
    // Such as one that is left from a ring that was drawn again.
    if (!home || home->arc != seating_.arc) continue;
    if (bytes != held.descriptor && !is_signed(*descriptor)) return std::nullopt;
    items.push_back({seating_.arc, certificate.blinded, {precedence, std::move(bytes)}});
  }
  return items;
}

void CatchUp::end_copy(Peer& peer, std::optional<Word> word) {
  if (word) {
    add_sources(word->successors);
    peer.copy = std::move(word);
  }
  if (enough()) return finish_copying();
  peer.retry.start(pause_after(++peer.tries, kLongestPause, context_.random),
                   [this, &peer] { ask_page(peer, BlindedKey{}, std::nullopt); });
  try_next_source();
}

// Every acknowledgement reached all the complete seats. An empty disk has never been sure, and of
// any k disks one has lost nothing.
bool CatchUp::enough() const {
  const bool own_counts = seating_.is(context_.id, SeatMark::kComplete);
  std::size_t disks = own_counts ? 1 : 0;
  bool once_sure = own_counts && context_.shelf.once_sure(seating_.arc);
  for (const Peer& peer : peers_) {
    if (!peer.copy || peer.seat.mark != SeatMark::kComplete) continue;
    if (peer.copy->sure) return true;
    ++disks;
    once_sure |= peer.copy->once_sure;
  }
  if (context_.rings.predates_recovery(seating_.arc.ring)) return enough_after_recovery();
  return disks >= context_.rings.k() && once_sure;
}

// Entries that were left out may have marked any of these seats behind, so an acknowledgement is
// only known to have reached k. They may also have given seats to others, which k had to hear of.
// Any k disks that have lost nothing include one of those k. So do all n, if under k have lost
// data, and then the same holds of the successors that they name. A newcomer that has never been
// complete is not one of those n: the relay that it replaced may have been among the k.
bool CatchUp::enough_after_recovery() const {
  const Word own{.once_sure = context_.shelf.once_sure(seating_.arc),
                 .successors = known_successors(context_.shelf, seating_),
                 .current = current_};
  std::map<NodeId, const Word*> words{{context_.id, &own}};
  for (const Peer& peer : peers_) {
    if (peer.copy) words[peer.seat.id] = &*peer.copy;
  }
  const std::size_t n = seating_.seats.size();
  bool all_read = true;
  unsigned emptied = 0;
  unsigned current = 0;
  unsigned superseded = 0;
  const auto note_holder = [&](std::size_t index, const NodeId& id) -> const Word* {
    const auto found = words.find(id);
    all_read &= found != words.end();
    if (found == words.end()) return nullptr;
    if (!found->second->once_sure) emptied |= seat_bit(index);
    return found->second;
  };
  for (std::size_t index = 0; index < n; ++index) {
    const SeatState& seat = seating_.seats[index];
    const Word* word = note_holder(index, seat.id);
    all_read &= seat.proven || seat.mark == SeatMark::kComplete;
    if (word != nullptr && word->current && seat.mark == SeatMark::kComplete)
      current |= seat_bit(index);
  }
  for (const auto& [reader, word] : words) {
    for (const auto& [index, id] : word->successors) {
      if (index >= n) continue;
      superseded |= seat_bit(index);
      note_holder(index, id);
    }
  }
  // A seat may have caught up on another branch of a fork, so the others that are up get their
  // turn.
  const auto awaited = [this](const Peer& peer) {
    return peer.seat.mark == SeatMark::kComplete && !peer.copy && peer.tries < kTriesAwaited &&
           !context_.rings.is_down(peer.seat.id);
  };
  const std::size_t k = context_.rings.k();
  return (std::cmp_greater_equal(std::popcount(current & ~superseded), k) &&
          std::ranges::none_of(peers_, awaited)) ||
         (all_read && std::cmp_less(std::popcount(emptied), k));
}

void CatchUp::finish_copying() {
  copied_ = true;
  // The other copies end here: a seat that has vouched for a descriptor must not swap it for a
  // twin.
  lifetime_.renew();
  timer_.stop();
  for (Peer& peer : peers_) peer.retry.stop();
  notify_proven();
}

void CatchUp::notify_proven() {
  for (Peer& peer : peers_) {
    if (peer.seat.proven && !peer.heard) notify(peer);
  }
  on_progress();
}

void CatchUp::notify(Peer& peer) {
  if (done()) return;
  ask(peer, std::nullopt, [this, &peer](const std::optional<wire::CatchUpReply>& reply) {
    if (reply) return on_progress();
    peer.retry.start(pause_after(++peer.tries, kLongestPause, context_.random),
                     [this, &peer] { notify(peer); });
  });
}

}  // namespace lh
