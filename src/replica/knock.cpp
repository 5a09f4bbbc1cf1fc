#include "replica/knock.h"

#include "crypto/box.h"
#include "directory/descriptor.h"
#include "wire/codec.h"
#include "wire/session.h"

namespace lh {
namespace {

constexpr int kAttempts = 2;

template <class T>
std::optional<T> open_padded(const KnockKey& key, ByteSpan sealed, ByteSpan associated) {
  const auto plain = box::open(key.secret, sealed, associated);
  return plain ? wire::decode_padded<T>(*plain) : std::nullopt;
}

Bytes bound_to(const wire::IntroToken& token, ByteSpan front) {
  Bytes associated = copy_of(token.bytes);
  append(associated, front);
  return associated;
}

}  // namespace

KnockKey knock_key(const Delegation& delegation) {
  return {delegation.certificate.period, derive(delegation.signing_seed, "knock", {})};
}

Bytes seal_knock(const KnockKey& key, const wire::IntroToken& token, const wire::Knock& knock) {
  // A hello begins with a public key, which a point could tell from random bytes.
  Bytes sealed = copy_of(DhKey::generate().public_key().bytes);
  const Bytes plain = wire::encode_padded(knock, wire::kHelloSize - sealed.size() - box::kOverhead);
  append(sealed, box::seal(key.secret, plain, bound_to(token, sealed)));
  return sealed;
}

std::optional<wire::Knock> open_knock(const KnockKey& key, const wire::IntroToken& token,
                                      ByteSpan sealed) {
  if (sealed.size() < sizeof(DhPublic)) return std::nullopt;
  return open_padded<wire::Knock>(key, sealed.subspan(sizeof(DhPublic)),
                                  bound_to(token, sealed.first(sizeof(DhPublic))));
}

Bytes seal_answer(const KnockKey& key, ByteSpan knock, const wire::KnockAnswer& answer) {
  return box::seal(key.secret, wire::encode_padded(answer, wire::kRefusalSize - box::kOverhead),
                   knock);
}

std::optional<wire::KnockAnswer> open_answer(const KnockKey& key, ByteSpan knock, ByteSpan sealed) {
  return open_padded<wire::KnockAnswer>(key, sealed, knock);
}

Knocker::Knocker(Origin& origin, Colour colour, const KnockKey& key, const ListedPoint& point,
                 const wire::Knock& knock)
    : key_(key), sealed_(seal_knock(key, point.token, knock)), limit_(origin.loop()) {
  const wire::Introduce introduce{point.token, std::nullopt, sealed_};
  dial_ = std::make_unique<Dial>(origin, colour, point.relay,
                                 wire::ToIntroPoint{wire::encode<wire::IntroRequest>(introduce)},
                                 kAttempts);
  dial_->on_failed = [this] { on_miss(Miss::kNothing); };
  dial_->on_reply = [this](std::unique_ptr<Circuit> circuit, ByteSpan reply) {
    circuit_ = std::move(circuit);
    circuit_->on_message = [this](ByteSpan message) { hear(message); };
    circuit_->on_closed = [this] { on_miss(Miss::kNothing); };
    dial_.reset();
    limit_.start(wire::kLongestIntroduction, [this] { on_miss(Miss::kNothing); });
    hear(reply);
  };
}

void Knocker::hear(ByteSpan message) {
  const auto reply = wire::decode<wire::IntroReply>(message).value_or(wire::IntroGone{});
  // A point says waiting, then accepted, once each.
  if (reply.index() == progress_ && progress_ < 2) {
    ++progress_;
    if (const auto* waiting = std::get_if<wire::IntroWaiting>(&reply)) queued_ = waiting->crowded;
    return;
  }
  if (const auto* refused = std::get_if<wire::IntroRefused>(&reply)) {
    if (const auto answer = open_answer(key_, sealed_, refused->sealed)) return on_answer(*answer);
  }
  const auto* unheard = std::get_if<wire::IntroUnheard>(&reply);
  if (std::holds_alternative<wire::IntroGone>(reply) || (unheard != nullptr && unheard->broken))
    return on_miss(Miss::kGone);
  if (unheard != nullptr) return on_miss(Miss::kUnheard);
  on_miss(std::holds_alternative<wire::IntroBusy>(reply) ? Miss::kBusy : Miss::kNothing);
}

}  // namespace lh
