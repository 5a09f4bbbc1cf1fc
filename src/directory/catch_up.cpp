#include "directory/catch_up.h"

#include "directory/backoff.h"
#include "directory/descriptor.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr Duration kLongestPause = 3s;

}  // namespace

CatchUp::CatchUp(const SeatContext& context, Seating seating)
    : context_(context), seating_(std::move(seating)), retry_(context.scheduler) {
  for (const NodeId& seat : seating_.seats) {
    if (seat != context_.id) peers_.emplace_back(context_.scheduler).id = seat;
  }
  copied_.resize(peers_.size());
  retry_.start(0s, [this] {
    for (std::size_t peer = 0; peer < peers_.size(); ++peer) copy(peer);
    confirm_if_enough();
  });
}

void CatchUp::ask(std::size_t peer, std::optional<wire::PageWanted> page,
                  std::function<void(std::optional<wire::CatchUpReply>)> done) {
  context_.peers.ask(
      peers_[peer].id,
      wire::encode(wire::CatchUpRequest{seating_.arc, seating_.generation, std::move(page)}),
      lifetime_.guard([this, done = std::move(done)](const std::optional<Bytes>& bytes) {
        auto reply = bytes ? wire::decode<wire::CatchUpReply>(*bytes) : std::nullopt;
        done(reply && reply->standing.generation == seating_.generation ? std::move(reply)
                                                                        : std::nullopt);
      }));
}

void CatchUp::copy(std::size_t peer) {
  peers_[peer].copying = true;
  peers_[peer].word.reset();
  ask_page(peer, BlindedKey{});
}

void CatchUp::ask_page(std::size_t peer, const BlindedKey& first) {
  wire::PageWanted page{first};
  context_.shelf.scan(seating_.arc, first, [&](const BlindedKey& key, const Shelf::Held& held) {
    page.held.push_back({key, held.revision, descriptor_digest(held.descriptors.front())});
    return page.held.size() < wire::kMostListed;
  });
  const bool listed_all = page.held.size() < wire::kMostListed;
  const BlindedKey last_listed = listed_all ? first : page.held.back().key;
  ask(peer, std::move(page), [=, this](std::optional<wire::CatchUpReply> reply) {
    // A page that is not the last either brings something or passes the list, so a peer cannot
    // keep this going for nothing.
    if (!reply ||
        (reply->next && (reply->descriptors.empty() ? listed_all || *reply->next <= last_listed
                                                    : *reply->next <= first))) {
      return end_copy(peer, false);
    }
    take_page(peer, std::move(*reply));
  });
}

void CatchUp::take_page(std::size_t peer, wire::CatchUpReply reply) {
  auto& word = peers_[peer].word;
  if (!word) word = Word{reply.incarnation, reply.standing.sure, reply.once_sure};
  auto items = check(std::move(reply.descriptors));
  if (!items || word->incarnation != reply.incarnation) return end_copy(peer, false);
  context_.shelf.write(std::move(*items), Shelf::Source::kSeat,
                       lifetime_.guard([this, peer, next = reply.next](auto declined) {
                         if (declined || !next) return end_copy(peer, !declined);
                         ask_page(peer, *next);
                       }));
}

std::optional<std::vector<Shelf::Item>> CatchUp::check(std::vector<Bytes> descriptors) {
  std::vector<Shelf::Item> items;
  for (Bytes& bytes : descriptors) {
    const auto descriptor = parse_descriptor(bytes);
    if (!descriptor) return std::nullopt;
    const Certificate& certificate = descriptor->certificate;
    // Another peer's page has often brought it already, which saves the verification.
    if (!context_.shelf.find(seating_.arc, certificate.blinded).lacks(descriptor->revision, bytes))
      continue;
    const auto home = context_.rings.locate({certificate.period}, certificate.blinded);
    if (!home || home->arc != seating_.arc || !is_signed(*descriptor)) return std::nullopt;
    items.push_back({seating_.arc, certificate.blinded, descriptor->revision, std::move(bytes)});
  }
  return items;
}

void CatchUp::end_copy(std::size_t peer, bool whole) {
  peers_[peer].copying = false;
  if (whole) copied_[peer] = peers_[peer].word;
  if (!copied_[peer] || !copied_[peer]->sure) copy_later(peer);
  confirm_if_enough();
}

void CatchUp::copy_later(std::size_t peer) {
  Peer& other = peers_[peer];
  if (other.copying || other.retry.running()) return;
  other.retry.start(pause_after(++other.tries, kLongestPause, context_.random),
                    [this, peer] { copy(peer); });
}

bool CatchUp::enough(const Words& words) const {
  std::size_t sure = 0;
  std::size_t disks = context_.shelf.mark(seating_.arc).once_sure ? 1 : 0;
  std::vector<NodeId> silent;
  for (std::size_t peer = 0; peer < peers_.size(); ++peer) {
    if (!words[peer]) silent.push_back(peers_[peer].id);
    if (words[peer] && words[peer]->sure) ++sure;
    if (words[peer] && words[peer]->once_sure) ++disks;
  }
  if (sure >= context_.rings.k()) return true;
  // After a wide outage nobody is sure, but what was acknowledged is on one of any k good disks.
  if (silent.empty()) return disks >= context_.rings.k();
  return silent.size() == 1 && context_.rings.is_long_down(silent.front()) &&
         disks >= std::max(peers_.size(), context_.rings.k());
}

void CatchUp::confirm_if_enough() {
  if (unconfirmed_ > 0 || finishing_ || !enough(copied_)) return;
  if (peers_.empty()) return finish();
  confirmed_.assign(peers_.size(), std::nullopt);
  for (std::size_t peer = 0; peer < peers_.size(); ++peer) {
    if (!copied_[peer]) continue;
    ++unconfirmed_;
    ask(peer, std::nullopt, [this, peer, word = *copied_[peer]](const auto& reply) {
      take_confirmation(peer, word, reply && reply->incarnation == word.incarnation);
    });
  }
}

void CatchUp::take_confirmation(std::size_t peer, const Word& word, bool same) {
  --unconfirmed_;
  if (same) {
    confirmed_[peer] = word;
  } else {
    copied_[peer].reset();
    copy_later(peer);
  }
  if (finishing_) return;
  if (enough(confirmed_)) return finish();
  confirm_if_enough();
}

void CatchUp::finish() {
  finishing_ = true;
  const auto before = context_.shelf.mark(seating_.arc);
  context_.shelf.set_mark({seating_.arc, std::max(before.generation, seating_.generation), true});
  context_.shelf.write({}, Shelf::Source::kSeat, lifetime_.guard([this](auto declined) {
    if (!declined) return on_sure();
    retry_.start(kLongestPause, [this] { finish(); });
  }));
}

}  // namespace lh
