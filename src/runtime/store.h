#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <string>

#include "base/bytes.h"

namespace lh {

// An ordered map on a disk. Reads show only what is known to be on the disk.
class Store {
 public:
  struct Change {
    Bytes key;
    // Nothing to erase the key.
    std::optional<Bytes> value;
  };
  // Returns whether to go on.
  using Visitor = std::function<bool(ByteSpan key, ByteSpan value)>;
  using Committed = std::function<void(std::optional<std::string> failure)>;

  virtual ~Store() = default;

  // Visits the keys from `first` on, in order.
  virtual void scan(ByteSpan first, const Visitor& visit) = 0;
  // Ask after reading. If not, what was read may be less than what was stored.
  virtual bool readable() const = 0;
  // All or nothing, and one at a time. Success means that a power cut would not undo it.
  virtual void commit(std::vector<Change> changes, Committed done) = 0;

  std::optional<Bytes> get(ByteSpan key) {
    std::optional<Bytes> found;
    scan(key, [&](ByteSpan at, ByteSpan value) {
      if (std::ranges::equal(at, key)) found = copy_of(value);
      return false;
    });
    return found;
  }
};

}  // namespace lh
