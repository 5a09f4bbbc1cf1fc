#include "crypto/aead.h"

#ifdef __x86_64__

#include <gcrypt.h>

namespace lh::aead {
namespace {

class OcbKey final : public Key {
 public:
  explicit OcbKey(const Secret& key) {
    require(gcry_cipher_open(&handle_, GCRY_CIPHER_AES256, GCRY_CIPHER_MODE_OCB, 0) == 0);
    require(gcry_cipher_setkey(handle_, key.bytes.data(), key.bytes.size()) == 0);
  }
  ~OcbKey() override { gcry_cipher_close(handle_); }

  Tag seal(const Nonce& nonce, ByteSpan associated, ByteSpan in, MutableBytes out) override {
    Tag tag{};
    transform(gcry_cipher_encrypt, nonce, associated, in, out);
    require(gcry_cipher_gettag(handle_, tag.data(), tag.size()) == 0);
    return tag;
  }

  bool open(const Nonce& nonce, ByteSpan associated, ByteSpan in, MutableBytes out,
            Tag tag) override {
    transform(gcry_cipher_decrypt, nonce, associated, in, out);
    return gcry_cipher_checktag(handle_, tag.data(), tag.size()) == 0;
  }

 private:
  void transform(decltype(gcry_cipher_encrypt) function, const Nonce& nonce, ByteSpan associated,
                 ByteSpan in, MutableBytes out) {
    require(gcry_cipher_setiv(handle_, nonce.data(), nonce.size()) == 0);
    if (!associated.empty()) {
      require(gcry_cipher_authenticate(handle_, associated.data(), associated.size()) == 0);
    }
    require(gcry_cipher_final(handle_) == 0);
    // The manual allows no overlap: work in place is asked for by giving no input.
    if (in.data() == out.data()) in = {};
    require(function(handle_, out.data(), out.size(), in.data(), in.size()) == 0);
  }

  gcry_cipher_hd_t handle_ = nullptr;
};

}  // namespace

// It sets no mode, since inside an application those are the application's. FIPS mode has no OCB.
bool start_ocb_x86() {
  static const bool kUsable = __builtin_cpu_supports("aes") &&
                              gcry_check_version(nullptr) != nullptr && !gcry_fips_mode_active();
  return kUsable;
}

std::unique_ptr<Key> expand_ocb_x86(const Secret& key) {
  return start_ocb_x86() ? std::make_unique<OcbKey>(key) : nullptr;
}

}  // namespace lh::aead

#else

bool lh::aead::start_ocb_x86() { return false; }

std::unique_ptr<lh::aead::Key> lh::aead::expand_ocb_x86(const Secret& /*key*/) { return nullptr; }

#endif
