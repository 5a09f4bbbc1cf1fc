#pragma once

#include <gcrypt.h>

namespace lh {

// Call it before any use of libgcrypt, and no sooner: a node that moves no bulk data and meets no
// puzzle then has none of the library resident.
[[nodiscard]] inline bool start_gcrypt() {
  static const bool kStarted = [] {
    gcry_control(GCRYCTL_NO_FIPS_MODE, 0);
    gcry_check_version(nullptr);
    return gcry_control(GCRYCTL_INITIALIZATION_FINISHED, 0) == 0;
  }();
  return kStarted;
}

}  // namespace lh
