#include <openssl/evp.h>

#include <cstdlib>

#include "crypto/gcm.h"

namespace lh::gcm {
namespace {

// With our arguments these calls fail only when memory has run out.
void require(int result) {
  if (result != 1) std::abort();
}

class PortableKey final : public Key {
 public:
  explicit PortableKey(const Secret& key) {
    require(context_ ? 1 : 0);
    require(
        EVP_EncryptInit_ex2(context_.get(), EVP_aes_256_gcm(), key.bytes.data(), nullptr, nullptr));
  }

  Tag seal(const Nonce& nonce, ByteSpan associated, ByteSpan in, MutableBytes out) override {
    Tag tag{};
    transform(true, nonce, associated, in, out);
    require(finish());
    require(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, sizeof(Tag), tag.data()));
    return tag;
  }

  bool open(const Nonce& nonce, ByteSpan associated, ByteSpan in, MutableBytes out,
            Tag tag) override {
    transform(false, nonce, associated, in, out);
    require(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, sizeof(Tag), tag.data()));
    return finish() == 1;
  }

 private:
  void transform(bool sealing, const Nonce& nonce, ByteSpan associated, ByteSpan in,
                 MutableBytes out) {
    require(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, nonce.data(), sealing ? 1 : 0,
                               nullptr));
    update(associated, nullptr);
    update(in, out.data());
  }

  void update(ByteSpan in, std::uint8_t* out) {
    if (in.empty()) return;
    int size = 0;
    require(EVP_CipherUpdate(context_.get(), out, &size, in.data(), static_cast<int>(in.size())));
  }

  int finish() {
    int size = 0;
    return EVP_CipherFinal_ex(context_.get(), nullptr, &size);
  }

  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_{EVP_CIPHER_CTX_new(),
                                                                      EVP_CIPHER_CTX_free};
};

}  // namespace

std::unique_ptr<Key> expand_portable(const Secret& key) {
  return std::make_unique<PortableKey>(key);
}

}  // namespace lh::gcm
