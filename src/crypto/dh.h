#pragma once

#include "crypto/signing.h"

namespace lh {

using DhPublic = PublicKey<struct DhRole>;

// An X25519 key pair. Any thread may use it.
class DhKey {
 public:
  explicit DhKey(const Secret& secret);
  static DhKey generate() { return DhKey(Secret::generate()); }

  const Secret& secret() const { return secret_; }
  const DhPublic& public_key() const { return public_; }
  // Fails on a key of small order.
  [[nodiscard]] std::optional<Secret> agree(const DhPublic& theirs) const;

 private:
  Secret secret_;
  DhPublic public_;
};

// A node's identity in X25519 form, so that its id is all that a dialler needs.
DhKey link_key(const NodeKey& key);
[[nodiscard]] std::optional<DhPublic> link_key(const NodeId& id);

}  // namespace lh
