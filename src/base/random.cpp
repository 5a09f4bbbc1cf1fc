#include "base/random.h"

#include <sodium.h>

#include <algorithm>
#include <random>
#include <utility>

namespace lh {

Random::Random() { random_bytes(MutableBytes(block_).first(randombytes_SEEDBYTES)); }

Random::Random(std::uint64_t seed) { store(block_, seed); }

Random::result_type Random::operator()() {
  ByteArray<sizeof(result_type)> bytes{};
  fill(bytes);
  return load<result_type>(bytes);
}

void Random::fill(MutableBytes out) {
  for (std::uint8_t& byte : out) {
    if (used_ == block_.size()) {
      ByteArray<randombytes_SEEDBYTES> key{};
      std::copy_n(block_.begin(), key.size(), key.begin());
      randombytes_buf_deterministic(block_.data(), block_.size(), key.data());
      sodium_memzero(key.data(), key.size());
      used_ = key.size();
    }
    byte = std::exchange(block_[used_++], 0);
  }
}

std::uint64_t Random::below(std::uint64_t bound) {
  return std::uniform_int_distribution<std::uint64_t>(0, bound - 1)(*this);
}

Duration Random::between(Duration least, Duration most) {
  return most <= least ? least : least + Duration(below((most - least).count()));
}

}  // namespace lh
