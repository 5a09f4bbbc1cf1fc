#pragma once

#include <memory>

#include "crypto/secret.h"

// ML-KEM-768 (FIPS 203), with keys that serve one handshake. Any thread may use these.
namespace lh {

using KemPublic = Tagged<struct KemPublicRole, 1184>;
using KemCiphertext = Tagged<struct KemCiphertextRole, 1088>;

class KemKey {
 public:
  // The standard's two seeds.
  KemKey(const Secret& d, const Secret& z);
  static KemKey generate() { return {Secret::generate(), Secret::generate()}; }

  KemPublic public_key() const;
  // A ciphertext that was changed, or made for another key, gives an unrelated secret.
  Secret decapsulate(const KemCiphertext& ciphertext) const;

 private:
  // The library's key, of about 8 KiB. It is erased with the last copy.
  std::shared_ptr<void> key_;
};

// The standard's check of a key from a peer. It costs a fiftieth of `encapsulate`.
[[nodiscard]] bool is_well_formed(const KemPublic& key);

struct Encapsulated {
  KemCiphertext ciphertext;
  Secret secret;
};
// Fails exactly if the key is not well formed. The library allows chosen `coins` only in tests.
[[nodiscard]] std::optional<Encapsulated> encapsulate(const KemPublic& key,
                                                      std::optional<Secret> coins = std::nullopt);

}  // namespace lh
