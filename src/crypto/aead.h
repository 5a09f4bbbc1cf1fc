#pragma once

#include <cstdlib>
#include <memory>

#include "crypto/secret.h"

// Two modes of AES-256, for Cipher alone. Each comes from two libraries, which give the same bytes.
namespace lh::aead {

using Nonce = ByteArray<12>;
using Tag = ByteArray<16>;

enum class Mode { kGcm, kOcb };

// With our arguments the libraries' calls fail only when memory has run out.
inline void require(bool worked) {
  if (!worked) std::abort();
}

// An expanded key: 1 or 2 KiB, erased when destroyed. `out` is as long as `in`.
class Key {
 public:
  Key() = default;
  Key(const Key&) = delete;
  Key& operator=(const Key&) = delete;
  virtual ~Key() = default;

  virtual Tag seal(const Nonce& nonce, ByteSpan associated, ByteSpan in, MutableBytes out) = 0;
  [[nodiscard]] virtual bool open(const Nonce& nonce, ByteSpan associated, ByteSpan in,
                                  MutableBytes out, Tag tag) = 0;
};

// Which vector instructions may be used. Tests narrow it, to run what older processors run.
enum class Width { kSse, kAvx2, kAvx512 };

// Intel's library, and libgcrypt. Null unless this is an x86-64 processor with AES instructions.
std::unique_ptr<Key> expand_gcm_x86(const Secret& key, Width widest = Width::kAvx512);
std::unique_ptr<Key> expand_ocb_x86(const Secret& key);
// OpenSSL, which runs anywhere.
std::unique_ptr<Key> expand_portable(Mode mode, const Secret& key);

}  // namespace lh::aead
