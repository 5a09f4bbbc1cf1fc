#pragma once

#include <algorithm>
#include <utility>

#include "base/bytes.h"

// Messages cut into pieces of one size. A piece is two bytes of length, whose top bit says that
// more follow; that many bytes; and zeros. Only the last piece of a message is short.
namespace lh::wire {

inline constexpr std::size_t kFragmentHeader = 2;
inline constexpr std::uint16_t kMoreFragments = 0x8000;

// Fills `piece` from the front of `rest`, which it shortens. The message ends when that is empty.
void write_fragment(ByteSpan& rest, MutableBytes piece);

class Assembler {
 public:
  enum class Result { kPartial, kWhole, kInvalid };

  [[nodiscard]] Result add(ByteSpan piece, std::size_t longest);
  // After kWhole.
  Bytes take() { return std::exchange(message_, {}); }
  // The memory that an unfinished message takes.
  std::size_t held() const { return message_.capacity(); }
  bool in_message() const { return !message_.empty(); }

 private:
  Bytes message_;
};

}  // namespace lh::wire
