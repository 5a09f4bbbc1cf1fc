// What a key pair and an agreement cost in each group and library that Debian 12 offers, from
// bytes to bytes. It needs libsecp256k1-dev and libdecaf-dev:
//   g++ -std=c++20 -O2 -I/usr/include/decaf bench/curves.cpp
//       -l:libsodium.a -l:libcrypto.a -l:libsecp256k1.a -l:libdecaf.a
#define OPENSSL_SUPPRESS_DEPRECATED
#include <decaf/point_255.h>
#include <openssl/ec.h>
#include <openssl/evp.h>
#include <openssl/obj_mac.h>
#include <secp256k1.h>
#include <secp256k1_ecdh.h>
#include <sodium.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <functional>
#include <vector>

using Byte = unsigned char;

extern "C" {
int ossl_x25519(Byte* out, const Byte* secret, const Byte* point);
struct SodiumCurve {
  int (*mult)(Byte* out, const Byte* secret, const Byte* point);
  int (*mult_base)(Byte* out, const Byte* secret);
};
extern const SodiumCurve crypto_scalarmult_curve25519_ref10_implementation;
}

namespace {

struct Case {
  const char* name;
  std::function<int()> run;
  std::vector<double> times = {};
};

Byte secret[32];
Byte out[65];
std::vector<Case> cases;

void add_25519() {
  static Byte point[32], signer[32], signing[64], signature[64];
  crypto_scalarmult_base(point, secret);
  crypto_sign_keypair(signer, signing);
  crypto_sign_detached(signature, nullptr, point, 32, signing);
  EVP_PKEY* ours = EVP_PKEY_new_raw_private_key(EVP_PKEY_X25519, nullptr, secret, 32);
  EVP_PKEY_CTX* context = EVP_PKEY_CTX_new(ours, nullptr);
  EVP_PKEY_derive_init(context);
  cases.insert(
      cases.end(),
      {{"x25519 pair, sodium", [] { return crypto_scalarmult_base(out, secret); }},
       {"x25519 pair, sodium ref10",
        [] { return crypto_scalarmult_curve25519_ref10_implementation.mult_base(out, secret); }},
       {"x25519 pair, decaf", [] { return decaf_x25519_derive_public_key(out, secret), 0; }},
       {"x25519 agree, sodium", [] { return crypto_scalarmult(out, secret, point); }},
       {"x25519 agree, ossl_x25519", [] { return ossl_x25519(out, secret, point); }},
       {"x25519 agree, EVP",
        [context] {
          EVP_PKEY* theirs = EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr, point, 32);
          EVP_PKEY_derive_set_peer_ex(context, theirs, 0);
          std::size_t size = 32;
          const int done = EVP_PKEY_derive(context, out, &size);
          return EVP_PKEY_free(theirs), done;
        }},
       {"ed25519 check key", [] { return crypto_core_ed25519_is_valid_point(signer); }},
       {"ed25519 blind", [] { return crypto_scalarmult_ed25519_noclamp(out, secret, signer); }},
       {"ed25519 verify",
        [] { return crypto_sign_verify_detached(signature, point, 32, signer); }}});
}

void add_p256() {
  EC_GROUP* group = EC_GROUP_new_by_curve_name(NID_X9_62_prime256v1);
  BN_CTX* scratch = BN_CTX_new();
  BIGNUM* scalar = BN_bin2bn(secret, 32, nullptr);
  BIGNUM* x = BN_new();
  EC_POINT* theirs = EC_POINT_new(group);
  EC_POINT* result = EC_POINT_new(group);
  static Byte whole[65], compressed[33];
  EC_POINT_mul(group, theirs, scalar, nullptr, nullptr, scratch);
  EC_POINT_point2oct(group, theirs, POINT_CONVERSION_UNCOMPRESSED, whole, 65, scratch);
  EC_POINT_point2oct(group, theirs, POINT_CONVERSION_COMPRESSED, compressed, 33, scratch);
  const auto agree = [=](const Byte* key, std::size_t size) {
    return [=] {
      EC_POINT_oct2point(group, theirs, key, size, scratch);
      EC_POINT_mul(group, result, nullptr, theirs, scalar, scratch);
      return EC_POINT_get_affine_coordinates(group, result, x, nullptr, scratch);
    };
  };
  cases.insert(cases.end(),
               {{"p256 pair",
                 [=] {
                   EC_POINT_mul(group, result, scalar, nullptr, nullptr, scratch);
                   return int(EC_POINT_point2oct(group, result, POINT_CONVERSION_UNCOMPRESSED, out,
                                                 65, scratch));
                 }},
                {"p256 agree, 65 bytes", agree(whole, 65)},
                {"p256 agree, 33 bytes", agree(compressed, 33)}});
}

void add_secp256k1() {
  secp256k1_context* context = secp256k1_context_create(SECP256K1_CONTEXT_NONE);
  static Byte whole[65], compressed[33];
  const auto pair = [=](Byte* key, std::size_t size) {
    secp256k1_pubkey point;
    const unsigned form = size == 33 ? SECP256K1_EC_COMPRESSED : SECP256K1_EC_UNCOMPRESSED;
    return secp256k1_ec_pubkey_create(context, &point, secret) &&
           secp256k1_ec_pubkey_serialize(context, key, &size, &point, form);
  };
  pair(whole, 65);
  pair(compressed, 33);
  const auto agree = [=](const Byte* key, std::size_t size) {
    return [=] {
      secp256k1_pubkey point;
      return secp256k1_ec_pubkey_parse(context, &point, key, size) &&
             secp256k1_ecdh(context, out, &point, secret, nullptr, nullptr);
    };
  };
  cases.insert(cases.end(), {{"k256 pair", [=] { return pair(out, 65); }},
                             {"k256 agree, 65 bytes", agree(whole, 65)},
                             {"k256 agree, 33 bytes", agree(compressed, 33)}});
}

}  // namespace

int main() {
  if (sodium_init() < 0) return 1;
  randombytes_buf(secret, sizeof(secret));
  add_25519();
  add_p256();
  add_secp256k1();
  constexpr int kRounds = 201, kEach = 20;
  for (int round = 0; round < kRounds; ++round) {
    for (Case& one : cases) {
      const auto began = std::chrono::steady_clock::now();
      for (int i = 0; i < kEach; ++i) one.run();
      const std::chrono::duration<double, std::micro> taken =
          std::chrono::steady_clock::now() - began;
      one.times.push_back(taken.count() / kEach);
    }
  }
  for (Case& one : cases) {
    std::ranges::sort(one.times);
    std::printf("%-28s best %5.1f  median %5.1f\n", one.name, one.times[0], one.times[kRounds / 2]);
  }
}
