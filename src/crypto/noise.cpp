#include "crypto/noise.h"

#include <algorithm>
#include <string>

#include "crypto/sha256.h"

namespace lh::noise {
namespace {

constexpr std::size_t kKeySize = sizeof(DhPublic::bytes);

template <std::size_t Count>
std::array<Secret, Count> hkdf(const Secret& chain, ByteSpan input) {
  const Hmac keyed(Hmac(chain).add(input).finish());
  std::array<Secret, Count> outputs;
  for (std::size_t i = 0; i < Count; ++i) {
    Hmac next(keyed);
    if (i > 0) next.add(outputs[i - 1].bytes);
    outputs[i] = next.add(ByteArray<1>{static_cast<std::uint8_t>(i + 1)}).finish();
  }
  return outputs;
}

template <class Key = DhPublic>
Key key_at_front(ByteSpan bytes) {
  Key key;
  std::copy_n(bytes.first(sizeof(Key)).data(), sizeof(Key), key.bytes.data());
  return key;
}

// Opens a field of fixed size at the front of the message, and takes it off.
template <class Key>
std::optional<Key> read_sealed(Symmetric& state, ByteSpan& message) {
  constexpr std::size_t kSize = sizeof(Key) + kTagSize;
  if (message.size() < kSize) return std::nullopt;
  const auto plain = state.decrypt_and_hash(message.first(kSize));
  message = message.subspan(kSize);
  return plain ? std::optional(key_at_front<Key>(*plain)) : std::nullopt;
}

// The token "e", sent and received.
Bytes write_ephemeral(Symmetric& state, const DhKey& ephemeral) {
  state.mix_ephemeral(ephemeral.public_key());
  return copy_of(ephemeral.public_key().bytes);
}
DhPublic read_ephemeral(Symmetric& state, ByteSpan& message) {
  const DhPublic key = key_at_front(message);
  state.mix_ephemeral(key);
  message = message.subspan(kKeySize);
  return key;
}

std::string name_of(const Suite& suite, Pattern pattern) {
  if (pattern == Pattern::kNx) {
    return std::string(suite.hybrid ? "Noise_NXhfs+psk0_" : "Noise_NXpsk0_")
        .append(suite.algorithms);
  }
  std::string name = pattern == Pattern::kNk ? "Noise_NK" : "Noise_IK";
  return name.append(suite.hybrid ? "hfs_" : "_").append(suite.algorithms);
}

}  // namespace

Symmetric::Symmetric(const Suite& suite, Pattern pattern, ByteSpan prologue) {
  const std::string name = name_of(suite, pattern);
  if (name.size() > hash_.bytes.size()) {
    Sha256().add(bytes_of(name)).finish(hash_.bytes);
  } else {
    std::ranges::copy(name, hash_.bytes.begin());
  }
  chain_.bytes = hash_.bytes;
  mix_hash(prologue);
}

Symmetric::Symmetric(const Suite& suite, Pattern pattern, ByteSpan prologue,
                     const DhPublic& responder)
    : Symmetric(suite, pattern, prologue) {
  mix_hash(responder.bytes);
}

Symmetric::Symmetric(const Suite& suite, ByteSpan prologue, const Secret& psk)
    : Symmetric(suite, Pattern::kNx, prologue) {
  const auto [chain, hashed, key] = hkdf<3>(chain_, psk.bytes);
  chain_ = chain;
  mix_hash(hashed.bytes);
  key_ = key;
  has_psk_ = true;
}

// All who share a psk would otherwise seal their first messages under one key and nonce.
void Symmetric::mix_ephemeral(const DhPublic& key) {
  mix_hash(key.bytes);
  if (!has_psk_) return;
  Secret input;
  input.bytes = key.bytes;
  mix_key(input);
}

void Symmetric::mix_hash(ByteSpan data) { Sha256().add(hash_.bytes).add(data).finish(hash_.bytes); }

void Symmetric::mix_key(const Secret& shared) {
  const auto [chain, key] = hkdf<2>(chain_, shared.bytes);
  chain_ = chain;
  key_ = key;
  nonce_ = 0;
}

bool Symmetric::mix_agreement(const DhKey& ours, const DhPublic& theirs) {
  const auto shared = ours.agree(theirs);
  if (shared) mix_key(*shared);
  return shared.has_value();
}

void Symmetric::encrypt_and_hash(ByteSpan plain, Bytes& message) {
  message.resize(message.size() + plain.size() + kTagSize);
  const MutableBytes sealed = MutableBytes(message).last(plain.size() + kTagSize);
  Cipher(key_, nonce_++).seal(plain, sealed, hash_.bytes);
  mix_hash(sealed);
}

std::optional<Bytes> Symmetric::decrypt_and_hash(ByteSpan sealed) {
  if (sealed.size() < kTagSize) return std::nullopt;
  Bytes plain(sealed.size() - kTagSize);
  if (!Cipher(key_, nonce_++).open(sealed, plain, hash_.bytes)) return std::nullopt;
  mix_hash(sealed);
  return plain;
}

Transport Symmetric::split() const {
  const auto [first, second] = hkdf<2>(chain_, {});
  return {CipherPair{Cipher(first), Cipher(second)}, hash_, secret("fork chain")};
}

Secret Symmetric::secret(std::string_view label) const {
  return derive(chain_, label, {hash_.bytes});
}

Initiator::Initiator(const Suite& suite, ByteSpan prologue, const DhPublic& responder,
                     const DhKey* own)
    : state_(suite, own != nullptr ? Pattern::kIk : Pattern::kNk, prologue, responder),
      responder_(responder) {
  if (own != nullptr) own_ = *own;
  if (suite.hybrid) kem_ = KemKey::generate();
}

Initiator::Initiator(const Suite& suite, ByteSpan prologue, const Secret& psk)
    : state_(suite, prologue, psk) {
  if (suite.hybrid) kem_ = KemKey::generate();
}

// NK, IK  -> e, es [, e1] [, s, ss]
// NX      -> psk, e [, e1]
std::optional<Bytes> Initiator::write(ByteSpan payload, const DhKey& ephemeral) {
  if (ephemeral_) return std::nullopt;
  Bytes message = write_ephemeral(state_, ephemeral);
  if (responder_ && !state_.mix_agreement(ephemeral, *responder_)) return std::nullopt;
  if (kem_) state_.encrypt_and_hash(kem_->public_key().bytes, message);
  if (own_) {
    state_.encrypt_and_hash(own_->public_key().bytes, message);
    if (!state_.mix_agreement(*own_, *responder_)) return std::nullopt;
  }
  state_.encrypt_and_hash(payload, message);
  ephemeral_ = ephemeral;
  return message;
}

std::optional<Responder> Responder::read(const Suite& suite, Pattern pattern, ByteSpan prologue,
                                         const DhKey& own, ByteSpan message) {
  Responder responder(Symmetric(suite, pattern, prologue, own.public_key()));
  if (pattern == Pattern::kNx || !responder.take(suite, pattern, own, message)) return std::nullopt;
  return responder;
}

std::optional<Responder> Responder::read(const Suite& suite, ByteSpan prologue, const Secret& psk,
                                         const DhKey& own, ByteSpan message) {
  Responder responder(Symmetric(suite, prologue, psk));
  if (!responder.take(suite, Pattern::kNx, own, message)) return std::nullopt;
  // Done now, so that a key of small order fails here, as it does in the other patterns.
  const auto agreement = own.agree(responder.their_ephemeral_);
  if (!agreement) return std::nullopt;
  responder.own_ = std::make_shared<const Static>(Static{own.public_key(), *agreement});
  return responder;
}

bool Responder::take(const Suite& suite, Pattern pattern, const DhKey& own, ByteSpan message) {
  if (message.size() < kKeySize) return false;
  their_ephemeral_ = read_ephemeral(state_, message);
  if (pattern != Pattern::kNx && !state_.mix_agreement(own, their_ephemeral_)) return false;
  if (suite.hybrid) {
    const auto key = read_sealed<KemPublic>(state_, message);
    if (!key || !is_well_formed(*key)) return false;
    their_kem_ = std::make_shared<const KemPublic>(*key);
  }
  if (pattern == Pattern::kIk) {
    their_static_ = read_sealed<DhPublic>(state_, message);
    if (!their_static_ || !state_.mix_agreement(own, *their_static_)) return false;
  }
  auto payload = state_.decrypt_and_hash(message);
  if (payload) payload_ = std::move(*payload);
  return payload.has_value();
}

// NK, IK  <- e, ee [, ekem1] [, se]
// NX      <- e, ee [, ekem1], s, es
std::optional<Responder::Finished> Responder::write(ByteSpan payload,
                                                    const DhKey& ephemeral) const {
  Symmetric state = state_;
  Bytes reply = write_ephemeral(state, ephemeral);
  if (!state.mix_agreement(ephemeral, their_ephemeral_)) return std::nullopt;
  if (their_kem_) {
    const auto encapsulated = encapsulate(*their_kem_);
    if (!encapsulated) return std::nullopt;
    state.encrypt_and_hash(encapsulated->ciphertext.bytes, reply);
    state.mix_key(encapsulated->secret);
  }
  if (their_static_ && !state.mix_agreement(ephemeral, *their_static_)) return std::nullopt;
  if (own_) {
    state.encrypt_and_hash(own_->key.bytes, reply);
    state.mix_key(own_->agreement);
  }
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
  if (kem_) {
    const auto ciphertext = read_sealed<KemCiphertext>(state, reply);
    if (!ciphertext) return std::nullopt;
    state.mix_key(kem_->decapsulate(*ciphertext));
  }
  if (own_ && !state.mix_agreement(*own_, theirs)) return std::nullopt;
  const auto responder = responder_ ? responder_ : read_sealed<DhPublic>(state, reply);
  if (!responder || (!responder_ && !state.mix_agreement(*ephemeral_, *responder)))
    return std::nullopt;
  auto payload = state.decrypt_and_hash(reply);
  if (!payload) return std::nullopt;
  return Finished{std::move(*payload), state.split(), *responder};
}

}  // namespace lh::noise
