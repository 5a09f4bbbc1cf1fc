#include "session/key_proof.h"

#include <gtest/gtest.h>

#include "crypto/key_generation.h"

namespace lh {
namespace {

struct KeyProofTest : testing::Test {
  static constexpr std::chrono::seconds kLength = 4h;
  static constexpr Period kPeriod{7};

  KeyProofTest() {
    prover.greetings = {handshake};
    prover.keys_for = [this](Period period) {
      keys = delegate(identity, period, kLength, {.number = 1});
      return &keys;
    };
  }
  bool holds(const wire::KeyProof& proof) const {
    return verify(proof, identity.public_key(), kLength, handshake);
  }

  const IdentityKey identity{Secret::generate()};
  const Digest handshake{{1}};
  Delegation keys;
  KeyProver prover;
};

TEST_F(KeyProofTest, HoldsOnlyForItsOwnHandshakeAndService) {
  const wire::KeyProof proof = prover.answer({kPeriod, handshake}).value();
  EXPECT_TRUE(holds(proof));
  EXPECT_FALSE(verify(proof, identity.public_key(), kLength, Digest{{2}}));
  EXPECT_FALSE(verify(proof, IdentityKey(Secret::generate()).public_key(), kLength, handshake));
}

// A thief would pass its visitor's challenge on to the owner's host.
TEST_F(KeyProofTest, IsNotGivenForTheHandshakeOfAnotherSession) {
  EXPECT_FALSE(prover.answer({kPeriod, Digest{{2}}}));
}

TEST_F(KeyProofTest, CannotBeMadeWithAnEarlierPeriodsKey) {
  prover.keys_for = [this](Period period) {
    keys = delegate(identity, kPeriod, kLength);
    const Certificate wanted = delegate(identity, period, kLength).certificate;
    keys.certificate.period = period;
    keys.certificate.blinded = wanted.blinded;
    if (period == Period{9}) keys.certificate = wanted;
    return &keys;
  };
  EXPECT_FALSE(holds(prover.answer({Period{8}, handshake}).value()));
  EXPECT_FALSE(holds(prover.answer({Period{9}, handshake}).value()));
}

TEST_F(KeyProofTest, CannotBeMadeWithAnotherServicesKeyOrClaimALaterGeneration) {
  wire::KeyProof proof = prover.answer({kPeriod, handshake}).value();
  ++proof.generation.value().number;
  EXPECT_FALSE(holds(proof));
  keys = delegate(IdentityKey(Secret::generate()), Period{8}, kLength);
  prover.keys_for = [this](Period /*period*/) { return &keys; };
  EXPECT_FALSE(holds(prover.answer({Period{8}, handshake}).value()));
}

TEST_F(KeyProofTest, IsSignedOnceForEachPeriod) {
  EXPECT_TRUE(prover.answer({kPeriod, handshake}));
  EXPECT_FALSE(prover.answer({kPeriod, handshake}));
  EXPECT_FALSE(prover.answer({Period{6}, handshake}));
  EXPECT_TRUE(prover.answer({Period{8}, handshake}));
}

}  // namespace
}  // namespace lh
