#include "crypto/kem.h"

namespace lh {
namespace {

constexpr unsigned kModulus = 3329;
constexpr std::size_t kMatrixSeedSize = 32;

}  // namespace

// FIPS 203, section 7.2: each three bytes hold two numbers of 12 bits, which must be reduced.
bool is_well_formed(const KemPublic& key) {
  for (std::size_t at = 0; at < key.bytes.size() - kMatrixSeedSize; at += 3) {
    const unsigned pair = key.bytes.at(at) | key.bytes.at(at + 1) << 8 | key.bytes.at(at + 2) << 16;
    if ((pair & 0xfff) >= kModulus || pair >> 12 >= kModulus) return false;
  }
  return true;
}

}  // namespace lh
