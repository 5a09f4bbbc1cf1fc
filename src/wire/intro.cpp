#include "wire/intro.h"

#include <algorithm>

namespace lh::wire {
namespace {

IntroToken token_from(const Digest& digest) {
  IntroToken token;
  std::copy_n(digest.bytes.begin(), token.bytes.size(), token.bytes.begin());
  return token;
}

}  // namespace

IntroToken intro_token(const NodeId& relay, const Secret& secret) {
  return token_from(hash("intro token", {relay.bytes, secret.bytes}));
}

IntroToken seat_token(const NodeId& relay, const BlindedKey& key) {
  return token_from(hash("seat token", {relay.bytes, key.bytes}));
}

Digest intro_challenge(const IntroToken& token, const PuzzleSeed& seed, ByteSpan sealed) {
  return hash("intro challenge", {token.bytes, seed.bytes, sealed});
}

}  // namespace lh::wire
