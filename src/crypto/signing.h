#pragma once

#include "crypto/secret.h"

namespace lh {

template <class Role>
using PublicKey = Tagged<Role, 32>;
using Signature = Tagged<struct SignatureRole, 64>;

// A relay's or an authority's identity.
using NodeId = PublicKey<struct NodeRole>;
// A service's identity, which its address spells.
using ServiceKey = PublicKey<struct ServiceRole>;

namespace ed25519 {

// Holds both halves, since signing one message under two public keys would reveal the secret.
class KeyPair {
 public:
  explicit KeyPair(const Secret& seed);

  const Secret& seed() const { return seed_; }
  const ByteArray<32>& public_key() const { return public_; }
  Signature sign(std::string_view label, ByteSpan message) const;

 private:
  Secret seed_;
  ByteArray<32> public_{};
};

[[nodiscard]] bool verify(const ByteArray<32>& public_key, std::string_view label, ByteSpan message,
                          const Signature& signature);
// Whether it is the canonical encoding of a point of prime order.
[[nodiscard]] bool is_valid(const ByteArray<32>& public_key);

}  // namespace ed25519

// An Ed25519 key. Every signature covers a label that names its use.
template <class Role>
class SigningKey {
 public:
  explicit SigningKey(const Secret& seed) : pair_(seed), public_{pair_.public_key()} {}

  const Secret& seed() const { return pair_.seed(); }
  const PublicKey<Role>& public_key() const { return public_; }
  Signature sign(std::string_view label, ByteSpan message) const {
    return pair_.sign(label, message);
  }

 private:
  ed25519::KeyPair pair_;
  PublicKey<Role> public_;
};

using NodeKey = SigningKey<NodeRole>;
using IdentityKey = SigningKey<ServiceRole>;

template <class Role>
[[nodiscard]] bool verify(const PublicKey<Role>& key, std::string_view label, ByteSpan message,
                          const Signature& signature) {
  return ed25519::verify(key.bytes, label, message, signature);
}

}  // namespace lh
