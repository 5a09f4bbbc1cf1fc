#include "wire/fragments.h"

namespace lh::wire {

void write_fragment(ByteSpan& rest, MutableBytes piece) {
  const MutableBytes room = piece.subspan(kFragmentHeader);
  const std::size_t size = std::min(rest.size(), room.size());
  store(piece, static_cast<std::uint16_t>(size < rest.size() ? size | kMoreFragments : size));
  std::fill(std::copy_n(rest.data(), size, room.data()), room.data() + room.size(),
            std::uint8_t{0});
  rest = rest.subspan(size);
}

Assembler::Result Assembler::add(ByteSpan piece, std::size_t longest) {
  const auto header = load<std::uint16_t>(piece);
  const ByteSpan room = piece.subspan(kFragmentHeader);
  const bool more = header >= kMoreFragments;
  const std::size_t size = header % kMoreFragments;
  if (size > room.size() || (more && size < room.size()) || (size == 0 && in_message()) ||
      message_.size() + size > longest || !all_zero(room.subspan(size))) {
    return Result::kInvalid;
  }
  append(message_, room.first(size));
  return more ? Result::kPartial : Result::kWhole;
}

}  // namespace lh::wire
