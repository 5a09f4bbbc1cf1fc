#pragma once

#include <algorithm>
#include <utility>

#include "base/bytes.h"

namespace lh::capi {

class ByteQueue {
 public:
  std::size_t size() const { return bytes_.size() - taken_; }
  bool empty() const { return size() == 0; }
  ByteSpan front(std::size_t most) const {
    return ByteSpan(bytes_).subspan(taken_, std::min(most, size()));
  }

  // Both return how many bytes they moved. It holds no more than `limit`.
  std::size_t put(ByteSpan more, std::size_t limit) {
    more = more.first(std::min(more.size(), limit - std::min(limit, size())));
    if (taken_ >= size()) bytes_.erase(bytes_.begin(), bytes_.begin() + std::exchange(taken_, 0));
    append(bytes_, more);
    return more.size();
  }
  std::size_t take(MutableBytes into) {
    const ByteSpan part = front(into.size());
    // GCC 12 makes a loop over single bytes of std::ranges::copy.
    std::copy_n(part.data(), part.size(), into.data());
    drop(part.size());
    return part.size();
  }
  void drop(std::size_t count) { taken_ += std::min(count, size()); }

 private:
  Bytes bytes_;
  std::size_t taken_ = 0;
};

}  // namespace lh::capi
