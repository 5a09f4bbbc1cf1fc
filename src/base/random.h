#pragma once

#include <limits>

#include "base/bytes.h"
#include "base/time.h"

namespace lh {

// From the operating system.
void random_bytes(MutableBytes out);

// A cryptographic generator for choices. Simulations give it a seed.
class Random {
 public:
  using result_type = std::uint64_t;

  Random();
  explicit Random(std::uint64_t seed);
  Random(const Random&) = delete;
  Random& operator=(const Random&) = delete;

  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return std::numeric_limits<result_type>::max(); }
  result_type operator()();

  void fill(MutableBytes out);
  // Uniform in [0, bound). `bound` is not 0.
  std::uint64_t below(std::uint64_t bound);
  Duration between(Duration least, Duration most);

  template <class TaggedBytes>
  TaggedBytes draw() {
    TaggedBytes value;
    fill(value.bytes);
    return value;
  }

 private:
  // The front is the next block's key, so that earlier output cannot be recovered.
  ByteArray<256> block_{};
  std::size_t used_ = block_.size();
};

}  // namespace lh
