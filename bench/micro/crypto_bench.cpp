#include "crypto/address.h"
#include "crypto/blinding.h"
#include "crypto/box.h"
#include "crypto/kem.h"
#include "crypto/noise.h"
#include "crypto/puzzle.h"
#include "repeat.h"

namespace lh {
namespace {

void seal_and_open(State& state) {
  const Secret key = Secret::generate();
  Cipher sender(key);
  Cipher receiver(key);
  Bytes sealed(state.range(0) + kTagSize);
  const MutableBytes plain = MutableBytes(sealed).first(state.range(0));
  repeat(state, [&] {
    sender.seal(plain, sealed);
    if (!receiver.open(sealed, plain)) state.SkipWithError("a message did not open");
    return sealed.data();
  });
}
BENCHMARK(seal_and_open)->Arg(64)->Arg(1024)->Arg(16384);

void seal_after_rest(State& state) {
  Cipher cipher(Secret::generate());
  Bytes sealed(1024 + kTagSize);
  repeat(state, [&] {
    cipher.seal(ByteSpan(sealed).first(1024), sealed);
    cipher.rest();
    return sealed.data();
  });
}
BENCHMARK(seal_after_rest);

void key_pair(State& state) { repeat(state, DhKey::generate); }
BENCHMARK(key_pair);

void agreement(State& state) {
  const DhKey ours = DhKey::generate();
  const DhPublic theirs = DhKey::generate().public_key();
  repeat(state, [&] { return ours.agree(theirs); });
}
BENCHMARK(agreement);

void kem_key_pair(State& state) {
  repeat(state, [] { return KemKey::generate().public_key(); });
}
BENCHMARK(kem_key_pair);

void kem_check_key(State& state) {
  const KemPublic key = KemKey::generate().public_key();
  repeat(state, [&] { return is_well_formed(key); });
}
BENCHMARK(kem_check_key);

void kem_encapsulate(State& state) {
  const KemPublic key = KemKey::generate().public_key();
  repeat(state, [&] { return encapsulate(key); });
}
BENCHMARK(kem_encapsulate);

void kem_decapsulate(State& state) {
  const KemKey key = KemKey::generate();
  const KemCiphertext ciphertext = encapsulate(key.public_key()).value().ciphertext;
  repeat(state, [&] { return key.decapsulate(ciphertext); });
}
BENCHMARK(kem_decapsulate);

void handshake_at_both_ends(State& state, const noise::Suite& suite) {
  const DhKey relay = DhKey::generate();
  const Bytes payload(400);
  repeat(state, [&] {
    noise::Initiator initiator(suite, {}, relay.public_key());
    const Bytes first = initiator.write(payload).value();
    const auto responder =
        noise::Responder::read(suite, noise::Pattern::kNk, {}, relay, first).value();
    return initiator.read(responder.write({}).value().reply).value().payload;
  });
}
BENCHMARK_CAPTURE(handshake_at_both_ends, classical, noise::kClassical);
BENCHMARK_CAPTURE(handshake_at_both_ends, hybrid, noise::kHybrid);

void hash_1_kib(State& state) {
  const Bytes data(1024);
  repeat(state, [&] { return hash("bench", {data}); });
}
BENCHMARK(hash_1_kib);

void seal_box_1_kib(State& state) {
  const Secret key = Secret::generate();
  const Bytes data(1024);
  repeat(state, [&] { return box::seal(key, data); });
}
BENCHMARK(seal_box_1_kib);

void check_address(State& state) {
  const std::string address = format_address(IdentityKey(Secret::generate()).public_key());
  repeat(state, [&] { return parse_address(address); });
}
BENCHMARK(check_address);

void blind_key(State& state) {
  const IdentityKey identity(Secret::generate());
  repeat(state, [&] { return blind(identity.public_key(), Period{1}, std::chrono::hours(4)); });
}
BENCHMARK(blind_key);

void make_delegation(State& state) {
  const IdentityKey identity(Secret::generate());
  repeat(state, [&] { return delegate(identity, Period{1}, std::chrono::hours(4)); });
}
BENCHMARK(make_delegation);

void verify_certificate(State& state) {
  const auto delegation =
      delegate(IdentityKey(Secret::generate()), Period{1}, std::chrono::hours(4));
  repeat(state, [&] { return verify(delegation.certificate); });
}
BENCHMARK(verify_certificate);

void verify_solution(State& state) {
  const puzzle::Solution solution = puzzle::Solver({}, 1).run(1000).value();
  repeat(state, [&] { return puzzle::verify({}, solution); });
}
BENCHMARK(verify_solution);

void refuse_invented_solution(State& state) {
  puzzle::Solution solution{puzzle::kMaxEffort};
  std::uint64_t count = 0;
  repeat(state, [&] {
    store(solution.nonce, ++count);
    return puzzle::verify({}, solution);
  });
}
BENCHMARK(refuse_invented_solution);

void solve_effort_6(State& state) {
  repeat(state, [] { return puzzle::Solver({}, 6).run(SIZE_MAX); });
}
BENCHMARK(solve_effort_6)->Iterations(500);

}  // namespace
}  // namespace lh
