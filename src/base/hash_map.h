#pragma once

#include <type_traits>
#include <unordered_map>
#include <unordered_set>

#include "base/bytes.h"

namespace lh {

// SipHash under a key drawn once for the process.
std::size_t keyed_hash(ByteSpan bytes);

struct KeyedHash {
  template <class Key>
  std::size_t operator()(const Key& key) const {
    static_assert(std::has_unique_object_representations_v<Key>);
    // NOLINTNEXTLINE(bugprone-sizeof-expression): a key may be a pointer.
    return keyed_hash({reinterpret_cast<const std::uint8_t*>(&key), sizeof(Key)});
  }
};

// Safe for keys that a peer chooses. Never iterate over one whose keys are pointers: their order
// would differ between two simulations of one seed.
template <class Key, class Value>
using HashMap = std::unordered_map<Key, Value, KeyedHash>;
template <class Key>
using HashSet = std::unordered_set<Key, KeyedHash>;

}  // namespace lh
