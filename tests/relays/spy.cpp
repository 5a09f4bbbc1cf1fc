// With the order "spy", a relay records enough for a test to trace every circuit. Each hop is named
// by its handshake's ephemeral key or its fork's salt, which the hop before it sees too.
#include "spy.h"

#include "base/random.h"
#include "directory/descriptor.h"
#include "link/links.h"
#include "orders.h"
#include "relay/last_hop.h"
#include "relay/trunk_table.h"
#include "wire/codec.h"
#include "wire/hop.h"
#include "wire/sequence.h"

namespace lh::rogue {
namespace {

constexpr std::size_t kNameSize = 12;

bool spying() {
  static const bool ordered = !order("spy").is_null();
  return ordered;
}

std::string& name_of(const Channel* channel) {
  static HashMap<const Channel*, std::string> names;
  return names[channel];
}

wire::Assembler& assembler_of(const Channel* channel) {
  static HashMap<const Channel*, wire::Assembler> assemblers;
  return assemblers[channel];
}

// What two circuits have in common when they are the two ends of one step of a visit.
struct Subject {
  template <class Message>
  std::string of(ByteSpan bytes) const {
    const auto message = wire::decode<Message>(bytes);
    return message ? std::visit(*this, *message) : "";
  }
  std::string operator()(const wire::Await& role) const { return "meet " + hex(role.cookie); }
  std::string operator()(const wire::Join& role) const { return "meet " + hex(role.cookie); }
  std::string operator()(const wire::ToDirectory& role) const {
    return of<wire::DirectoryRequest>(role.request);
  }
  std::string operator()(const wire::ToIntroPoint& role) const {
    return of<wire::IntroRequest>(role.request);
  }
  std::string operator()(const wire::GetDescriptor& get) const { return "look " + hex(get.key); }
  std::string operator()(const wire::AuditDescriptor& ask) const { return "look " + hex(ask.key); }
  std::string operator()(const wire::PutDescriptor& put) const {
    return "look " + hex(parse_descriptor(put.descriptor).value().certificate.blinded);
  }
  std::string operator()(const wire::NoteDescriptor& note) const {
    return (*this)(wire::PutDescriptor{.descriptor = note.descriptor});
  }
  std::string operator()(const wire::Introduce& ask) const { return "intro " + hex(ask.token); }
  std::string operator()(const wire::Ride& ride) const {
    const auto request = wire::decode<wire::DirectoryRequest>(ride.lookup).value();
    return "ride " + hex(std::get<wire::GetDescriptor>(request).key);
  }
  std::string operator()(const wire::RegisterAtSeat& host) const {
    return "ride " + hex(host.certificate.blinded);
  }
  std::string operator()(const wire::Register& host) const {
    return "intro " + hex(wire::intro_token(self, host.secret));
  }
  std::string operator()(const auto& /*other*/) const { return ""; }

  static std::string hex(const auto& tagged) { return to_hex(tagged.bytes); }
  NodeId self;
};

std::string name_of(const wire::Opening& opening) {
  const auto* fork = std::get_if<wire::CircuitFork>(&opening);
  const ByteSpan unique =
      fork != nullptr ? ByteSpan(fork->head.salt.bytes) : std::get<wire::Create>(opening).handshake;
  return to_hex(unique.first(kNameSize));
}

std::string sender_of(const Channel& channel) {
  return channel.link_->stream_->socket().remote().value_or(Endpoint{}).to_string();
}

Subject subject_at(const Channel& channel) { return {channel.link_->links_.identity_.value().id}; }

}  // namespace

void overhear(const Side& side, ByteSpan payload) {
  if (!spying()) return;
  wire::Assembler& assembler = assembler_of(side.channel.get());
  if (assembler.add(payload, kMostHopMessage) != wire::Assembler::Result::kWhole) return;
  const Bytes message = assembler.take();
  const std::string& hop = name_of(side.channel.get());
  for (const wire::Extend& extend : wire::decode_sequence<wire::Extend>(message)) {
    record({{"hop", hop}, {"next", name_of(extend.create)}});
  }
  const std::string subject = subject_at(*side.channel).of<wire::FromHost>(message);
  if (!subject.empty()) record({{"hop", hop}, {"subject", subject}});
}

void real_last_hop(LastHop*, std::unique_ptr<Channel>, std::size_t,
                   noise::Responder) asm("__real_" LH_LAST_HOP);
void last_hop(LastHop* self, std::unique_ptr<Channel> channel, std::size_t position,
              noise::Responder handshake) asm("__wrap_" LH_LAST_HOP);

void last_hop(LastHop* self, std::unique_ptr<Channel> channel, std::size_t position,
              noise::Responder handshake) {
  if (spying()) {
    const std::string hop = to_hex(ByteSpan(handshake.their_ephemeral().bytes).first(kNameSize));
    name_of(channel.get()) = hop;
    assembler_of(channel.get()) = {};
    const auto request = wire::decode<wire::HopRequest>(handshake.payload()).value();
    record({{"hop", hop},
            {"from", sender_of(*channel)},
            {"subject", std::visit(subject_at(*channel), request.role)}});
  }
  real_last_hop(self, std::move(channel), position, std::move(handshake));
}

using Opened = std::optional<wire::ForkRequest>;
Opened real_open_fork(TrunkTable*, const wire::CircuitFork&, const ForkKeys&,
                      const Channel&) asm("__real_" LH_OPEN_FORK);
Opened open_fork(TrunkTable* self, const wire::CircuitFork& fork, const ForkKeys& keys,
                 const Channel& from) asm("__wrap_" LH_OPEN_FORK);

Opened open_fork(TrunkTable* self, const wire::CircuitFork& fork, const ForkKeys& keys,
                 const Channel& from) {
  Opened request = real_open_fork(self, fork, keys, from);
  if (request && spying()) {
    const std::string hop = name_of(fork);
    record({{"hop", hop},
            {"from", sender_of(from)},
            {"subject", ""},
            {"trunk", to_hex(fork.head.trunk.bytes)},
            {"key", to_hex(keys.out.bytes)}});
    record({{"hop", hop}, {"next", name_of(request->next)}});
  }
  return request;
}

Colour real_colour_of(const ServiceKey&) asm("__real_" LH_COLOUR_OF);
Colour any_colour(const ServiceKey& key) asm("__wrap_" LH_COLOUR_OF);

// With the order "colour-blind", a client tosses a coin for its guard.
Colour any_colour(const ServiceKey& key) {
  if (order("colour-blind").is_null()) return real_colour_of(key);
  return Random().below(2) == 0 ? Colour::kAmber : Colour::kBlue;
}

}  // namespace lh::rogue
