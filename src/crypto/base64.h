#pragma once

#include <string>

#include "base/bytes.h"

namespace lh {

std::string base64(ByteSpan bytes);

}  // namespace lh
