#pragma once

#include <memory>

#include "crypto/secret.h"

// AES-256-GCM from two libraries, for Cipher alone. They give the same bytes.
namespace lh::gcm {

using Nonce = ByteArray<12>;
using Tag = ByteArray<16>;

// An expanded key: about 1 KiB, erased when destroyed. `out` is as long as `in`.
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

// Intel's library. Null unless this is an x86-64 processor with AES instructions.
std::unique_ptr<Key> expand_x86(const Secret& key, Width widest = Width::kAvx512);
// OpenSSL, which runs anywhere.
std::unique_ptr<Key> expand_portable(const Secret& key);

}  // namespace lh::gcm
