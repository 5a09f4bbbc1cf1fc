#pragma once

#include <seccomp.h>

namespace lh {

// An empty seccomp filter, for a child that is about to run its program, and has CAP_SYS_ADMIN in
// its user namespace. That spares it no_new_privs, which would break Postfix's postdrop.
inline scmp_filter_ctx new_call_filter() {
  scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ALLOW);
  seccomp_attr_set(filter, SCMP_FLTATR_CTL_NNP, 0);
  // Or kernels before 5.16 would slow the program down, against speculative store bypass.
  seccomp_attr_set(filter, SCMP_FLTATR_CTL_SSB, 1);
  return filter;
}

}  // namespace lh
