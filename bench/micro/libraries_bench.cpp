#include <nettle/curve25519.h>
#include <nettle/gcm.h>
#include <nettle/sha2.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <sodium.h>

#include <utility>

#include "base/bytes.h"
#include "repeat.h"

namespace lh {
namespace {

[[maybe_unused]] const int kSodiumStarted = sodium_init();

constexpr ByteArray<32> kKey{1, 2, 3};
constexpr ByteArray<32> kPoint{9};
constexpr ByteArray<12> kNonce{};

// The arguments are the message's size, and whether the key is expanded for each message.
template <class Expand, class Seal>
void time_aead(State& state, Expand expand, Seal seal) {
  const std::size_t size = state.range(0);
  Bytes buffer(size + 16);
  expand();
  repeat(state, [&] {
    if (state.range(1) != 0) expand();
    seal(buffer.data(), size);
    return buffer.data();
  });
}
void aead_cases(benchmark::internal::Benchmark* bench) {
  bench->Args({64, 0})->Args({1024, 0})->Args({16384, 0})->Args({1024, 1});
}

void gcm_sodium(State& state) {
  crypto_aead_aes256gcm_state key;
  time_aead(
      state, [&] { crypto_aead_aes256gcm_beforenm(&key, kKey.data()); },
      [&](std::uint8_t* data, std::size_t size) {
        crypto_aead_aes256gcm_encrypt_afternm(data, nullptr, data, size, nullptr, 0, nullptr,
                                              kNonce.data(), &key);
      });
}
BENCHMARK(gcm_sodium)->Apply(aead_cases);

void aead_openssl(State& state, const char* name) {
  EVP_CIPHER* cipher = EVP_CIPHER_fetch(nullptr, name, nullptr);
  EVP_CIPHER_CTX* context = nullptr;
  time_aead(
      state,
      [&] {
        EVP_CIPHER_CTX_free(std::exchange(context, EVP_CIPHER_CTX_new()));
        EVP_EncryptInit_ex2(context, cipher, kKey.data(), nullptr, nullptr);
      },
      [&](std::uint8_t* data, std::size_t size) {
        int done = 0;
        EVP_EncryptInit_ex2(context, nullptr, nullptr, kNonce.data(), nullptr);
        EVP_EncryptUpdate(context, data, &done, data, static_cast<int>(size));
        EVP_EncryptFinal_ex(context, data, &done);
        EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, 16, data + size);
      });
  EVP_CIPHER_CTX_free(context);
  EVP_CIPHER_free(cipher);
}
BENCHMARK_CAPTURE(aead_openssl, gcm, "AES-256-GCM")->Apply(aead_cases);
BENCHMARK_CAPTURE(aead_openssl, ocb, "AES-256-OCB")->Apply(aead_cases);

void gcm_nettle(State& state) {
  gcm_aes256_ctx context;
  time_aead(
      state, [&] { gcm_aes256_set_key(&context, kKey.data()); },
      [&](std::uint8_t* data, std::size_t size) {
        gcm_aes256_set_iv(&context, kNonce.size(), kNonce.data());
        gcm_aes256_encrypt(&context, size, data, data);
        gcm_aes256_digest(&context, 16, data + size);
      });
}
BENCHMARK(gcm_nettle)->Apply(aead_cases);

template <class Multiply>
void time_curve(State& state, Multiply multiply) {
  ByteArray<32> out{};
  repeat(state, [&] { return multiply(out.data()); });
}

void key_pair_sodium(State& state) {
  time_curve(state, [](std::uint8_t* out) { return crypto_scalarmult_base(out, kKey.data()); });
}
BENCHMARK(key_pair_sodium);

// The conversion checks the point's order, which costs more than the table saves.
void key_pair_sodium_by_ed25519(State& state) {
  time_curve(state, [](std::uint8_t* out) {
    return crypto_scalarmult_ed25519_base(out, kKey.data()) +
           crypto_sign_ed25519_pk_to_curve25519(out, out);
  });
}
BENCHMARK(key_pair_sodium_by_ed25519);

void agreement_sodium(State& state) {
  time_curve(state,
             [](std::uint8_t* out) { return crypto_scalarmult(out, kKey.data(), kPoint.data()); });
}
BENCHMARK(agreement_sodium);

void agreement_nettle(State& state) {
  time_curve(state, [](std::uint8_t* out) {
    curve25519_mul(out, kKey.data(), kPoint.data());
    return out;
  });
}
BENCHMARK(agreement_nettle);

void sha256_sodium(State& state) {
  ByteArray<96> data{};
  repeat(state, [&] { return crypto_hash_sha256(data.data(), data.data(), data.size()); });
}
BENCHMARK(sha256_sodium);

void sha256_nettle(State& state) {
  ByteArray<96> data{};
  repeat(state, [&] {
    sha256_ctx context;
    sha256_init(&context);
    sha256_update(&context, data.size(), data.data());
    sha256_digest(&context, 32, data.data());
    return data.data();
  });
}
BENCHMARK(sha256_nettle);

void argon2id_sodium(State& state) {
  ByteArray<16> out{};
  repeat(state, [&] {
    return crypto_pwhash(out.data(), out.size(), "x", 1, kKey.data(), 1, state.range(0) * 1024,
                         crypto_pwhash_ALG_ARGON2ID13);
  });
}
BENCHMARK(argon2id_sodium)->Arg(8)->Arg(64)->Arg(128)->Arg(256)->Arg(512)->Arg(1024)->Arg(4096);

}  // namespace
}  // namespace lh
