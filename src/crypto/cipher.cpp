#include "crypto/cipher.h"

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <utility>

#include "crypto/aead.h"
#include "crypto/hash.h"

namespace lh {
namespace {

// Expanding a key costs about as much as sealing two cells, so a channel does it afresh for each of
// its first messages, which for most channels are all there are.
constexpr std::uint64_t kBusyAfter = 16;

// Filled in place: returned by value, its two halves stall the processor.
struct CountedNonce : aead::Nonce {
  explicit CountedNonce(std::uint64_t counter) : aead::Nonce{} {
    store(MutableBytes(data(), size()).last(sizeof(counter)), counter);
  }
};

}  // namespace

Cipher::Cipher(const Secret& key, std::uint64_t first_nonce) : key_(key), nonce_(first_nonce) {}
Cipher::Cipher(Cipher&&) noexcept = default;
Cipher& Cipher::operator=(Cipher&&) noexcept = default;
Cipher::~Cipher() = default;

void Cipher::seal(ByteSpan plain, MutableBytes out, ByteSpan associated) {
  if (out.size() != plain.size() + kTagSize) std::abort();
  const CountedNonce nonce(nonce_);
  const MutableBytes body = out.first(plain.size());
  aead::Key* const kept = kept_key();
  const aead::Tag tag = kept != nullptr ? kept->seal(nonce, associated, plain, body)
                                        : aead::seal_once(key_, nonce, associated, plain, body);
  std::memcpy(out.last(kTagSize).data(), tag.data(), kTagSize);
  advance(plain.size());
}

bool Cipher::open(ByteSpan sealed, MutableBytes out, ByteSpan associated) {
  if (sealed.size() != out.size() + kTagSize) return false;
  aead::Tag tag{};
  std::memcpy(tag.data(), sealed.last(kTagSize).data(), kTagSize);
  const CountedNonce nonce(nonce_);
  const ByteSpan body = sealed.first(out.size());
  aead::Key* const kept = kept_key();
  const bool genuine = kept != nullptr ? kept->open(nonce, associated, body, out, tag)
                                       : aead::open_once(key_, nonce, associated, body, out, tag);
  if (genuine) {
    advance(out.size());
  } else if (!out.empty()) {
    wipe(out);
  }
  return genuine;
}

void Cipher::rest() {
  expanded_.reset();
  used_since_rest_ = false;
}

void Cipher::advance(std::size_t size) {
  ++nonce_;
  if (passed_ >= kBulkAfter) return;
  passed_ += static_cast<std::uint32_t>(std::min(size, kBulkAfter));
  if (passed_ < kBulkAfter) return;
  key_ = derive(key_, "bulk cipher", {});
  rest();
}

// Null while it is not worth keeping. A link rests after each read or write, most of one frame.
aead::Key* Cipher::kept_key() {
  if (expanded_) return expanded_.get();
  const bool bulk = passed_ >= kBulkAfter;
  if (!bulk && (nonce_ < kBusyAfter || !std::exchange(used_since_rest_, true))) return nullptr;
  expanded_ = bulk ? aead::expand_ocb_x86(key_) : aead::expand_gcm_aws_lc(key_);
  if (!expanded_) expanded_ = aead::expand(bulk ? aead::Mode::kOcb : aead::Mode::kGcm, key_);
  return expanded_.get();
}

}  // namespace lh
