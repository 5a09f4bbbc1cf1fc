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
    const auto kind = static_cast<Kind>(request.front() + (between_seats ? 3 : 0));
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
  if (options.only_service_arcs && parcel.message.kind == Kind::kCatchUp) {
    const auto request = wire::decode<wire::PeerRequest>(parcel.request).value();
    const wire::ArcName asked = std::get<wire::CatchUpRequest>(request).arc;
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

void World::deliver(const Parcel& parcel, const Courier::Answered& reply) {
  const Message message = parcel.message;
  Directory* const to = directory(message.to);
  if (to == nullptr) return reply(std::nullopt);
  if (message.kind >= Kind::kCatchUp)
    return to->handle_peer(id(message.from), parcel.request, reply);
  to->handle(parcel.request, [=, this](const Bytes& bytes) {
    auto answer = wire::decode<wire::DirectoryReply>(bytes).value();
    if (tamper) tamper(message.to, answer);
    reply(wire::encode(answer));
  });
}

}  // namespace lh
