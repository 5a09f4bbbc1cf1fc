#pragma once

#include <initializer_list>

#include "crypto/secret.h"

namespace lh {

using Digest = Tagged<struct DigestRole, 32>;

// The label names the use. It and each part are framed, so no two calls share an input.
Digest hash(std::string_view label, std::initializer_list<ByteSpan> parts);
// The same under a key: a MAC, or a new key.
Secret derive(const Secret& key, std::string_view label, std::initializer_list<ByteSpan> parts);

}  // namespace lh
