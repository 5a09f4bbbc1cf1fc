#pragma once

#include <memory>

#include "crypto/secret.h"

namespace lh {

namespace aead {
class Key;
}

inline constexpr std::size_t kTagSize = 16;

// One direction of an AEAD channel, with Noise's counter nonces. Most of these see only a few
// messages, so one holds just its key, and keeps the expanded key only while it is busy.
// Output may be in the same place as input, but may not overlap it otherwise.
class Cipher {
 public:
  // It is AES-256-GCM until this many bytes have passed. It then goes on with AES-256-OCB under a
  // derived key, which costs half as much on processors that lack AVX-512.
  static constexpr std::size_t kBulkAfter = 1 << 20;

  explicit Cipher(const Secret& key, std::uint64_t first_nonce = 0);
  Cipher(Cipher&&) noexcept;
  Cipher& operator=(Cipher&&) noexcept;
  ~Cipher();

  // `out` is kTagSize longer than `plain`.
  void seal(ByteSpan plain, MutableBytes out, ByteSpan associated = {});
  // `out` is kTagSize shorter than `sealed`. A failure zeroes it, and does not use up the nonce.
  [[nodiscard]] bool open(ByteSpan sealed, MutableBytes out, ByteSpan associated = {});
  // Gives back the expanded key's memory.
  void rest();

 private:
  aead::Key* kept_key();
  void advance(std::size_t size);

  Secret key_;
  std::uint64_t nonce_;
  // Counts only as far as kBulkAfter.
  std::uint32_t passed_ = 0;
  bool used_since_rest_ = false;
  std::unique_ptr<aead::Key> expanded_;
};

struct CipherPair {
  Cipher send;
  Cipher receive;

  void rest() {
    send.rest();
    receive.rest();
  }
};

}  // namespace lh
