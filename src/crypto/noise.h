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

class Initiator {
 public:
  // IK if `own` is given, otherwise NK.
  Initiator(ByteSpan prologue, const DhPublic& responder, const DhKey* own = nullptr);

  // Fails if the responder's key has small order.
  [[nodiscard]] std::optional<Bytes> write(ByteSpan payload,
                                           const DhKey& ephemeral = DhKey::generate());

  struct Finished {
    Bytes payload;
    Transport transport;
  };
  // A failure changes nothing.
  [[nodiscard]] std::optional<Finished> read(ByteSpan reply) const;

  // A secret that both ends have after the first message, without forward secrecy.
  Secret early_secret(std::string_view label) const;
};

class Responder {
 public:
  [[nodiscard]] static std::optional<Responder> read(Pattern pattern, ByteSpan prologue,
                                                     const DhKey& own, ByteSpan message);

  const Bytes& payload() const;
  const DhPublic& their_ephemeral() const;
  // With IK only.
  const std::optional<DhPublic>& their_static() const;
  Secret early_secret(std::string_view label) const;

  struct Finished {
    Bytes reply;
    Transport transport;
  };
  // Cannot fail: `read` has refused keys of small order.
  Finished write(ByteSpan payload, const DhKey& ephemeral = DhKey::generate()) const;
};

}  // namespace lh::noise
