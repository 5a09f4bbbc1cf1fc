#pragma once

#include "base/bytes.h"

// RFC 4648 in lower case, for whole groups of five bytes, which need no padding.
namespace lh {

std::string to_base32(ByteSpan bytes);
// Fails unless `text` fills `out` exactly.
[[nodiscard]] bool from_base32(std::string_view text, MutableBytes out);

}  // namespace lh
