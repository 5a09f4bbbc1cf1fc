#pragma once

#include <memory>

#include "crypto/secret.h"

namespace lh {

namespace gcm {
class Key;
}

inline constexpr std::size_t kTagSize = 16;

// One direction of an AEAD channel: AES-256-GCM with Noise's counter nonces. Most of these see only
// a few messages, so one holds just its key, and keeps the expanded key only while it is busy.
// Output may be in the same place as input, but may not overlap it otherwise.
class Cipher {
 public:
  explicit Cipher(const Secret& key);
  Cipher(Cipher&&) noexcept;
  Cipher& operator=(Cipher&&) noexcept;
  ~Cipher();

  // `out` is kTagSize longer than `plain`.
  void seal(ByteSpan plain, MutableBytes out, ByteSpan associated = {});
  // `out` is kTagSize shorter than `sealed`. A failure zeroes it, and does not use up the nonce.
  [[nodiscard]] bool open(ByteSpan sealed, MutableBytes out, ByteSpan associated = {});
  // Gives back the expanded key's 1 KiB.
  void rest();

 private:
  gcm::Key& expand();

  Secret key_;
  std::uint64_t nonce_ = 0;
  std::unique_ptr<gcm::Key> expanded_;
};

struct CipherPair {
  Cipher send;
  Cipher receive;
};

}  // namespace lh
