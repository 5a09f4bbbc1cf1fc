#pragma once

#include "crypto/cipher.h"
#include "crypto/dh.h"
#include "crypto/hash.h"

// Noise_NK and Noise_IK over 25519, AESGCM and SHA256: two messages, each with a payload. Links,
// hops and sessions all use this. A copy of a handshake goes on independently of the original.
namespace lh::noise {

// What each message adds to its payload.
inline constexpr std::size_t kNkOverhead = 32 + kTagSize;
inline constexpr std::size_t kIkOverhead = 32 + 32 + 2 * kTagSize;
inline constexpr std::size_t kReplyOverhead = 32 + kTagSize;

enum class Pattern { kNk, kIk };

struct Transport {
  CipherPair ciphers;
  // Names this handshake at both ends. Not secret.
  Digest transcript;
};

// The specification's SymmetricState. In both patterns each key protects one field at most.
class Symmetric {
 public:
  Symmetric(Pattern pattern, ByteSpan prologue, const DhPublic& responder);

  void mix_hash(ByteSpan data);
  // Fails if `theirs` has small order.
  [[nodiscard]] bool mix_agreement(const DhKey& ours, const DhPublic& theirs);
  void encrypt_and_hash(ByteSpan plain, Bytes& message);
  [[nodiscard]] std::optional<Bytes> decrypt_and_hash(ByteSpan sealed);
  // As the initiator sees it.
  Transport split() const;
  Secret secret(std::string_view label) const;

 private:
  Secret chain_;
  Secret key_;
  Digest hash_;
};

class Initiator {
 public:
  // IK if `own` is given, otherwise NK.
  Initiator(ByteSpan prologue, const DhPublic& responder, const DhKey* own = nullptr);

  // Call it once. Fails if the responder's key has small order.
  [[nodiscard]] std::optional<Bytes> write(ByteSpan payload,
                                           const DhKey& ephemeral = DhKey::generate());

  struct Finished {
    Bytes payload;
    Transport transport;
  };
  // A failure changes nothing.
  [[nodiscard]] std::optional<Finished> read(ByteSpan reply) const;

  // A secret that both ends have after the first message, without forward secrecy.
  Secret early_secret(std::string_view label) const { return state_.secret(label); }

 private:
  Symmetric state_;
  DhPublic responder_;
  std::optional<DhKey> own_;
  std::optional<DhKey> ephemeral_;
};

class Responder {
 public:
  [[nodiscard]] static std::optional<Responder> read(Pattern pattern, ByteSpan prologue,
                                                     const DhKey& own, ByteSpan message);

  const Bytes& payload() const { return payload_; }
  const DhPublic& their_ephemeral() const { return their_ephemeral_; }
  // With IK only.
  const std::optional<DhPublic>& their_static() const { return their_static_; }
  Secret early_secret(std::string_view label) const { return state_.secret(label); }

  struct Finished {
    Bytes reply;
    Transport transport;
  };
  // Cannot fail: `read` has refused keys of small order.
  Finished write(ByteSpan payload, const DhKey& ephemeral = DhKey::generate()) const;

 private:
  explicit Responder(const Symmetric& state) : state_(state) {}

  Symmetric state_;
  Bytes payload_;
  DhPublic their_ephemeral_;
  std::optional<DhPublic> their_static_;
};

}  // namespace lh::noise
