#include "relay/switchboard.h"

#include "wire/codec.h"

namespace lh {
namespace {

// No role can be reached on a path shorter than the protocol's.
bool may_stand_at(std::size_t position, const wire::HopRole& role) {
  if (std::holds_alternative<wire::Forward>(role)) return position + 1 < kMostHops;
  return position >= (std::holds_alternative<wire::Await>(role) ? 2 : 3) && position < kMostHops;
}

// For the roles that end a circuit.
bool may_end_with(const std::optional<Listing>& self, const wire::HopRole& role) {
  return !self || !self->pinnable ||
         (std::holds_alternative<wire::ToDirectory>(role) && self->in_old_ring);
}

}  // namespace

Switchboard::Switchboard(Loop& loop, Links& links, const NodeId& self, HandshakeKeys& keys,
                         AddressBook addresses, Roles roles)
    : loop_(loop),
      links_(links),
      self_(self),
      keys_(keys),
      addresses_(std::move(addresses)),
      roles_(std::move(roles)),
      waiting_(loop, std::bind_front(&Switchboard::answer, this),
               [&links] { return links.lag(); }) {
  links.share_window([this](const NodeId& id) { return addresses_(id).has_value(); });
  links.serve(Topic::kCircuit, [this](std::unique_ptr<Channel> channel) {
    // Anyone can make an identity, so only a listed one shows that a relay came before.
    const bool after_relay = channel->peer() && addresses_(*channel->peer());
    waiting_.enter(std::move(channel), after_relay);
  });
}

void Switchboard::answer(const wire::Create& create, std::unique_ptr<Channel> channel) {
  const DhKey* key = keys_.find(create.key_hint);
  const auto link = channel->link_transcript();
  if (key == nullptr || !link || (create.key_proved && create.position > 0)) return;
  ++handshakes_;
  const auto pattern = create.key_proved ? noise::Pattern::kNn : noise::Pattern::kNk;
  auto handshake = noise::Responder::read(wire::hop_suite(create.position), pattern,
                                          bytes_of(wire::kHopPrologue), *key, create.handshake);
  if (!handshake) return;
  const auto request = wire::decode<wire::HopRequest>(handshake->payload());
  if (!request || request->position != create.position ||
      !may_stand_at(create.position, request->role)) {
    return;
  }
  if (!std::holds_alternative<wire::Forward>(request->role) &&
      (!may_end_with(addresses_(self_), request->role) ||
       !keys_.first_use(handshake->their_ephemeral()))) {
    return;
  }
  auto hop =
      std::make_unique<LastHop>(std::move(channel), request->position, std::move(*handshake));
  std::visit(
      Overloaded{
          [&](const wire::Forward&) { forward(std::move(hop), *link); },
          [&](const wire::Await& role) { rendezvous_.await(role, std::move(hop)); },
          [&](const wire::Join& role) { keep(rendezvous_.join(role, std::move(hop))); },
          [&](const wire::ToDirectory& role) { consult_directory(role.request, std::move(hop)); },
          [&](const wire::ToIntroPoint& role) { roles_.intro_point(role.request, std::move(hop)); },
      },
      request->role);
}

void Switchboard::forward(std::unique_ptr<LastHop> hop, const Digest& link) {
  hop->send(hop->position() == 0 ? ByteSpan(link.bytes) : ByteSpan());
  Forwarder& forwarder =
      forwarders_.add(std::make_unique<Forwarder>(loop_, links_, addresses_, std::move(hop)));
  forwarder.on_closed = [this, &forwarder] { forwarders_.remove(forwarder); };
  forwarder.on_answered = [this](bool refused) { waiting_.note_neighbour(refused); };
  forwarder.on_extended = [this, &forwarder](std::unique_ptr<Bridge> bridge) {
    keep(std::move(bridge));
    forwarders_.remove(forwarder);
  };
}

void Switchboard::consult_directory(ByteSpan request, std::unique_ptr<LastHop> hop) {
  const std::uint64_t errand = next_errand_++;
  hop->on_closed = [this, errand] { errands_.erase(errand); };
  errands_.emplace(errand, std::move(hop));
  roles_.directory(request, lifetime_.guard([this, errand](const Bytes& reply) {
    if (const auto waiting = errands_.extract(errand)) waiting.mapped()->send(reply);
  }));
}

void Switchboard::keep(std::unique_ptr<Bridge> bridge) {
  if (!bridge) return;
  Bridge& kept = bridges_.add(std::move(bridge));
  kept.on_closed = [this, &kept] { bridges_.remove(kept); };
}

}  // namespace lh
