// The simulated network.
#include <utility>

#include "wire/codec.h"
#include "world.h"

namespace lh {

class World::SimulatedCourier final : public Courier {
 public:
  SimulatedCourier(World& world, Node from) : world_(world), from_(from) {}

  void ask(const NodeId& directory, Bytes request, Answered done) override {
    // A request begins with its kind.
    const bool between_seats = from_ < world_.service || from_ > world_.client;
    auto kind = static_cast<Kind>(request.front());
    // A fetch's notices fare as its questions do.
    if (kind > Kind::kAudit) kind = Kind::kGet;
    if (between_seats) kind = Kind::kCatchUp;
    ++world_.sent[kind];
    world_.send({{from_, world_.route(world_.node_of(directory)), kind},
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
  const Fate its = fate(parcel.message);
  if (its.held) return held_.push_back(std::move(parcel));

  // Whichever comes first of the reply and the courier's time limit.
  const auto sending = std::make_shared<Parcel>(std::move(parcel));
  const auto limit = plan(its.request_lost || its.reply_lost ? its.there + its.back : 10s,
                          [sending] { std::exchange(sending->done, nullptr)(std::nullopt); });
  if (its.request_lost) return;
  if (its.again_after)
    after(*its.again_after, [=, this] { deliver(*sending, [](const auto&) {}); });
  after(its.there, [=, this] {
    deliver(*sending, [=, this](std::optional<Bytes> reply) {
      if (its.reply_lost) return;
      after(its.back, [this, sending, limit, reply = std::move(reply)]() mutable {
        if (!sending->done) return;
        timers_.erase(limit);
        std::exchange(sending->done, nullptr)(std::move(reply));
      });
    });
  });
}

std::optional<Bytes> World::lie(const Parcel& parcel) {
  Machine& liar = nodes_[parcel.message.to];
  if (parcel.message.kind == Kind::kCatchUp) {
    const auto request = wire::decode<wire::CatchUpRequest>(parcel.request).value();
    if (withholders.contains(relay_of(parcel.message.to))) return std::nullopt;
    wire::DiskState disk{request.generation, true};
    if (inventors.contains(relay_of(parcel.message.to))) {
      for (int i = 0; i < 100; ++i)
        disk.earlier.push_back({.seats = {{{.id = {{static_cast<std::uint8_t>(i)}}}}}});
    }
    return wire::encode(wire::CatchUpReply{.disk = disk});
  }
  const auto standing = [&](Period period) {
    const Roster& askers = *rosters_[known(parcel.message.from)];
    return wire::SeatStanding{true, askers.ring(period) ? seating(askers, period).generation : 0,
                              true};
  };
  using Reply = wire::DirectoryReply;
  const Overloaded answer{
      [&](const wire::GetDescriptor& get) -> Reply {
        return wire::Shown{standing(get.ring.period), liar.first_sent[get.ring.period]};
      },
      [&](const wire::PutDescriptor& put) -> Reply {
        const Period period = parse_descriptor(put.descriptor).value().certificate.period;
        if (liar.first_sent[period].empty()) liar.first_sent[period] = put.descriptor;
        liar.last_sent = descriptor_digest(put.descriptor);
        return wire::Holding{standing(period), liar.last_sent};
      },
      [](const wire::NoteDescriptor&) -> Reply { return wire::Holding{}; },
      [&](const wire::AuditDescriptor& audit) -> Reply {
        return wire::Holding{standing(audit.ring.period), liar.last_sent};
      }};
  return wire::encode(
      std::visit(answer, wire::decode<wire::DirectoryRequest>(parcel.request).value()));
}

void World::deliver(const Parcel& parcel, const Courier::Answered& reply) {
  const Message message = parcel.message;
  Directory* const to = directory(message.to);
  if (to == nullptr) return reply(std::nullopt);
  if (message.from == client) answered_client_at_[relay_of(message.to)] = scheduler.now();
  if (liars.contains(relay_of(message.to))) return reply(lie(parcel));
  if (message.kind == Kind::kCatchUp)
    return to->handle_peer(id(message.from), parcel.request, reply);
  to->handle(parcel.request, [=, this](Bytes bytes) {
    if (!tamper) return reply(std::move(bytes));
    auto answer = wire::decode<wire::DirectoryReply>(bytes).value();
    tamper(message.to, answer);
    reply(wire::encode(answer));
  });
}

}  // namespace lh
