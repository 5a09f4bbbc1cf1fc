// Stands in for base/entropy.cpp and hash_map.cpp, so that all follows from the seed.
#include "base/hash_map.h"
#include "base/random.h"
#include "machine/node.h"

namespace lh {

void random_bytes(MutableBytes out) {
  sim::Dice& dice = sim::Acting::node().dice;
  while (!out.empty()) {
    const std::uint64_t word = dice.next();
    const std::size_t size = std::min(out.size(), sizeof word);
    std::memcpy(out.data(), &word, size);
    out = out.subspan(size);
  }
}

std::size_t keyed_hash(ByteSpan bytes) {
  std::uint64_t state = bytes.size();
  while (!bytes.empty()) {
    std::uint64_t word = 0;
    const std::size_t size = std::min(bytes.size(), sizeof word);
    std::memcpy(&word, bytes.data(), size);
    state = sim::Dice::mix(state + word);
    bytes = bytes.subspan(size);
  }
  return state;
}

}  // namespace lh
