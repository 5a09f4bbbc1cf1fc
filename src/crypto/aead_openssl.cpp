#include <openssl/evp.h>

#include <optional>
#include <utility>

#include "crypto/aead.h"

namespace lh::aead {
namespace {

// Looked up once, since that costs more than sealing a cell.
const EVP_CIPHER* cipher_of(Mode mode) {
  static const EVP_CIPHER* const kGcm = EVP_CIPHER_fetch(nullptr, "AES-256-GCM", nullptr);
  static const EVP_CIPHER* const kOcb = EVP_CIPHER_fetch(nullptr, "AES-256-OCB", nullptr);
  return mode == Mode::kGcm ? kGcm : kOcb;
}

class OpensslKey final : public Key {
 public:
  OpensslKey(Mode mode, const Secret& key) : cipher_(cipher_of(mode)), key_(key) {
    require(cipher_ != nullptr && context_);
  }

  Tag seal(const Nonce& nonce, ByteSpan associated, ByteSpan in, MutableBytes out) override {
    Tag tag{};
    begin(true, nonce);
    require(transform(associated, in, out));
    pass_tag(EVP_CTRL_AEAD_GET_TAG, tag);
    return tag;
  }

  bool open(const Nonce& nonce, ByteSpan associated, ByteSpan in, MutableBytes out,
            Tag tag) override {
    begin(false, nonce);
    pass_tag(EVP_CTRL_AEAD_SET_TAG, tag);
    return transform(associated, in, out);
  }

 private:
  // For OCB, the library settles the direction when it is given the key.
  void begin(bool sealing, const Nonce& nonce) {
    const EVP_CIPHER* cipher = sealing_.has_value() ? nullptr : cipher_;
    const auto* key = std::exchange(sealing_, sealing) == sealing ? nullptr : key_.bytes.data();
    require(EVP_CipherInit_ex2(context_.get(), cipher, key, nonce.data(), sealing ? 1 : 0,
                               nullptr) == 1);
  }

  void pass_tag(int command, Tag& tag) {
    require(EVP_CIPHER_CTX_ctrl(context_.get(), command, sizeof(Tag), tag.data()) == 1);
  }

  bool transform(ByteSpan associated, ByteSpan in, MutableBytes out) {
    update(associated, nullptr);
    const MutableBytes last_block = out.subspan(update(in, out.data()));
    int size = 0;
    return EVP_CipherFinal_ex(context_.get(), last_block.data(), &size) == 1;
  }

  std::size_t update(ByteSpan in, std::uint8_t* out) {
    int size = 0;
    require(in.empty() || EVP_CipherUpdate(context_.get(), out, &size, in.data(),
                                           static_cast<int>(in.size())) == 1);
    return static_cast<std::size_t>(size);
  }

  const EVP_CIPHER* cipher_;
  Secret key_;
  std::optional<bool> sealing_;
  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_{EVP_CIPHER_CTX_new(),
                                                                      EVP_CIPHER_CTX_free};
};

}  // namespace

std::unique_ptr<Key> expand(Mode mode, const Secret& key) {
  return std::make_unique<OpensslKey>(mode, key);
}

}  // namespace lh::aead
