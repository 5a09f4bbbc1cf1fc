#include "crypto/aead.h"

#ifdef __x86_64__

#include <intel-ipsec-mb.h>
#include <sodium.h>

#include <vector>

#include "crypto/wiped.h"

// The library exports these, but its header offers them only through a manager whose self-test
// leaves 3.5 MiB of every algorithm's code resident.
extern "C" {
decltype(aes_gcm_pre_256_sse) aes_gcm_pre_256_vaes_avx512;
decltype(aes_gcm_enc_256_sse) aes_gcm_enc_256_vaes_avx512;
decltype(aes_gcm_dec_256_sse) aes_gcm_dec_256_vaes_avx512;
}

namespace lh::aead {
namespace {

struct Functions {
  aes_gcm_pre_t expand;
  aes_gcm_enc_dec_t encrypt;
  aes_gcm_enc_dec_t decrypt;
};

constexpr Functions kSse{aes_gcm_pre_256_sse, aes_gcm_enc_256_sse, aes_gcm_dec_256_sse};
constexpr Functions kAvx2{aes_gcm_pre_256_avx_gen4, aes_gcm_enc_256_avx_gen4,
                          aes_gcm_dec_256_avx_gen4};
constexpr Functions kAvx512{aes_gcm_pre_256_vaes_avx512, aes_gcm_enc_256_vaes_avx512,
                            aes_gcm_dec_256_vaes_avx512};

const Functions* best_functions(Width widest) {
  // Asked once, because CPUID is slow in a virtual machine.
  static const std::uint64_t kFeatures = imb_get_feature_flags();
  const auto has = [](std::uint64_t needed) { return (kFeatures & needed) == needed; };
  // The compiler's test adds that the kernel saves the wider registers.
  if (widest >= Width::kAvx512 && __builtin_cpu_supports("avx512f") &&
      has(IMB_CPUFLAGS_AVX512 | IMB_FEATURE_VAES | IMB_FEATURE_VPCLMULQDQ | IMB_FEATURE_GFNI)) {
    return &kAvx512;
  }
  if (widest >= Width::kAvx2 && __builtin_cpu_supports("avx2") && has(IMB_CPUFLAGS_AVX2)) {
    return &kAvx2;
  }
  return has(IMB_CPUFLAGS_SSE) ? &kSse : nullptr;
}

class X86Key final : public Key {
 public:
  X86Key(const Functions& functions, const Secret& key) : functions_(functions) {
    functions_.expand(key.bytes.data(), &key_);
  }

  static void* operator new(std::size_t size);
  static void operator delete(void* place);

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
                MutableBytes out) {
    Tag tag{};
    function(&key_, &context_, out.data(), in.data(), in.size(), nonce.data(), associated.data(),
             associated.size(), tag.data(), tag.size());
    return tag;
  }

  const Functions& functions_;
  Wiped<gcm_key_data> key_;
  // Erased with the key, and not after each message.
  Wiped<gcm_context_data> context_;
};

// Most keys are expanded for one message, and allocating aligned memory costs more than expanding.
// So a few places are kept, once erased.
using Place = std::aligned_storage_t<sizeof(X86Key), alignof(X86Key)>;
constexpr std::size_t kMostSparePlaces = 4;

std::vector<std::unique_ptr<Place>>& spare_places() {
  thread_local std::vector<std::unique_ptr<Place>> places;
  return places;
}

void* X86Key::operator new(std::size_t /*size*/) {
  auto& spare = spare_places();
  if (spare.empty()) return new Place;
  Place* place = spare.back().release();
  spare.pop_back();
  return place;
}

void X86Key::operator delete(void* place) {
  std::unique_ptr<Place> owned(static_cast<Place*>(place));
  if (spare_places().size() < kMostSparePlaces) spare_places().push_back(std::move(owned));
}

}  // namespace

std::unique_ptr<Key> expand_gcm_x86(const Secret& key, Width widest) {
  const Functions* functions = best_functions(widest);
  return functions != nullptr ? std::make_unique<X86Key>(*functions, key) : nullptr;
}

}  // namespace lh::aead

#else

std::unique_ptr<lh::aead::Key> lh::aead::expand_gcm_x86(const Secret& /*key*/, Width /*widest*/) {
  return nullptr;
}

#endif
