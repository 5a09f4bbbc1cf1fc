#pragma once

#include <openssl/sha.h>

#include "crypto/wiped.h"

// For this layer and for others' formats; the rest use hash.h. Each is finished once.
namespace lh {

class Sha256 {
 public:
  Sha256();
  Sha256& add(ByteSpan bytes);
  void finish(ByteArray<32>& out);

 private:
  Wiped<SHA256state_st> state_;
};

// RFC 2104.
class Hmac {
 public:
  explicit Hmac(const Secret& key);
  Hmac& add(ByteSpan bytes);
  Secret finish();

 private:
  Sha256 inner_;
  Sha256 outer_;
};

}  // namespace lh
