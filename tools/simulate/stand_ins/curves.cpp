// Stands in for crypto/dh.cpp, signing.cpp and scalar_key.cpp. Each call is charged what the real
// one takes. Wrong keys and changed messages still fail, but nothing is secret: a public key is its
// secret with the bits flipped.
#include <algorithm>

#include "crypto/dh.h"
#include "crypto/hash.h"
#include "crypto/scalar_key.h"
#include "machine/costs.h"
#include "machine/node.h"

namespace lh {
namespace {

using sim::charge;
using Point = ByteArray<32>;
namespace cost = sim::cost;

Point public_of(const Secret& secret) {
  Point point{};
  std::ranges::transform(secret.bytes, point.begin(), std::bit_not());
  return point;
}

Point blended(const Point& one, const Point& other) {
  Point point{};
  std::ranges::transform(one, other, point.begin(), std::bit_xor());
  return point;
}

Signature mark(const Point& signer, ByteSpan digest) {
  Signature signature;
  const ByteSpan front = digest.first(std::min(digest.size(), signer.size()));
  std::ranges::copy(front, std::ranges::copy(signer, signature.bytes.begin()).out);
  return signature;
}

}  // namespace

DhKey::DhKey(const Secret& secret) : secret_(secret), public_{public_of(secret)} {
  charge(cost::kKeyPair);
}

std::optional<Secret> DhKey::agree(const DhPublic& theirs) const {
  charge(cost::kAgreement);
  if (all_zero(theirs.bytes)) return std::nullopt;
  Secret shared;
  shared.bytes = blended(public_.bytes, theirs.bytes);
  return shared;
}

DhKey link_key(const NodeKey& key) { return DhKey(key.seed()); }

std::optional<DhPublic> link_key(const NodeId& id) {
  return ed25519::is_valid(id.bytes) ? std::optional(DhPublic{id.bytes}) : std::nullopt;
}

namespace ed25519 {

KeyPair::KeyPair(const Secret& seed) : seed_(seed), public_(public_of(seed)) {
  charge(cost::kSigning);
}

Signature KeyPair::sign(std::string_view label, ByteSpan message) const {
  charge(cost::kSigning);
  if (label == "descriptor" && sim::Acting::node().sabotage.spoils_descriptors) return {};
  return mark(public_, hash(label, {message}).bytes);
}

bool verify(const Point& public_key, std::string_view label, ByteSpan message,
            const Signature& signature) {
  charge(cost::kVerifying);
  if (label == "descriptor" && sim::Acting::node().sabotage.ignores_descriptors) return false;
  return signature == mark(public_key, hash(label, {message}).bytes);
}

bool is_valid(const Point& public_key) {
  charge(cost::kPointCheck);
  return !all_zero(public_key);
}

std::optional<Point> multiply(const Point& public_key, const Factor& factor) {
  charge(cost::kBlinding);
  return all_zero(public_key) ? std::nullopt : std::optional(blended(public_key, factor));
}

ScalarKey::ScalarKey(const Secret& seed) : ScalarKey(seed, seed) {}

ScalarKey::ScalarKey(const Secret& scalar, const Secret& prefix)
    : scalar_(scalar), prefix_(prefix), public_(public_of(scalar)) {
  charge(cost::kSigning);
}

ScalarKey ScalarKey::multiplied(const Factor& factor) const {
  Secret scalar;
  scalar.bytes = blended(scalar_.bytes, factor);
  return {scalar, prefix_};
}

Signature ScalarKey::sign(ByteSpan message) const {
  charge(cost::kSigning);
  return mark(public_, message);
}

}  // namespace ed25519
}  // namespace lh
