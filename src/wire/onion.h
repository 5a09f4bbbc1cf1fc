#pragma once

#include "wire/cell.h"

// One hop's layer on a cell. Each works in place on the front of a cell's body.
namespace lh::wire {

// Seals what the hop at `position` will read, or has written: the first layer_size(position + 1)
// bytes.
inline void wrap(Cipher& cipher, CellBody body, std::size_t position) {
  cipher.seal(body.first(layer_size(position + 1)), body.first(layer_size(position)));
}

[[nodiscard]] inline bool peel(Cipher& cipher, CellBody body, std::size_t position) {
  return cipher.open(body.first(layer_size(position)), body.first(layer_size(position + 1)));
}

// Whether the bytes from `used` up to `size` are all zero, so that they can carry no mark.
[[nodiscard]] inline bool is_padded(CellBody body, std::size_t used,
                                    std::size_t size = kCellBodySize) {
  return all_zero(body.subspan(used, size - used));
}

}  // namespace lh::wire
