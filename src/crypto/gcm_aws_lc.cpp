#include "crypto/aead.h"

#ifdef LH_AWS_LC

#include <openssl/aead.h>

#include "crypto/wiped.h"

namespace lh::aead {
namespace {

class GcmKey final : public Key {
 public:
  explicit GcmKey(const Secret& key) {
    static const EVP_AEAD* const kGcm = EVP_aead_aes_256_gcm();
    require(EVP_AEAD_CTX_init(&context_, kGcm, key.bytes.data(), key.bytes.size(), sizeof(Tag),
                              nullptr) == 1);
  }
  ~GcmKey() override { EVP_AEAD_CTX_cleanup(&context_); }

  Tag seal(const Nonce& nonce, ByteSpan associated, ByteSpan in, MutableBytes out) override {
    Tag tag{};
    std::size_t size = 0;
    require(EVP_AEAD_CTX_seal_scatter(&context_, out.data(), tag.data(), &size, tag.size(),
                                      nonce.data(), nonce.size(), in.data(), in.size(), nullptr, 0,
                                      associated.data(), associated.size()) == 1);
    return tag;
  }

  bool open(const Nonce& nonce, ByteSpan associated, ByteSpan in, MutableBytes out,
            Tag tag) override {
    return EVP_AEAD_CTX_open_gather(&context_, out.data(), nonce.data(), nonce.size(), in.data(),
                                    in.size(), tag.data(), tag.size(), associated.data(),
                                    associated.size()) == 1;
  }

 private:
  Wiped<EVP_AEAD_CTX> context_;
};

}  // namespace

std::unique_ptr<Key> expand_gcm_aws_lc(const Secret& key) { return std::make_unique<GcmKey>(key); }

Tag seal_once(const Secret& key, const Nonce& nonce, ByteSpan associated, ByteSpan in,
              MutableBytes out) {
  return GcmKey(key).seal(nonce, associated, in, out);
}

bool open_once(const Secret& key, const Nonce& nonce, ByteSpan associated, ByteSpan in,
               MutableBytes out, Tag tag) {
  return GcmKey(key).open(nonce, associated, in, out, tag);
}

}  // namespace lh::aead

#else

namespace lh::aead {

std::unique_ptr<Key> expand_gcm_aws_lc(const Secret& /*key*/) { return nullptr; }

Tag seal_once(const Secret& key, const Nonce& nonce, ByteSpan associated, ByteSpan in,
              MutableBytes out) {
  return expand(Mode::kGcm, key)->seal(nonce, associated, in, out);
}

bool open_once(const Secret& key, const Nonce& nonce, ByteSpan associated, ByteSpan in,
               MutableBytes out, Tag tag) {
  return expand(Mode::kGcm, key)->open(nonce, associated, in, out, tag);
}

}  // namespace lh::aead

#endif
