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
ByteArray<32> public_key(const Secret& seed);
Signature sign(const Secret& seed, const ByteArray<32>& public_key, std::string_view label,
               ByteSpan message);
bool verify(const ByteArray<32>& public_key, std::string_view label, ByteSpan message,
            const Signature& signature);
}  // namespace ed25519

// An Ed25519 key. Every signature covers a label that names its use.
template <class Role>
class SigningKey {
 public:
  explicit SigningKey(const Secret& seed) : seed_(seed), public_{ed25519::public_key(seed)} {}

  const Secret& seed() const { return seed_; }
  const PublicKey<Role>& public_key() const { return public_; }
  Signature sign(std::string_view label, ByteSpan message) const {
    return ed25519::sign(seed_, public_.bytes, label, message);
  }

 private:
  Secret seed_;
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
