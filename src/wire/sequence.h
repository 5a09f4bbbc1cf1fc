#pragma once

#include "wire/cell.h"
#include "wire/codec.h"
#include "wire/fragments.h"

namespace lh::wire {

inline constexpr std::size_t kOneCellMessage = kPayloadSize - kFragmentHeader;

// Values that stand back to back in one message. Empty if any is invalid.
template <class T>
[[nodiscard]] std::vector<T> decode_sequence(ByteSpan bytes) {
  std::vector<T> values;
  for (Reader reader(bytes); !reader.rest().empty();) {
    if (!Codec<T>::read(reader, values.emplace_back())) return {};
  }
  return values;
}

}  // namespace lh::wire
