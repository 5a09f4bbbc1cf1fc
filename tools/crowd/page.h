#pragma once

#include <random>

#include "base/bytes.h"

namespace lh::crowd {

// A stream is any number of these, each answered by its page.
struct Request {
  static constexpr std::size_t kEncodedSize = 12;
  std::uint64_t nonce = 0;
  std::uint32_t size = 0;
  LH_FIELDS(nonce, size)
};

// Bytes that depend on the request and on the host, so that a page from elsewhere does not pass.
class Page {
 public:
  Page() = default;
  Page(const Request& request, std::uint32_t host)
      : generator_(request.nonce + host), left_(request.size) {}

  std::size_t left() const { return left_; }
  // At most `most` of the next bytes.
  Bytes take(std::size_t most) {
    Bytes bytes(std::min(most, left_));
    left_ -= bytes.size();
    for (std::uint8_t& byte : bytes) byte = generator_() >> 56;
    return bytes;
  }

 private:
  // Knuth's MMIX. Its high bits do not repeat within any page, so a gap or a duplicate shows.
  std::linear_congruential_engine<std::uint64_t, 6364136223846793005U, 1442695040888963407U, 0>
      generator_;
  std::size_t left_ = 0;
};

}  // namespace lh::crowd
