#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace lh::drop {

struct Range {
  std::uint64_t begin = 0;
  // One past its last byte.
  std::uint64_t end = 0;

  bool operator==(const Range&) const = default;
};

// What a Range header asks of a file (RFC 9110, section 14).
struct Ranges {
  // Each may cost the reading of a whole block.
  static constexpr std::size_t kMost = 200;

  // Nothing if the answer is the whole file: for another unit than bytes, more than kMost ranges,
  // more bytes than the file has, or the start of an empty one.
  static std::optional<Ranges> parse(std::string_view header, std::uint64_t size);

  // In the order asked, without those that lie past the end. None if the header is malformed.
  std::vector<Range> parts;
  // It asks for "the rest", from some place after the start.
  bool resumes = false;
  // Or it does the same in other words, by naming the last byte.
  bool may_resume = false;
};

}  // namespace lh::drop
