#include "crypto/gcm.h"

#ifdef __x86_64__

#include <intel-ipsec-mb.h>
#include <sodium.h>

#include "crypto/wiped.h"

namespace lh::gcm {
namespace {

struct Functions {
  aes_gcm_pre_t expand;
  aes_gcm_enc_dec_t encrypt;
  aes_gcm_enc_dec_t decrypt;
};

std::optional<Functions> best_functions() {
  const std::unique_ptr<IMB_MGR, void (*)(IMB_MGR*)> manager(alloc_mb_mgr(0), free_mb_mgr);
  IMB_ARCH found = IMB_ARCH_NONE;
  if (manager) init_mb_mgr_auto(manager.get(), &found);
  if (found < IMB_ARCH_SSE) return std::nullopt;
  return Functions{manager->gcm256_pre, manager->gcm256_enc, manager->gcm256_dec};
}

class X86Key final : public Key {
 public:
  X86Key(const Functions& functions, const Secret& key) : functions_(functions) {
    functions_.expand(key.bytes.data(), &key_);
  }

  Tag seal(const Nonce& nonce, ByteSpan associated, ByteSpan in, MutableBytes out) override {
    return transform(functions_.encrypt, nonce, associated, in, out);
  }

  bool open(const Nonce& nonce, ByteSpan associated, ByteSpan in, MutableBytes out,
            Tag tag) override {
    const Tag right = transform(functions_.decrypt, nonce, associated, in, out);
    return crypto_verify_16(right.data(), tag.data()) == 0;
  }

 private:
  Tag transform(aes_gcm_enc_dec_t function, const Nonce& nonce, ByteSpan associated, ByteSpan in,
                MutableBytes out) const {
    Wiped<gcm_context_data> context;
    Tag tag{};
    function(&key_, &context, out.data(), in.data(), in.size(), nonce.data(), associated.data(),
             associated.size(), tag.data(), tag.size());
    return tag;
  }

  Functions functions_;
  Wiped<gcm_key_data> key_;
};

}  // namespace

std::unique_ptr<Key> expand_x86(const Secret& key) {
  static const auto kFunctions = best_functions();
  return kFunctions ? std::make_unique<X86Key>(*kFunctions, key) : nullptr;
}

}  // namespace lh::gcm

#else

std::unique_ptr<lh::gcm::Key> lh::gcm::expand_x86(const Secret& /*key*/) { return nullptr; }

#endif
