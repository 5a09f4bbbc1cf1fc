#include "sandbox/socket_families.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>

#include "sandbox/call_filter.h"
#include "sandbox/child.h"

namespace lh {
namespace {

constexpr std::array kConfined{AF_UNIX, AF_INET, AF_INET6, AF_NETLINK, AF_PACKET, AF_ALG};

// The other sets of system calls that a kernel may offer. A call from any further one is fatal.
constexpr auto kAlsoRuns =
    std::to_array<std::pair<std::uint32_t, std::uint32_t>>({{SCMP_ARCH_X86_64, SCMP_ARCH_X86},
                                                            {SCMP_ARCH_X86_64, SCMP_ARCH_X32},
                                                            {SCMP_ARCH_AARCH64, SCMP_ARCH_ARM}});

}  // namespace

void restrict_socket_families() {
  scmp_filter_ctx filter = new_call_filter();
  const auto require = [](int code) {
    errno = -code;
    require_in_child(code == 0, "restrict the program's sockets");
  };
  // A filter cannot read the family in i386's socketcall, so that makes no socket at all.
  const auto refuse = [&](scmp_compare how, int family) {
    const scmp_arg_cmp test{.arg = 0, .op = how, .datum_a = static_cast<scmp_datum_t>(family)};
    require(
        seccomp_rule_add_array(filter, SCMP_ACT_ERRNO(EAFNOSUPPORT), SCMP_SYS(socket), 1, &test));
  };
  for (const auto& [native, other] : kAlsoRuns) {
    if (native == seccomp_arch_native()) require(seccomp_arch_add(filter, other));
  }
  const int highest = std::ranges::max(kConfined);
  for (int family = 0; family < highest; ++family) {
    if (std::ranges::count(kConfined, family) == 0) refuse(SCMP_CMP_EQ, family);
  }
  refuse(SCMP_CMP_GT, highest);
  // A ring makes sockets with no system call.
  require(seccomp_rule_add(filter, SCMP_ACT_ERRNO(ENOSYS), SCMP_SYS(io_uring_setup), 0));
  // TCP_DEFER_ACCEPT succeeds and does nothing. A connection would take its place in the backlog
  // only with its first bytes, so a PublishedPort could not tell whether there is room.
  const std::array<scmp_arg_cmp, 2> defers{
      {{.arg = 1, .op = SCMP_CMP_EQ, .datum_a = IPPROTO_TCP},
       {.arg = 2, .op = SCMP_CMP_EQ, .datum_a = TCP_DEFER_ACCEPT}}};
  require(seccomp_rule_add_array(filter, SCMP_ACT_ERRNO(0), SCMP_SYS(setsockopt), defers.size(),
                                 defers.data()));
  require(seccomp_load(filter));
}

}  // namespace lh
