#pragma once

#include <algorithm>
#include <memory>

#include "base/bytes.h"

namespace lh::sim {

// What a simulated file holds. Every relay stores the same roster behind a few bytes of its own, so
// a file that mostly ends as an earlier one does keeps only its beginning.
class File {
 public:
  using Shared = std::shared_ptr<const Bytes>;

  // `last` is the last large file that was kept whole, which this may become.
  File(ByteSpan content, Shared& last) {
    if (content.size() >= kLarge) {
      if (!last || 2 * common_end(content, *last) < content.size()) {
        last = std::make_shared<const Bytes>(copy_of(content));
      }
      other_ = last;
      shared_ = common_end(content, *last);
    }
    own_ = copy_of(content.first(content.size() - shared_));
  }

  Bytes content() const {
    Bytes whole = own_;
    if (other_) append(whole, ByteSpan(*other_).last(shared_));
    return whole;
  }

 private:
  static constexpr std::size_t kLarge = 4096;

  static std::size_t common_end(ByteSpan one, ByteSpan other) {
    return std::mismatch(one.rbegin(), one.rend(), other.rbegin(), other.rend()).first -
           one.rbegin();
  }

  Bytes own_;
  Shared other_;
  std::size_t shared_ = 0;
};

}  // namespace lh::sim
