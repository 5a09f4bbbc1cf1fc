#include "crypto/cipher.h"

#include <openssl/evp.h>

#include <cstdlib>

namespace lh {

struct Cipher::Expanded {
  explicit Expanded(const Secret& key) {
    if (EVP_CipherInit_ex2(context.get(), EVP_aes_256_gcm(), key.bytes.data(), nullptr, 1,
                           nullptr) != 1) {
      std::abort();
    }
  }

  bool run(bool sealing, std::uint64_t counter, ByteSpan associated, ByteSpan in, std::uint8_t* out,
           std::uint8_t* tag) const {
    ByteArray<12> nonce{};
    store(MutableBytes(nonce).last(8), counter);
    EVP_CIPHER_CTX* gcm = context.get();
    int size = 0;
    const auto update = [&](std::uint8_t* to, ByteSpan from) {
      return from.empty() ||
             EVP_CipherUpdate(gcm, to, &size, from.data(), static_cast<int>(from.size())) == 1;
    };
    return EVP_CipherInit_ex2(gcm, nullptr, nullptr, nonce.data(), sealing, nullptr) == 1 &&
           update(nullptr, associated) && update(out, in) &&
           (sealing || EVP_CIPHER_CTX_ctrl(gcm, EVP_CTRL_AEAD_SET_TAG, kTagSize, tag) == 1) &&
           EVP_CipherFinal_ex(gcm, out, &size) == 1 &&
           (!sealing || EVP_CIPHER_CTX_ctrl(gcm, EVP_CTRL_AEAD_GET_TAG, kTagSize, tag) == 1);
  }

  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context{EVP_CIPHER_CTX_new(),
                                                                     EVP_CIPHER_CTX_free};
};

Cipher::Cipher(const Secret& key) : key_(key) {}
Cipher::Cipher(Cipher&&) noexcept = default;
Cipher& Cipher::operator=(Cipher&&) noexcept = default;
Cipher::~Cipher() = default;

void Cipher::seal(ByteSpan plain, MutableBytes out, ByteSpan associated) {
  if (!expanded_) expanded_ = std::make_unique<Expanded>(key_);
  std::uint8_t* tag = out.subspan(plain.size(), kTagSize).data();
  if (!expanded_->run(true, nonce_++, associated, plain, out.data(), tag)) std::abort();
}

bool Cipher::open(ByteSpan sealed, MutableBytes out, ByteSpan associated) {
  if (sealed.size() != out.size() + kTagSize) return false;
  if (!expanded_) expanded_ = std::make_unique<Expanded>(key_);
  auto* tag = const_cast<std::uint8_t*>(sealed.last(kTagSize).data());
  if (!expanded_->run(false, nonce_, associated, sealed.first(out.size()), out.data(), tag)) {
    return false;
  }
  ++nonce_;
  return true;
}

void Cipher::rest() { expanded_.reset(); }

}  // namespace lh
