// The simulated network, and the forgeries with which it switches a rule off.
#include <utility>

#include "wire/codec.h"
#include "world.h"

namespace lh {

class World::SimulatedCourier final : public Courier {
 public:
  SimulatedCourier(World& world, Node from) : world_(world), from_(from) {}

  void ask(const NodeId& directory, Bytes request, Answered done) override {
    // A DirectoryRequest begins with its kind.
    const Kind kind = from_ < world_.options.relays ? Kind::kCatchUp : Kind{request.front()};
    ++world_.sent[kind];
    world_.send({{from_, world_.node_of(directory), kind},
                 std::move(request),
                 lifetime_.guard(std::move(done))});
  }

 private:
  World& world_;
  const Node from_;
  Lifetime lifetime_;
};

std::unique_ptr<Courier> World::courier(Node from) {
  return std::make_unique<SimulatedCourier>(*this, from);
}

void World::release() {
  for (Parcel& parcel : std::exchange(held_, {})) send(std::move(parcel));
}

void World::send(Parcel parcel) {
  if (options.only_service_arcs && parcel.message.kind == Kind::kCatchUp) {
    const auto asked = wire::decode<wire::CatchUpRequest>(parcel.request)->arc;
    if (asked != arc(asked.ring.period)) return;
  }
  const Fate its = fate(parcel.message);
  if (its.held) return held_.push_back(std::move(parcel));

  // Whichever comes first of the reply and the courier's time limit.
  const auto done = std::make_shared<Courier::Answered>(std::exchange(parcel.done, nullptr));
  const auto answer = [done](std::optional<Bytes> reply) {
    if (const auto first = std::exchange(*done, nullptr)) first(std::move(reply));
  };
  after(its.request_lost || its.reply_lost ? its.there + its.back : 10s,
        [answer] { answer(std::nullopt); });
  if (its.request_lost) return;
  if (its.again_after) after(*its.again_after, [=, this] { deliver(parcel, [](const auto&) {}); });
  after(its.there, [=, this] {
    deliver(parcel, [=, this](const std::optional<Bytes>& reply) {
      if (!its.reply_lost) after(its.back, [=] { answer(reply); });
    });
  });
}

void World::check_every_quorum(Period period) {
  const Revision owed = acknowledged(period);
  if (owed == 0) return;
  const wire::ArcName name = arc(period);
  const Bytes get =
      wire::encode<wire::DirectoryRequest>(wire::GetDescriptor{name.ring, blinded(period)});
  // A client may have any roster that was ever signed.
  std::map<Generation, Seating> seatings;
  for (const RosterPtr& roster : rosters_) {
    const RingPtr ring = roster->ring(period);
    const Generation generation = ring->generation(name.index);
    if (!seatings.contains(generation)) {
      seatings[generation] = {name, generation, ring->seats(name.index)};
    }
  }
  std::map<Generation, std::size_t> stale;
  for (Node relay = 0; relay < options.relays; ++relay) {
    deliver({{client, relay, Kind::kGet}, get}, [&, relay](const std::optional<Bytes>& bytes) {
      const auto reply = bytes ? wire::decode<wire::DirectoryReply>(*bytes) : std::nullopt;
      const auto* shown = reply ? std::get_if<wire::Shown>(&*reply) : nullptr;
      if (shown == nullptr ||
          parse_descriptor(shown->descriptor).value_or(wire::Descriptor{}).revision >= owed) {
        return;
      }
      for (const auto& [generation, seating] : seatings) {
        wire::SeatStanding standing = shown->standing;
        if (options.off == Rule::kFetchMatchesGeneration) standing.generation = generation;
        if (!seating.has(id(relay)) || !seating.counts(standing)) continue;
        check(++stale[generation] < options.k, "k sure seats lack what was acknowledged");
      }
    });
  }
  run(0s);
}

void World::deliver(const Parcel& parcel, const Courier::Answered& reply) {
  const auto [from, to, kind] = parcel.message;
  if (kind == Kind::kCatchUp) return deliver_to_peer(parcel, reply);
  if (kind == Kind::kConfirm && options.off == Rule::kPublishTwoRounds) {
    const auto asked = wire::decode<wire::DirectoryRequest>(parcel.request);
    return reply(first_round_[{from, to, std::get<wire::ConfirmDescriptor>(*asked).ring.period}]);
  }
  if (directory(to) == nullptr) return reply(std::nullopt);
  directory(to)->handle(parcel.request,
                        [=, this](const Bytes& bytes) { reply(forge_reply(parcel, bytes)); });
}

bool World::once_sure(Node relay, const wire::ArcName& arc) const {
  const auto seating = nodes_[relay].rings->seating(arc);
  return seating && seating->has(id(relay)) && directory(relay)->shelf().mark(arc).once_sure;
}

Bytes World::forge_reply(const Parcel& parcel, const Bytes& bytes) {
  if (options.off == Rule::kNoneOff && !tamper) return bytes;
  const auto [from, to, kind] = parcel.message;
  const Period period =
      std::visit(Overloaded{
                     [](const wire::PutDescriptor& put) {
                       return parse_descriptor(put.descriptor)->certificate.period;
                     },
                     [](const auto& ask) { return ask.ring.period; },
                 },
                 *wire::decode<wire::DirectoryRequest>(parcel.request));
  auto reply = *wire::decode<wire::DirectoryReply>(bytes);
  const auto forge = [&, from = from, to = to](wire::SeatStanding& standing) {
    if (options.off == Rule::kCatchUpAfterRestart) standing.sure |= once_sure(to, arc(period));
    const auto theirs = options.off == Rule::kFetchMatchesGeneration && from == client
                            ? rings(client).seating(arc(period))
                            : std::nullopt;
    if (theirs) standing.generation = theirs->generation;
  };
  std::visit(Overloaded{[](wire::Declined) {}, [](wire::Toll) {},
                        [&](auto& answer) { forge(answer.standing); }},
             reply);
  if (tamper && from == client) tamper(to, reply);
  if (kind == Kind::kPut) first_round_[{from, to, period}] = wire::encode(reply);
  return wire::encode(reply);
}

void World::deliver_to_peer(const Parcel& parcel, const Courier::Answered& reply) {
  const Node to = parcel.message.to;
  const auto asked = *wire::decode<wire::CatchUpRequest>(parcel.request);
  const std::tuple pair(parcel.message.from, to, asked.arc.ring.period);
  if (!asked.page && options.off == Rule::kCatchUpTwoRounds) return reply(first_round_[pair]);
  if (directory(to) == nullptr) return reply(std::nullopt);

  auto request = asked;
  NodeId asker = id(parcel.message.from);
  const auto theirs = rings(to).seating(asked.arc);
  if (options.off == Rule::kCatchUpSpreadsRoster && theirs) {
    request.generation = theirs->generation;
    asker = id(to);
  }
  directory(to)->handle_peer(asker, wire::encode(request), [=, this](std::optional<Bytes> bytes) {
    if (!bytes || options.off == Rule::kNoneOff) return reply(std::move(bytes));
    auto answer = *wire::decode<wire::CatchUpReply>(*bytes);
    if (options.off == Rule::kCatchUpSpreadsRoster) answer.standing.generation = asked.generation;
    if (options.off == Rule::kCatchUpAfterRestart) answer.standing.sure |= answer.once_sure;
    if (options.off == Rule::kWideOutageNeedsDisks) answer.once_sure = true;
    reply(first_round_[pair] = wire::encode(answer));
  });
}

}  // namespace lh
