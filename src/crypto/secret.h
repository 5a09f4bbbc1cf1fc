#pragma once

#include "base/bytes.h"

namespace lh {

void wipe(MutableBytes bytes);

// 32 secret bytes, erased when they go out of use.
struct Secret {
  ByteArray<32> bytes{};
  LH_FIELDS(bytes)

  Secret() = default;
  Secret(const Secret&) = default;
  Secret& operator=(const Secret&) = default;
  ~Secret() { wipe(bytes); }

  static Secret generate();
  // In constant time.
  bool operator==(const Secret& other) const;
};

}  // namespace lh
