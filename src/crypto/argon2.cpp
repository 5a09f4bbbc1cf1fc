#include "crypto/argon2.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/params.h>

#include <memory>

#include "crypto/require.h"

namespace lh {

// libsodium's maps and unmaps its memory for each try, which stalls a node's other threads.
ByteArray<16> argon2id(Digest password, ByteArray<16> salt) {
  static EVP_KDF* const kArgon2id = EVP_KDF_fetch(nullptr, "ARGON2ID", nullptr);
  unsigned kibibytes = 128;
  unsigned passes = 1;
  unsigned lanes = 1;
  const std::array parameters{
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PASSWORD, password.bytes.data(),
                                        password.bytes.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_SALT, salt.data(), salt.size()),
      OSSL_PARAM_construct_uint(OSSL_KDF_PARAM_ARGON2_MEMCOST, &kibibytes),
      OSSL_PARAM_construct_uint(OSSL_KDF_PARAM_ITER, &passes),
      OSSL_PARAM_construct_uint(OSSL_KDF_PARAM_ARGON2_LANES, &lanes),
      OSSL_PARAM_construct_end()};
  const std::unique_ptr<EVP_KDF_CTX, void (*)(EVP_KDF_CTX*)> context(EVP_KDF_CTX_new(kArgon2id),
                                                                     EVP_KDF_CTX_free);
  ByteArray<16> result{};
  require(context &&
          EVP_KDF_derive(context.get(), result.data(), result.size(), parameters.data()) == 1);
  return result;
}

}  // namespace lh
