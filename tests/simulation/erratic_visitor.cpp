#include "erratic_visitor.h"

#include "circuit/visit_circuits.h"
#include "replica/knock.h"
#include "wire/codec.h"

namespace lh::sim {

struct ErraticVisitor::Try {
  std::weak_ptr<Held::element_type> meeting;
  std::optional<ClientHandshake> handshake;
  std::optional<EarlyData> early;
  std::optional<wire::Claim> claim;
  std::optional<wire::SessionId> resumed;
  bool repeats_claim = false;
};

void ErraticVisitor::step() {
  if (instances_.empty() || chance(1)) return look_up();
  if (chance(75)) return sessions.speak();
  if (chance(75)) return greet();
  if (chance(40)) return ride();
  chance(50) ? knock() : sessions.close_one();
}

void ErraticVisitor::look_up() {
  std::vector<NodeId> all = seats();
  const wire::GetDescriptor get{rings.ring_for(period()), delegation.certificate.blinded};
  dial(any_of(all), wire::ToDirectory{wire::encode<wire::DirectoryRequest>(get)},
       [this](ByteSpan bytes) {
         const auto reply = wire::decode<wire::DirectoryReply>(bytes);
         const auto* shown = reply ? std::get_if<wire::Shown>(&*reply) : nullptr;
         const auto found = shown != nullptr ? parse_descriptor(shown->descriptor) : std::nullopt;
         if (!found) return;
         const Reading reading = read_descriptor(*found, identity.public_key(), nullptr);
         instances_ = std::get<DescriptorContents>(reading).instances;
         std::erase_if(instances_, [](const Instance& each) { return each.points.empty(); });
       });
}

std::shared_ptr<ErraticVisitor::Try> ErraticVisitor::await_greeting(
    ClientHandshake::Request& request) {
  auto rendezvous = VisitCircuits(origin, colour).rendezvous();
  if (!rendezvous.circuit) return nullptr;
  request.rendezvous = rendezvous.relay;
  request.rendezvous_key = rendezvous.key;
  request.cookie = rendezvous.cookie;
  request.port = chance(90) ? 80 : 81;
  const Held held = hold(std::move(rendezvous.circuit));
  auto attempt = std::make_shared<Try>(Try{held});
  (*held)->on_message = [this, attempt](ByteSpan greeting) {
    auto established = attempt->handshake->finish(greeting);
    if (!established) return;
    ++reach.meetings;
    reach.repeated_claims += attempt->repeats_claim ? 1 : 0;
    const wire::SessionId id = attempt->resumed.value_or(established->greeting.ticket.id);
    sessions.add(std::move(*attempt->meeting.lock()), std::move(*established), id);
  };
  return attempt;
}

void ErraticVisitor::greet() {
  ClientHandshake::Request request{.period = period()};
  const auto attempt = await_greeting(request);
  if (!attempt) return;
  if (chance(50)) request.resume = sessions.any_ticket();
  if (request.resume) {
    attempt->resumed = request.resume->id;
  } else if (!claims_.empty() && chance(50)) {
    request.claim = any_of(claims_);
    attempt->repeats_claim = true;
  } else if (chance(80)) {
    request.claim = attempt->early.emplace(origin.loop(), [] { return Bytes(9); }).claim();
    claims_.push_back(request.claim.value());
    if (claims_.size() > 6) claims_.erase(claims_.begin());
  }
  attempt->claim = request.claim;
  const ListedPoint point = any_of(any_of(instances_).points);
  attempt->handshake =
      ClientHandshake::start({identity.public_key(), point.token.bytes}, point.key, request);
  const wire::Introduce introduce{point.token, std::nullopt, attempt->handshake->message()};
  for (int copies = chance(5) ? 2 : 1; copies > 0; --copies) {
    dial_point(point.relay, introduce,
               [this, attempt](ByteSpan message) { hear_point(*attempt, message); });
  }
}

void ErraticVisitor::hear_point(Try& attempt, ByteSpan message) {
  const auto reply = wire::decode<wire::IntroReply>(message);
  const auto* waiting = reply ? std::get_if<wire::IntroWaiting>(&*reply) : nullptr;
  const Held meeting = attempt.meeting.lock();
  if (waiting == nullptr || !waiting->early_key || !attempt.early) return;
  claims_.push_back({attempt.claim->id, waiting->early_key->stamp});
  if (!meeting || !*meeting || !(*meeting)->built() || chance(70)) return;
  if (const auto sealed = attempt.early->seal(*attempt.handshake, *waiting->early_key))
    (*meeting)->send(*sealed);
}

void ErraticVisitor::ride() {
  ClientHandshake::Request request{.period = wire::minute_of(origin.roster().now())};
  const auto attempt = await_greeting(request);
  if (!attempt) return;
  std::vector<NodeId> all = seats();
  const NodeId seat = any_of(all);
  const Certificate& certificate = delegation.certificate;
  attempt->handshake = ClientHandshake::start_blind(
      {identity.public_key(), wire::seat_token(seat, certificate.blinded).bytes}, request);
  attempt->handshake->expect(link_key(NodeId{certificate.signer.bytes}).value());
  const wire::GetDescriptor get{rings.ring_for(period()), certificate.blinded};
  dial_point(seat,
             wire::Ride{wire::encode<wire::DirectoryRequest>(get), attempt->handshake->message()},
             [](ByteSpan /*reply*/) {});
}

// As one of several made-up hosts, or as the receiver itself. None claims to be fitter than a
// host that is stopping, since the real one would then rightly stand by.
void ErraticVisitor::knock() {
  Instance& receiver = any_of(instances_);
  const auto small = [this] { return static_cast<std::uint32_t>(random.below(3)); };
  wire::Knock knock{.from = receiver,
                    .serving = chance(50),
                    .publishing = chance(50),
                    .your_version = receiver.version + small() - 1,
                    .you_expire = chance(20),
                    .revocations = std::vector<wire::Revocation>(small(), {{}, small()})};
  knock.from.id.host += small();
  knock.from.id.start += small();
  knock.from.version += small();
  knock.from.priority = {wire::Fitness::kLeaving, chance(50), small(), chance(50)};
  knock.from.points.resize(std::min<std::size_t>(small(), knock.from.points.size()));
  const ListedPoint point = any_of(receiver.points);
  const wire::Introduce introduce{point.token, std::nullopt,
                                  seal_knock(knock_key(delegation), point.token, knock)};
  dial_point(point.relay, introduce, [this](ByteSpan message) {
    const auto reply = wire::decode<wire::IntroReply>(message);
    reach.answered_knocks += reply && std::holds_alternative<wire::IntroRefused>(*reply) ? 1 : 0;
  });
}

}  // namespace lh::sim
