#include "dirstore/catch_up.h"

#include <limits>
#include <utility>

#include "directory/backoff.h"
#include "directory/descriptor.h"
#include "dirstore/arc_record.h"
#include "wire/codec.h"

namespace lh {
namespace {

// The first copy brings nearly everything, so it has this start on the others. The seats beyond a
// quorum get as long.
constexpr Duration kUsualCopy = 1s;

// Whether no recovery entry has left out the entry that seated that holder. The roster forgets a
// seat's oldest holders, but an entry is kept if a later one of its epoch is.
bool was_kept(const SeatHolder& holder, const SeatHistory& seat) {
  return holder.joined == 0 || std::ranges::any_of(seat, [&](const SeatHolder& known) {
           return known == holder || (known.joined > holder.joined &&
                                      epoch_of(known.joined) == epoch_of(holder.joined));
         });
}

// Whether each of those seats is still so held, or has since gone from that holder to another.
bool leads_to(const std::vector<SeatHistory>& earlier, const std::vector<SeatHistory>& present) {
  return std::ranges::equal(earlier, present, [](const SeatHistory& then, const SeatHistory& now) {
    return !then.empty() && was_kept(then[0], now);
  });
}

}  // namespace

CatchUp::CatchUp(const SeatContext& context, Seating seating)
    : context_(context),
      seating_(std::move(seating)),
      seats_(ring_of(context, seating_).histories(seating_.arc.index)),
      seal_quorum_(ring_of(context, seating_).seal_quorum(seating_.k)),
      doubts_twins_(seating_.unanimous &&
                    sure_at(context, seating_) < seating_.find(context.id)->joined),
      next_(context.scheduler) {
  std::vector<SeatState> seats = seating_.seats;
  std::ranges::shuffle(seats, context_.random);
  std::ranges::stable_partition(
      seats, [this](const SeatState& seat) { return !context_.rings.is_down(seat.id); });
  for (const SeatState& seat : seats) add_peer(seat.id);
  next_.start_at(std::max(context.scheduler.now(), context.started + kStartPause),
                 [this] { begin(); });
}

void CatchUp::add_peer(const NodeId& id) {
  if (id != context_.id) peers_.emplace_back(context_.scheduler, id);
}

void CatchUp::begin() {
  // With k of 1, its own disk is all that there is.
  if (peers_.empty()) return review();
  next_.start(kUsualCopy, [this] { ask_the_rest(); });
  ask_page(peers_[asked_++], BlindedKey{}, std::nullopt);
}

void CatchUp::ask_the_rest() {
  while (asked_ < peers_.size()) ask_page(peers_[asked_++], BlindedKey{}, std::nullopt);
}

wire::Precedence CatchUp::to_beat(const DescriptorStore::Held& held) const {
  wire::Precedence precedence = held.precedence;
  if (doubts_twins_ && precedence.revision > 0) --precedence.revision;
  return precedence;
}

void CatchUp::ask_page(Peer& peer, const BlindedKey& first, const std::optional<Copy>& begun) {
  wire::CatchUpRequest request{seating_.arc, seating_.generation, first};
  context_.descriptors.scan(seating_.arc, first,
                            [&](const BlindedKey& key, const DescriptorStore::Held& held) {
                              request.held.push_back({key, to_beat(held)});
                              return request.held.size() < wire::kMostListed;
                            });
  const bool listed_all = request.held.size() < wire::kMostListed;
  const BlindedKey last_listed = listed_all ? first : request.held.back().key;
  const Time asked = context_.scheduler.now();
  const auto answered = [=, this, &peer](const std::optional<Bytes>& bytes) {
    auto reply = bytes ? wire::decode<wire::CatchUpReply>(*bytes) : std::nullopt;
    if (!reply || (begun && begun->process != reply->process)) return end_copy(peer, std::nullopt);
    // A page that is not the last either brings something or passes the list, so a peer cannot
    // keep this going for nothing.
    if (reply->next && (reply->descriptors.empty() ? listed_all || *reply->next <= last_listed
                                                   : *reply->next <= first)) {
      return end_copy(peer, std::nullopt);
    }
    const Copy copy = begun.value_or(Copy{asked, reply->process, reply->disk});
    take_page(peer, std::move(*reply), copy);
  };
  context_.peers.ask(peer.id, wire::encode(request), lifetime_.guard(answered));
}

void CatchUp::take_page(Peer& peer, wire::CatchUpReply reply, const Copy& copy) {
  auto items = check(peer.id, std::move(reply.descriptors));
  if (!items) return end_copy(peer, std::nullopt);
  const auto go_on = [this, &peer, copy,
                      next = reply.next](std::optional<wire::Declined> declined) {
    if (declined) return end_copy(peer, std::nullopt);
    next ? ask_page(peer, *next, copy) : end_copy(peer, copy);
  };
  // So a seat whose disk is full can still become sure of what it has.
  if (items->empty()) return go_on(std::nullopt);
  context_.descriptors.write(std::move(*items), DescriptorStore::Source::kSeat,
                             lifetime_.guard(go_on));
}

std::optional<std::vector<DescriptorStore::Item>> CatchUp::check(const NodeId& from,
                                                                 std::vector<Bytes> descriptors) {
  std::uint64_t growth = 0;
  std::vector<DescriptorStore::Item> items;
  for (Bytes& bytes : descriptors) {
    const auto descriptor = parse_descriptor(bytes);
    if (!descriptor) return std::nullopt;
    const Certificate& certificate = descriptor->certificate;
    const wire::Precedence precedence = precedence_of(*descriptor);
    const DescriptorStore::Held held = context_.descriptors.find(seating_.arc, certificate.blinded);
    // Another peer's page has often brought it already, which saves the verification.
    if (!held.descriptor.empty() && (precedence <= to_beat(held) || bytes == held.descriptor))
      continue;
    const auto home = context_.rings.locate({certificate.period}, certificate.blinded);
    // Such as one that is left from a ring that was drawn again.
    if (!home || home->arc != seating_.arc) continue;
    if (!is_signed(*descriptor)) return std::nullopt;
    growth += bytes.size() - std::min(bytes.size(), held.descriptor.size());
    items.push_back({seating_.arc, certificate.blinded, {precedence, std::move(bytes)}});
  }
  if (!context_.descriptors.may_copy(from, growth)) return std::nullopt;
  return items;
}

void CatchUp::end_copy(Peer& peer, std::optional<Copy> copy) {
  const auto again = [this](Peer& whom, Duration pause) {
    whom.retry.start(pause, [this, &whom] { ask_page(whom, BlindedKey{}, std::nullopt); });
  };
  const Time now = context_.scheduler.now();
  if (copy) {
    // Earlier copies count beside a first one only if they are made again.
    for (Peer& other : peers_) {
      if (!peer.copy && other.copy && !other.lease.covers(now) && other.retry.running())
        again(other, 0s);
    }
    peer.lease.renew(copy->process, copy->asked, now);
    peer.copy = std::move(copy);
  }
  again(peer, pause_after(++peer.tries, kLongestReadPause, context_.random));
  ask_the_rest();
  review();
}

void CatchUp::review() {
  const Time now = context_.scheduler.now();
  const auto own = disk_state(context_, seating_);
  if (!own || !enough(*own)) {
    ask_the_rest();
    return next_.start(kLongestReadPause, [this] { review(); });
  }
  patient_until_ = patient_until_.value_or(now + kUsualCopy);
  const auto awaited = [this](const Peer& peer) {
    return peer.tries == 0 && seating_.has(peer.id) && !context_.rings.is_down(peer.id);
  };
  if (now < *patient_until_ && std::ranges::any_of(peers_, awaited))
    return next_.start_at(*patient_until_, [this] { review(); });
  lifetime_.renew();
  next_.stop();
  for (Peer& peer : peers_) peer.retry.stop();
  on_done();
}

bool CatchUp::enough(const wire::DiskState& own) {
  const std::size_t all = seating_.seats.size();
  const bool newcomer = own.sure_at.value_or(0) < seating_.find(context_.id)->joined;
  // Emptied disks may be any number, so one of the intact must be in each write quorum. Some
  // earlier releases acknowledged with k seats.
  ReadingGoal goal{.read = seating_.quorum(),
                   .intact = seating_.unanimous ? seating_.k : all - seating_.write_quorum() + 1,
                   .sealed = newcomer ? seal_quorum_ : 0};
  std::size_t room = std::numeric_limits<std::size_t>::max();
  if (!has_read(seats_, goal, own, room)) return false;
  if (!context_.rings.predates_recovery(seating_.arc.ring)) return true;

  // Entries that a recovery entry left out may have given the seats to others, who then took
  // descriptors. Of k seats that have been sure since, one has truly copied them. Otherwise a
  // quorum has a disk that names them.
  if (were_sure_in(epoch_of(seating_.generation), own)) return true;
  goal.sealed = std::max(goal.sealed, goal.read);
  if (seating_.unanimous && may_lack_marks(own)) goal.read = all;
  ReadingGoal lost_goal = goal;
  lost_goal.sealed = seal_quorum_;
  // It may have made them up, so a peer whose memberships cannot be read is only a seat that is
  // out.
  std::vector<NodeId> unmet;
  for (std::size_t i = 0; i < asked_; ++i) {
    Peer& peer = peers_[i];
    if (peer.copy && !has_read_lost(peer.copy->disk, lost_goal, own, peer.room))
      unmet.push_back(peer.id);
  }
  return has_read_lost(own, lost_goal, own, room) && has_read(seats_, goal, own, room, unmet);
}

// Whether k of the seats that it has read have been sure in that epoch or a later one.
bool CatchUp::were_sure_in(Epoch epoch, const wire::DiskState& own) {
  Seats seats = seats_;
  for (SeatHistory& seat : seats) {
    for (SeatHolder& holder : seat) holder.joined = std::max(holder.joined, first_height(epoch));
  }
  std::size_t room = std::numeric_limits<std::size_t>::max();
  return has_read(seats, {.read = seating_.k}, own, room);
}

// An earlier release's entries also said which seats had missed a descriptor. Only this release
// stores memberships, so one of an epoch shows which seats were complete when that release's
// entries in it ended. If they are those of the present roster, no such word was left out.
bool CatchUp::may_lack_marks(const wire::DiskState& own) {
  const auto same_founder = [](const SeatHistory& then, const SeatHistory& now) {
    return !then.empty() && then.back() == now.back();
  };
  const Epoch drawn = epoch_of(ring_of(context_, seating_).record().height);
  for (Epoch epoch = epoch_of(seating_.generation); epoch-- > drawn;) {
    const auto vouches = [&](const wire::DiskState& disk) {
      return std::ranges::any_of(disk.earlier, [&](const wire::Membership& members) {
        return epoch_of(members.generation) == epoch &&
               std::ranges::equal(members.seats, seats_, same_founder);
      });
    };
    const auto peer_vouches = [&](const Peer& peer) {
      return peer.copy && vouches(peer.copy->disk);
    };
    if (!vouches(own) && std::ranges::none_of(peers_, peer_vouches)) return true;
    if (were_sure_in(epoch, own)) break;
  }
  return false;
}

bool CatchUp::has_read_lost(const wire::DiskState& namer, const ReadingGoal& goal,
                            const wire::DiskState& own, std::size_t& room) {
  return std::ranges::all_of(namer.earlier, [&](const wire::Membership& members) {
    return leads_to(members.seats, seats_) || has_read(members.seats, goal, own, room);
  });
}

bool CatchUp::has_read(const Seats& seats, const ReadingGoal& goal, const wire::DiskState& own,
                       std::size_t& room, const std::vector<NodeId>& ignored) {
  const auto met_at = [&](Time moment) {
    const auto disks = [&](const NodeId& id) -> const wire::DiskState* {
      if (id == context_.id) return &own;
      if (std::ranges::count(ignored, id) > 0) return nullptr;
      // Each reply costs hundreds of these searches, and the first byte saves a call of memcmp.
      const auto peer = std::ranges::find_if(
          peers_, [&](const Peer& one) { return one.id.bytes[0] == id.bytes[0] && one.id == id; });
      if (peer != peers_.end())
        return peer->copy && peer->lease.covers(moment) ? &peer->copy->disk : nullptr;
      if (room == 0) return nullptr;
      --room;
      add_peer(id);
      return nullptr;
    };
    return SeatReading::can_meet(seats, disks, goal);
  };
  if (met_at(Time::min())) return true;
  // By index, since peers may be added.
  for (std::size_t i = 0; i < asked_; ++i) {
    if (peers_[i].copy && met_at(peers_[i].lease.from())) return true;
  }
  return false;
}

}  // namespace lh
