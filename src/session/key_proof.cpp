#include "session/key_proof.h"

#include "wire/codec.h"

namespace lh {
namespace {

constexpr std::string_view kLabel = "session key proof";

}  // namespace

std::optional<wire::KeyProof> KeyProver::answer(const wire::KeyChallenge& challenge) {
  const bool owed =
      challenge.period > proven_ && std::ranges::count(greetings, challenge.handshake) > 0;
  const Delegation* keys = owed ? keys_for(challenge.period) : nullptr;
  if (keys == nullptr) return std::nullopt;
  proven_ = challenge.period;
  return wire::KeyProof{keys->certificate, keys->proof,
                        keys->signing_key().sign(kLabel, wire::encode(challenge))};
}

bool verify(const wire::KeyProof& proof, const ServiceKey& service,
            std::chrono::seconds period_length, const Digest& handshake) {
  const Certificate& certificate = proof.certificate;
  const Bytes challenge = wire::encode(wire::KeyChallenge{certificate.period, handshake});
  return blind(service, certificate.period, period_length) == certificate.blinded &&
         verify(certificate) &&
         (!proof.generation || verify(*proof.generation, service, certificate)) &&
         verify(certificate.signer, kLabel, challenge, proof.signature);
}

}  // namespace lh
