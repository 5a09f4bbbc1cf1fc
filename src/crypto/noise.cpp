#include "crypto/noise.h"

#include <algorithm>

#include "crypto/sha256.h"

namespace lh::noise {
namespace {

constexpr std::size_t kKeySize = sizeof(DhPublic::bytes);

std::pair<Secret, Secret> hkdf(const Secret& chain, ByteSpan input) {
  Hmac keyed(Hmac(chain).add(input).finish());
  const Secret first = Hmac(keyed).add(ByteArray<1>{1}).finish();
  return {first, keyed.add(first.bytes).add(ByteArray<1>{2}).finish()};
}

DhPublic key_at_front(ByteSpan bytes) {
  DhPublic key;
  std::ranges::copy(bytes.first(kKeySize), key.bytes.begin());
  return key;
}

// The token "e", sent and received.
Bytes write_ephemeral(Symmetric& state, const DhKey& ephemeral) {
  state.mix_hash(ephemeral.public_key().bytes);
  return copy_of(ephemeral.public_key().bytes);
}
DhPublic read_ephemeral(Symmetric& state, ByteSpan& message) {
  const DhPublic key = key_at_front(message);
  state.mix_hash(key.bytes);
  message = message.subspan(kKeySize);
  return key;
}

std::string_view name_of(Pattern pattern) {
  if (pattern == Pattern::kNn) return "Noise_NN_25519_AESGCM_SHA256";
  return pattern == Pattern::kNk ? "Noise_NK_25519_AESGCM_SHA256" : "Noise_IK_25519_AESGCM_SHA256";
}

}  // namespace

Symmetric::Symmetric(Pattern pattern, ByteSpan prologue, const DhPublic& responder) {
  std::ranges::copy(bytes_of(name_of(pattern)), hash_.bytes.begin());
  chain_.bytes = hash_.bytes;
  if (pattern == Pattern::kNn) {
    Sha256().add(hash_.bytes).add(prologue).add(responder.bytes).finish(hash_.bytes);
  } else {
    mix_hash(prologue);
    mix_hash(responder.bytes);
  }
}

void Symmetric::mix_hash(ByteSpan data) { Sha256().add(hash_.bytes).add(data).finish(hash_.bytes); }

bool Symmetric::mix_agreement(const DhKey& ours, const DhPublic& theirs) {
  const auto shared = ours.agree(theirs);
  if (shared) std::tie(chain_, key_) = hkdf(chain_, shared->bytes);
  return shared.has_value();
}

void Symmetric::encrypt_and_hash(ByteSpan plain, Bytes& message) {
  message.resize(message.size() + plain.size() + kTagSize);
  const MutableBytes sealed = MutableBytes(message).last(plain.size() + kTagSize);
  Cipher(key_).seal(plain, sealed, hash_.bytes);
  mix_hash(sealed);
}

std::optional<Bytes> Symmetric::decrypt_and_hash(ByteSpan sealed) {
  if (sealed.size() < kTagSize) return std::nullopt;
  Bytes plain(sealed.size() - kTagSize);
  if (!Cipher(key_).open(sealed, plain, hash_.bytes)) return std::nullopt;
  mix_hash(sealed);
  return plain;
}

Transport Symmetric::split() const {
  const auto [first, second] = hkdf(chain_, {});
  return {{Cipher(first), Cipher(second)}, hash_};
}

Secret Symmetric::secret(std::string_view label) const {
  return derive(chain_, label, {hash_.bytes});
}

Initiator::Initiator(ByteSpan prologue, const DhPublic& responder, const DhKey* own)
    : state_(own != nullptr ? Pattern::kIk : Pattern::kNk, prologue, responder),
      responder_(responder) {
  if (own != nullptr) own_ = *own;
}

Initiator Initiator::unauthenticated(ByteSpan prologue, const DhPublic& responder) {
  return Initiator(Symmetric(Pattern::kNn, prologue, responder));
}

// -> e [, es [, s, ss]]
std::optional<Bytes> Initiator::write(ByteSpan payload, const DhKey& ephemeral) {
  if (ephemeral_) return std::nullopt;
  Bytes message = write_ephemeral(state_, ephemeral);
  if (responder_) {
    if (!state_.mix_agreement(ephemeral, *responder_)) return std::nullopt;
    if (own_) {
      state_.encrypt_and_hash(own_->public_key().bytes, message);
      if (!state_.mix_agreement(*own_, *responder_)) return std::nullopt;
    }
    state_.encrypt_and_hash(payload, message);
  } else {
    append(message, payload);
    state_.mix_hash(payload);
  }
  ephemeral_ = ephemeral;
  return message;
}

std::optional<Responder> Responder::read(Pattern pattern, ByteSpan prologue, const DhKey& own,
                                         ByteSpan message) {
  if (message.size() < (pattern == Pattern::kIk ? kIkOverhead : kKeySize)) return std::nullopt;
  Responder responder(Symmetric(pattern, prologue, own.public_key()));
  Symmetric& state = responder.state_;
  responder.their_ephemeral_ = read_ephemeral(state, message);
  if (pattern == Pattern::kNn) {
    state.mix_hash(message);
    responder.payload_ = copy_of(message);
    return responder;
  }
  if (!state.mix_agreement(own, responder.their_ephemeral_)) return std::nullopt;
  if (pattern == Pattern::kIk) {
    const auto key = state.decrypt_and_hash(message.first(kKeySize + kTagSize));
    if (!key || !state.mix_agreement(own, key_at_front(*key))) return std::nullopt;
    responder.their_static_ = key_at_front(*key);
    message = message.subspan(kKeySize + kTagSize);
  }
  auto payload = state.decrypt_and_hash(message);
  if (!payload) return std::nullopt;
  responder.payload_ = std::move(*payload);
  return responder;
}

// <- e, ee [, se]
std::optional<Responder::Finished> Responder::write(ByteSpan payload,
                                                    const DhKey& ephemeral) const {
  Symmetric state = state_;
  Bytes reply = write_ephemeral(state, ephemeral);
  if (!state.mix_agreement(ephemeral, their_ephemeral_)) return std::nullopt;
  if (their_static_ && !state.mix_agreement(ephemeral, *their_static_)) return std::nullopt;
  state.encrypt_and_hash(payload, reply);
  Transport transport = state.split();
  std::swap(transport.ciphers.send, transport.ciphers.receive);
  return Finished{std::move(reply), std::move(transport)};
}

std::optional<Initiator::Finished> Initiator::read(ByteSpan reply) const {
  if (!ephemeral_ || reply.size() < kReplyOverhead) return std::nullopt;
  Symmetric state = state_;
  const DhPublic theirs = read_ephemeral(state, reply);
  if (!state.mix_agreement(*ephemeral_, theirs)) return std::nullopt;
  if (own_ && !state.mix_agreement(*own_, theirs)) return std::nullopt;
  auto payload = state.decrypt_and_hash(reply);
  if (!payload) return std::nullopt;
  return Finished{std::move(*payload), state.split()};
}

}  // namespace lh::noise
