#pragma once

#include "crypto/cipher.h"
#include "crypto/dh.h"
#include "crypto/hash.h"
#include "crypto/kem.h"

// Noise's NK, IK and NXpsk0: two messages, each with a payload. Links, hops and sessions all use
// this. A copy of a handshake goes on independently of the original.
namespace lh::noise {

// What each message adds to its payload.
inline constexpr std::size_t kNkOverhead = 32 + kTagSize;
inline constexpr std::size_t kIkOverhead = 32 + 32 + 2 * kTagSize;
inline constexpr std::size_t kReplyOverhead = 32 + kTagSize;
// NX's first message is as long as NK's, and its reply is this much longer.
inline constexpr std::size_t kStaticKeyOverhead = 32 + kTagSize;
// And what it adds to that in a hybrid handshake.
inline constexpr std::size_t kKemKeyOverhead = sizeof(KemPublic) + kTagSize;
inline constexpr std::size_t kKemReplyOverhead = sizeof(KemCiphertext) + kTagSize;

// Each use of Noise has one suite, and no message names it, so none can be negotiated away.
struct Suite {
  // With a one-time ML-KEM key, in Noise's `hfs` form. It covers the reply's payload and all that
  // follows, but not the first payload.
  bool hybrid = false;
  // The end of the protocol's name. See Cipher for its two modes.
  std::string_view algorithms;
};
inline constexpr Suite kClassical{false, "25519_AESGCM+AESOCB_SHA256"};
inline constexpr Suite kHybrid{true, "25519+MLKEM768_AESGCM+AESOCB_SHA256"};

enum class Pattern { kNk, kIk, kNx };

struct Transport {
  CipherPair ciphers;
  // Names this handshake at both ends. Not secret.
  Digest transcript;
  // For a ForkChain. It tells nothing of the ciphers' keys.
  Secret fork_seed;
};

// The specification's SymmetricState.
class Symmetric {
 public:
  Symmetric(const Suite& suite, Pattern pattern, ByteSpan prologue, const DhPublic& responder);
  // For NX, after the token "psk".
  Symmetric(const Suite& suite, ByteSpan prologue, const Secret& psk);

  void mix_hash(ByteSpan data);
  void mix_ephemeral(const DhPublic& key);
  void mix_key(const Secret& shared);
  // Fails if `theirs` has small order.
  [[nodiscard]] bool mix_agreement(const DhKey& ours, const DhPublic& theirs);
  void encrypt_and_hash(ByteSpan plain, Bytes& message);
  [[nodiscard]] std::optional<Bytes> decrypt_and_hash(ByteSpan sealed);
  // As the initiator sees it.
  Transport split() const;
  Secret secret(std::string_view label) const;

 private:
  Symmetric(const Suite& suite, Pattern pattern, ByteSpan prologue);

  bool has_psk_ = false;
  Secret chain_;
  Secret key_;
  // A hybrid handshake seals two fields under one key.
  std::uint64_t nonce_ = 0;
  Digest hash_;
};

class Initiator {
 public:
  // IK if `own` is given, otherwise NK.
  Initiator(const Suite& suite, ByteSpan prologue, const DhPublic& responder,
            const DhKey* own = nullptr);
  // NX. Whoever has `psk` can read and forge the first message, and anyone can answer it: the
  // caller must check `their_static`.
  Initiator(const Suite& suite, ByteSpan prologue, const Secret& psk);

  // Call it once. Fails if the responder's key has small order.
  [[nodiscard]] std::optional<Bytes> write(ByteSpan payload,
                                           const DhKey& ephemeral = DhKey::generate());

  struct Finished {
    Bytes payload;
    Transport transport;
    DhPublic their_static;
  };
  // A failure changes nothing.
  [[nodiscard]] std::optional<Finished> read(ByteSpan reply) const;

  // A secret that both ends have after the first message, without forward secrecy.
  Secret early_secret(std::string_view label) const { return state_.secret(label); }

 private:
  Symmetric state_;
  std::optional<DhPublic> responder_;
  std::optional<DhKey> own_;
  std::optional<DhKey> ephemeral_;
  std::optional<KemKey> kem_;
};

class Responder {
 public:
  // It checks a KEM key, but leaves the cost of using it to `write`.
  [[nodiscard]] static std::optional<Responder> read(const Suite& suite, Pattern pattern,
                                                     ByteSpan prologue, const DhKey& own,
                                                     ByteSpan message);
  // NX.
  [[nodiscard]] static std::optional<Responder> read(const Suite& suite, ByteSpan prologue,
                                                     const Secret& psk, const DhKey& own,
                                                     ByteSpan message);

  const Bytes& payload() const { return payload_; }
  const DhPublic& their_ephemeral() const { return their_ephemeral_; }
  // With IK only.
  const std::optional<DhPublic>& their_static() const { return their_static_; }
  // With NX only: the agreement of this end's static key with the other's ephemeral.
  const Secret& static_agreement() const { return own_->agreement; }
  Secret early_secret(std::string_view label) const { return state_.secret(label); }

  struct Finished {
    Bytes reply;
    Transport transport;
  };
  // The keys have passed `read`, so in practice it does not fail.
  [[nodiscard]] std::optional<Finished> write(ByteSpan payload,
                                              const DhKey& ephemeral = DhKey::generate()) const;

 private:
  struct Static {
    DhPublic key;
    Secret agreement;
  };

  explicit Responder(const Symmetric& state) : state_(state) {}
  [[nodiscard]] bool take(const Suite& suite, Pattern pattern, const DhKey& own, ByteSpan message);

  Symmetric state_;
  Bytes payload_;
  DhPublic their_ephemeral_;
  std::optional<DhPublic> their_static_;
  // On the heap, since most handshakes have neither.
  std::shared_ptr<const Static> own_;
  std::shared_ptr<const KemPublic> their_kem_;
};

}  // namespace lh::noise
