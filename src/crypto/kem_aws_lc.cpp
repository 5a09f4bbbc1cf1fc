#ifdef LH_AWS_LC

#include <openssl/bytestring.h>
#include <openssl/evp.h>
#include <openssl/experimental/kem_deterministic_api.h>

#include <algorithm>

#include "crypto/kem.h"
#include "crypto/require.h"
#include "crypto/wiped.h"

#ifndef BORINGSSL_PREFIX
#error "this AWS-LC has OpenSSL's symbols: build it with BORINGSSL_PREFIX"
#endif

namespace lh {
namespace {

// A PKCS #8 file of an ML-KEM-768 key, up to its two seeds. The library's stable interface takes
// seeds in no other form.
constexpr ByteArray<22> kSeedsHeader{0x30, 0x54, 0x02, 0x01, 0x00, 0x30, 0x0b, 0x06,
                                     0x09, 0x60, 0x86, 0x48, 0x01, 0x65, 0x03, 0x04,
                                     0x04, 0x02, 0x04, 0x42, 0x80, 0x40};

bssl::UniquePtr<EVP_PKEY_CTX> context_for(void* key) {
  bssl::UniquePtr<EVP_PKEY_CTX> context(EVP_PKEY_CTX_new(static_cast<EVP_PKEY*>(key), nullptr));
  require(context != nullptr);
  return context;
}

}  // namespace

KemKey::KemKey(const Secret& d, const Secret& z) {
  Wiped<ByteArray<kSeedsHeader.size() + 2 * sizeof(Secret)>> file;
  auto* const seeds = std::ranges::copy(kSeedsHeader, file.begin()).out;
  std::ranges::copy(z.bytes, std::ranges::copy(d.bytes, seeds).out);
  CBS reader;
  CBS_init(&reader, file.data(), file.size());
  key_.reset(EVP_parse_private_key(&reader), EVP_PKEY_free);
  require(key_ != nullptr);
}

KemPublic KemKey::public_key() const {
  KemPublic key;
  std::size_t size = key.bytes.size();
  require(EVP_PKEY_get_raw_public_key(static_cast<EVP_PKEY*>(key_.get()), key.bytes.data(),
                                      &size) == 1);
  return key;
}

Secret KemKey::decapsulate(const KemCiphertext& ciphertext) const {
  Secret secret;
  std::size_t size = secret.bytes.size();
  require(EVP_PKEY_decapsulate(context_for(key_.get()).get(), secret.bytes.data(), &size,
                               ciphertext.bytes.data(), ciphertext.bytes.size()) == 1);
  return secret;
}

std::optional<Encapsulated> encapsulate(const KemPublic& key, std::optional<Secret> coins) {
  if (!is_well_formed(key)) return std::nullopt;
  const bssl::UniquePtr<EVP_PKEY> theirs(
      EVP_PKEY_kem_new_raw_public_key(NID_MLKEM768, key.bytes.data(), key.bytes.size()));
  const auto context = context_for(theirs.get());
  Encapsulated result;
  std::uint8_t* const ciphertext = result.ciphertext.bytes.data();
  std::uint8_t* const secret = result.secret.bytes.data();
  std::size_t ciphertext_size = result.ciphertext.bytes.size();
  std::size_t secret_size = sizeof(Secret);
  std::size_t coins_size = sizeof(Secret);
  if (coins) {
    require(EVP_PKEY_encapsulate_deterministic(context.get(), ciphertext, &ciphertext_size, secret,
                                               &secret_size, coins->bytes.data(),
                                               &coins_size) == 1);
  } else {
    require(EVP_PKEY_encapsulate(context.get(), ciphertext, &ciphertext_size, secret,
                                 &secret_size) == 1);
  }
  return result;
}

}  // namespace lh

#endif
