#include "crypto/cipher.h"

#include <cstdlib>
#include <cstring>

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
  const aead::Tag tag =
      expand().seal(CountedNonce(nonce_), associated, plain, out.first(plain.size()));
  std::memcpy(out.last(kTagSize).data(), tag.data(), kTagSize);
  advance(plain.size());
  if (nonce_ < kBusyAfter) rest();
}

bool Cipher::open(ByteSpan sealed, MutableBytes out, ByteSpan associated) {
  if (sealed.size() != out.size() + kTagSize) return false;
  aead::Tag tag{};
  std::memcpy(tag.data(), sealed.last(kTagSize).data(), kTagSize);
  const bool genuine =
      expand().open(CountedNonce(nonce_), associated, sealed.first(out.size()), out, tag);
  if (nonce_ < kBusyAfter) rest();
  if (genuine) {
    advance(out.size());
  } else if (!out.empty()) {
    wipe(out);
  }
  return genuine;
}

void Cipher::rest() { expanded_.reset(); }

void Cipher::advance(std::size_t size) {
  ++nonce_;
  if (passed_ >= kBulkAfter) return;
  passed_ += size;
  if (passed_ < kBulkAfter) return;
  key_ = derive(key_, "bulk cipher", {});
  rest();
}

aead::Key& Cipher::expand() {
  if (expanded_) return *expanded_;
  const bool bulk = passed_ >= kBulkAfter;
  expanded_ = bulk ? aead::expand_ocb_x86(key_) : aead::expand_gcm_aws_lc(key_);
  if (!expanded_) expanded_ = aead::expand(bulk ? aead::Mode::kOcb : aead::Mode::kGcm, key_);
  return *expanded_;
}

}  // namespace lh
