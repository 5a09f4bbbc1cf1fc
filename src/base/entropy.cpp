// The one source of randomness. It is chosen at link time, so nothing in a daemon can seed it.
#include <sodium.h>

#include "base/random.h"

namespace lh {

void random_bytes(MutableBytes out) {
  if (!out.empty()) randombytes_buf(out.data(), out.size());
}

}  // namespace lh
