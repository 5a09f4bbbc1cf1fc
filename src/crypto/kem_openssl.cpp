// For a build that has no AWS-LC.
#ifndef LH_AWS_LC

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/params.h>

#include <algorithm>

#include "crypto/kem.h"
#include "crypto/require.h"
#include "crypto/wiped.h"

static_assert(OPENSSL_VERSION_PREREQ(3, 5), "ML-KEM needs OpenSSL 3.5");

namespace lh {
namespace {

constexpr const char* kName = "ML-KEM-768";

using Context = std::unique_ptr<EVP_PKEY_CTX, void (*)(EVP_PKEY_CTX*)>;

Context owned(EVP_PKEY_CTX* context) {
  require(context != nullptr);
  return {context, EVP_PKEY_CTX_free};
}

Context context_for(void* key) {
  return owned(EVP_PKEY_CTX_new_from_pkey(nullptr, static_cast<EVP_PKEY*>(key), nullptr));
}

std::array<OSSL_PARAM, 2> parameter(const char* name, MutableBytes value) {
  return {OSSL_PARAM_construct_octet_string(name, value.data(), value.size()),
          OSSL_PARAM_construct_end()};
}

}  // namespace

KemKey::KemKey(const Secret& d, const Secret& z) {
  Wiped<ByteArray<2 * sizeof(Secret)>> seed;
  std::ranges::copy(z.bytes, std::ranges::copy(d.bytes, seed.begin()).out);
  const auto seeded = parameter(OSSL_PKEY_PARAM_ML_KEM_SEED, seed);
  const Context context = owned(EVP_PKEY_CTX_new_from_name(nullptr, kName, nullptr));
  EVP_PKEY* key = nullptr;
  require(EVP_PKEY_keygen_init(context.get()) == 1 &&
          EVP_PKEY_CTX_set_params(context.get(), seeded.data()) == 1 &&
          EVP_PKEY_generate(context.get(), &key) == 1);
  key_.reset(key, EVP_PKEY_free);
}

KemPublic KemKey::public_key() const {
  KemPublic key;
  std::size_t size = key.bytes.size();
  require(EVP_PKEY_get_raw_public_key(static_cast<EVP_PKEY*>(key_.get()), key.bytes.data(),
                                      &size) == 1);
  return key;
}

Secret KemKey::decapsulate(const KemCiphertext& ciphertext) const {
  const Context context = context_for(key_.get());
  Secret secret;
  std::size_t size = secret.bytes.size();
  require(EVP_PKEY_decapsulate_init(context.get(), nullptr) == 1 &&
          EVP_PKEY_decapsulate(context.get(), secret.bytes.data(), &size, ciphertext.bytes.data(),
                               ciphertext.bytes.size()) == 1);
  return secret;
}

std::optional<Encapsulated> encapsulate(const KemPublic& key, std::optional<Secret> coins) {
  if (!is_well_formed(key)) return std::nullopt;
  const std::unique_ptr<EVP_PKEY, void (*)(EVP_PKEY*)> theirs(
      EVP_PKEY_new_raw_public_key_ex(nullptr, kName, nullptr, key.bytes.data(), key.bytes.size()),
      EVP_PKEY_free);
  const Context context = context_for(theirs.get());
  const auto chosen = parameter(OSSL_KEM_PARAM_IKME, coins ? coins->bytes : MutableBytes());
  Encapsulated result;
  std::size_t ciphertext_size = result.ciphertext.bytes.size();
  std::size_t secret_size = result.secret.bytes.size();
  require(EVP_PKEY_encapsulate_init(context.get(), coins ? chosen.data() : nullptr) == 1 &&
          EVP_PKEY_encapsulate(context.get(), result.ciphertext.bytes.data(), &ciphertext_size,
                               result.secret.bytes.data(), &secret_size) == 1);
  return result;
}

}  // namespace lh

#endif
