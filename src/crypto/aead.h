#pragma once

#include <memory>

#include "crypto/require.h"
#include "crypto/secret.h"

// Two modes of AES-256, for Cipher alone.
namespace lh::aead {

using Nonce = ByteArray<12>;
using Tag = ByteArray<16>;

enum class Mode { kGcm, kOcb };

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

// From OpenSSL, which runs anywhere.
std::unique_ptr<Key> expand(Mode mode, const Secret& key);
// From AWS-LC, which expands a key in half the time and one allocation. Null in a build without it.
std::unique_ptr<Key> expand_gcm_aws_lc(const Secret& key);
// GCM for a single message, with the key expanded on the stack where the build has AWS-LC.
Tag seal_once(const Secret& key, const Nonce& nonce, ByteSpan associated, ByteSpan in,
              MutableBytes out);
[[nodiscard]] bool open_once(const Secret& key, const Nonce& nonce, ByteSpan associated,
                             ByteSpan in, MutableBytes out, Tag tag);
// From libgcrypt, whose OCB is quicker. Null unless this is an x86-64 with AES instructions.
std::unique_ptr<Key> expand_ocb_x86(const Secret& key);
// Whether that works. The first call starts libgcrypt, which aborts unless it can open a file.
bool start_ocb_x86();

}  // namespace lh::aead
