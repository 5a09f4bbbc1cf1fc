#include "wire/intro.h"

#include <algorithm>

namespace lh::wire {

IntroToken intro_token(const NodeId& relay, const Secret& secret) {
  const Digest digest = hash("intro token", {relay.bytes, secret.bytes});
  IntroToken token;
  std::copy_n(digest.bytes.begin(), token.bytes.size(), token.bytes.begin());
  return token;
}

Digest intro_challenge(const IntroToken& token, const PuzzleSeed& seed, ByteSpan sealed) {
  return hash("intro challenge", {token.bytes, seed.bytes, sealed});
}

}  // namespace lh::wire
