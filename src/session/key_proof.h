#pragma once

#include <functional>

#include "wire/session.h"

// A host's proof, inside a session, that it has a period's signing key.
//
// It is bound to the session's first handshake. A host chooses its tickets and its instance's id,
// so a thief could copy those of the owner's host, and pass that host's proofs on as its own.
namespace lh {

class KeyProver {
 public:
  // Null leaves a challenge for that period unanswered.
  std::function<const Delegation*(Period)> keys_for = [](Period /*period*/) { return nullptr; };
  // The transcripts of the handshakes that have given out the session's ticket.
  std::vector<Digest> greetings;

  // It signs once for each period, and never goes back, so a client cannot keep it signing.
  std::optional<wire::KeyProof> answer(const wire::KeyChallenge& challenge);

 private:
  std::optional<Period> proven_;
};

// Costs a blinding and up to three verifications.
[[nodiscard]] bool verify(const wire::KeyProof& proof, const ServiceKey& service,
                          std::chrono::seconds period_length, const Digest& handshake);

}  // namespace lh
