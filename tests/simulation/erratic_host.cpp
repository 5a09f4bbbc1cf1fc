#include "erratic_host.h"

#include "wire/codec.h"

namespace lh::sim {

void ErraticHost::step() {
  if (points_.size() < 4) {
    std::vector<NodeId> all = seats();
    const NodeId relay = any_of(all);
    const auto secret = random.draw<Secret>();
    points_.push_back(
        {{relay, wire::intro_token(relay, secret), key_.public_key()}, secret, points_.empty()});
    return attend(points_.size() - 1);
  }
  if (revision_ == 0 || chance(1)) return publish();
  if (!hellos_.empty() && chance(60)) return answer();
  if (chance(90)) return sessions.speak();
  if (chance(20)) return sessions.close_one();
  const std::size_t place = random.below(points_.size());
  !*points_[place].circuit || chance(10) ? attend(place) : chatter();
}

void ErraticHost::attend(std::size_t place) {
  Point& point = points_[place];
  point.forwarded = 0;
  point.circuit = dial_point(point.listed.relay, wire::Attend{},
                             [this, place](ByteSpan message) { hear(place, message); });
}

void ErraticHost::hear(std::size_t place, ByteSpan message) {
  Point& point = points_[place];
  if (message.empty()) return tell(point, registration(point));
  const auto said = wire::decode<wire::ToHost>(message).value();
  reach.registrations += std::holds_alternative<wire::Registered>(said) ? 1 : 0;
  const auto* introductions = std::get_if<wire::Introductions>(&said);
  if (introductions == nullptr) return;
  for (const wire::Forwarded& each : introductions->forwarded) {
    const auto handshake = HostHandshake::read({identity.public_key(), point.listed.token.bytes},
                                               key_, noise::Pattern::kNk, each.sealed);
    hellos_.push_back({place, point.forwarded++,
                       handshake ? std::make_shared<HostHandshake>(*handshake) : nullptr});
  }
}

void ErraticHost::tell(Point& point, const wire::FromHost& message) {
  const auto& circuit = *point.circuit;
  if (circuit && circuit->built()) circuit->send(wire::encode(message));
}

wire::FromHost ErraticHost::registration(const Point& point) {
  const auto credit = static_cast<wire::Credit>(random.below(wire::kMostCredit + 1));
  if (point.at_seat == chance(5)) return wire::Register{point.secret, credit};
  const auto token = wire::seat_token(point.listed.relay, delegation.certificate.blinded);
  return wire::RegisterAtSeat{
      delegation.certificate,
      delegation.signing_key().sign(wire::kSeatRegistrationLabel, token.bytes),
      revision_ + random.below(1ULL << 40), credit};
}

void ErraticHost::chatter() {
  Point& point = any_of(points_);
  std::vector<wire::FromHost> all{
      registration(point),
      wire::Probe{},
      wire::EarlyOffer{},
      wire::EarlyOffer{wire::EarlyKey{}},
      wire::Serving{random.below(1ULL << 40)},
      wire::Answers{.credit = static_cast<wire::Credit>(random.below(wire::kMostCredit + 1)),
                    .load = static_cast<wire::Load>(random.below(3)),
                    .withdrawn = chance(10)}};
  tell(point, any_of(all));
}

// Up to three instances, among which it shares out its points anew each time.
void ErraticHost::publish() {
  DescriptorContents contents;
  for (auto left = static_cast<std::uint32_t>(1 + random.below(3)); left > 0; --left) {
    const auto fitness = static_cast<wire::Fitness>(chance(80) ? 2 : random.below(2));
    contents.instances.push_back(
        {.id = {left, chance(10) ? 1U : 0U}, .priority = {fitness, chance(80), 0, chance(50)}});
  }
  for (const Point& point : points_) any_of(contents.instances).points.push_back(point.listed);
  revision_ = std::max(revision_, rings.revision_base(period())) + random.below(1ULL << 32);
  const wire::PutDescriptor put{
      rings.ring_for(period()).derived,
      seal_descriptor(identity.public_key(), delegation, revision_, contents, {}, random)};
  for (const NodeId& seat : seats()) {
    if (chance(10)) continue;
    dial(seat, wire::ToDirectory{wire::encode<wire::DirectoryRequest>(put)},
         [this](ByteSpan bytes) {
           const auto reply = wire::decode<wire::DirectoryReply>(bytes);
           reach.stored += reply && std::holds_alternative<wire::Holding>(*reply) ? 1 : 0;
         });
  }
}

void ErraticHost::answer() {
  std::swap(any_of(hellos_), hellos_.back());
  const Hello hello = hellos_.back();
  if (chance(90)) hellos_.pop_back();
  const auto verdict = static_cast<wire::Verdict>(chance(80) ? 0 : random.below(4));
  wire::Answers answers{.credit = 4};
  if (chance(95)) answers.answers.push_back({hello.number, verdict});
  if (hello.handshake && chance(15)) {
    const wire::Refusal refusal{static_cast<wire::Refusal::Reason>(random.below(5)),
                                static_cast<std::uint32_t>(random.below(3)), 100ms};
    answers.refusals.push_back({hello.number, hello.handshake->refuse(refusal)});
  }
  tell(points_[hello.point], answers);
  if (hello.handshake && chance(90)) join(*hello.handshake);
}

void ErraticHost::join(const HostHandshake& handshake) {
  const wire::Hello& hello = handshake.hello();
  wire::Greeting greeting = handshake.fresh_greeting(true);
  if (chance(20)) greeting.verdict = static_cast<wire::Greeted>(random.below(4));
  if (chance(5)) greeting.ticket = sessions.any_ticket().value_or(greeting.ticket);
  const auto accepted = std::make_shared<HostHandshake::Accepted>(handshake.accept(greeting));
  const Held held = dial(
      hello.rendezvous, wire::Join{hello.cookie, accepted->greeting}, [](ByteSpan /*reply*/) {},
      hello.rendezvous_key);
  (*held)->on_reply = [this, accepted, place = held.get(),
                       id = hello.resume ? hello.resume->id : greeting.ticket.id](ByteSpan reply) {
    if (!wire::decode<wire::RendezvousReply>(reply).value().accepted) return;
    ++reach.meetings;
    sessions.add(std::move(*place), std::move(accepted->established), id);
  };
}

}  // namespace lh::sim
