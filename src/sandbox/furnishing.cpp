#include "sandbox/furnishing.h"

#include <fmt/core.h>
#include <grp.h>
#include <linux/capability.h>
#include <pwd.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "door/addresses.h"
#include "linux/system_socket.h"
#include "proxy/address_book.h"
#include "sandbox/child.h"

// All that is not public here runs in a child with one thread, which ends at its first failure.
// NOLINTBEGIN(concurrency-mt-unsafe)
namespace lh {
namespace {

// A server may have its own copy of resolv.conf, as Postfix has, so any name server's address
// works. getaddrinfo with AI_ADDRCONFIG finds nothing on a machine that has only 127.0.0.1, so it
// also has the dummy address of RFC 7600. By default the kernel forgets a half-closed connection's
// redirection after a quiet minute, and gives up on a closed socket whose reader has paused.
constexpr std::string_view kRoutes = R"(
ip -batch - <<END
address add 192.0.0.8/32 dev lo
route add {names} dev lo src 127.0.0.1
route add local {visitors} dev lo
rule add ipproto udp dport 53 table 53
route add default dev lo src 127.0.0.1 table 53
END
ip -6 route add local {ipv6_visitors} dev lo 2> /dev/null || : the kernel may have no IPv6
nft -f - <<END
table ip lanternhouse {{
  chain note_user {{
    {note_user}
  }}
  chain input {{
    type filter hook input priority 0
    tcp dport {stream_port} meta mark set ct mark
  }}
  chain output {{
    type nat hook output priority -100
    udp dport 53 redirect to :{name_port}
    ip daddr {names} jump note_user
    ip daddr {names} meta l4proto tcp redirect to :{stream_port}
  }}
}}
END
echo 0 > /proc/sys/net/ipv4/ip_unprivileged_port_start
echo 1 > /proc/sys/net/ipv4/tcp_fwmark_accept
echo 255 > /proc/sys/net/ipv4/tcp_orphan_retries
for state in established fin_wait close_wait last_ack unacknowledged max_retrans; do
  echo 432000 > /proc/sys/net/netfilter/nf_conntrack_tcp_timeout_$state
done
)";

// Rules that mark a connection with the complement of its user's id, so that no mark means
// kUnknownUser. They go bit by bit, since nft will not take a user id for a mark.
std::string note_user() {
  std::string rules;
  for (std::uint32_t bit = 1; bit != 0; bit <<= 1U) {
    rules += fmt::format("meta skuid & {0} == 0 ct mark set ct mark | {0}\n", bit);
  }
  return rules;
}

// They hold the machine's name or address.
constexpr std::array kTellingVariables{"HOSTNAME",        "HOST",       "LOCALDOMAIN",
                                       "SESSION_MANAGER", "SSH_CLIENT", "SSH_CONNECTION"};

// Scripts and servers take HOST for a setting.
bool names_no_machine(std::string_view value) {
  constexpr std::array<std::string_view, 5> kCommon{"localhost", "127.0.0.1", "0.0.0.0", "::1",
                                                    "::"};
  return value.substr(0, value.rfind(':')).ends_with(".lantern") ||
         std::ranges::count(kCommon, value) > 0;
}

// With these, root could leave the namespaces or uncover what they hide.
constexpr std::array kWaysOut{CAP_SYS_ADMIN, CAP_NET_ADMIN,       CAP_SYS_PTRACE, CAP_SYS_MODULE,
                              CAP_SYS_RAWIO, CAP_DAC_READ_SEARCH, CAP_BPF};

// A program that it runs inherits no others. `mask` is of the first 32 capabilities.
bool set_inheritable(std::uint32_t mask) {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  if (syscall(SYS_capget, &header, sets.data()) != 0) return false;
  sets[0].inheritable = mask;
  sets[1].inheritable = 0;
  return syscall(SYS_capset, &header, sets.data()) == 0;
}

// A program that it runs otherwise has none, unless the user is root.
void hand_down_capability(unsigned capability) {
  require_in_child(set_inheritable(CAP_TO_MASK(capability)) &&
                       prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, capability, 0, 0) == 0,
                   "set up the network");
}

}  // namespace

Endpoint visitor_address(std::uint32_t number) {
  constexpr std::uint32_t kFirst = 0x64400000;
  constexpr std::uint32_t kCount = 1U << 22U;
  Endpoint address = any_loopback_port();
  store(MutableBytes(address.ip).last(4), kFirst + (number % kCount));
  return address;
}

Endpoint as_6to4(const Endpoint& visitor) {
  Endpoint address{.ip = {0x20, 0x02}};
  std::ranges::copy(ByteSpan(visitor.ip).last(4), MutableBytes(address.ip).subspan(2).begin());
  address.ip.back() = 1;
  return address;
}

void lay_routes(const Enclosure& enclosure, std::uint16_t name_port, std::uint16_t stream_port) {
  const std::string script = fmt::format(
      kRoutes, fmt::arg("names", AddressBook::kNetwork), fmt::arg("visitors", kVisitorsNetwork),
      fmt::arg("ipv6_visitors", kVisitorsIpv6Network), fmt::arg("name_port", name_port),
      fmt::arg("stream_port", stream_port), fmt::arg("note_user", note_user()));
  enclosure.administer([&] {
    hand_down_capability(CAP_NET_ADMIN);
    setenv("PATH", "/usr/sbin:/usr/bin:/sbin:/bin", 1);
    execl("/bin/sh", "sh", "-ec", script.c_str(), nullptr);
    abandon_child("cannot run /bin/sh");
  });
}

UserId user_inside(const Socket& redirected) {
  std::uint32_t mark = 0;
  socklen_t size = sizeof mark;
  getsockopt(descriptor_of(redirected), SOL_SOCKET, SO_MARK, &mark, &size);
  return ~mark;
}

void forget_machine() {
  for (const char* name : kTellingVariables) {
    const char* value = getenv(name);
    if (value != nullptr && !names_no_machine(value)) unsetenv(name);
  }
}

void drop_privileges(const std::optional<std::string>& user) {
  for (const int capability : kWaysOut) {
    // An older kernel lacks some.
    require_in_child(prctl(PR_CAPBSET_DROP, capability) == 0 || errno == EINVAL,
                     "drop capabilities");
  }
  // Root gets these back with its next program, whatever the bounding set says.
  require_in_child(set_inheritable(0), "drop capabilities");
  if (!user) return;
  const passwd* entry = getpwnam(user->c_str());
  if (entry == nullptr) abandon_child("cannot find " + *user);
  require_in_child(initgroups(entry->pw_name, entry->pw_gid) == 0 && setgid(entry->pw_gid) == 0 &&
                       setuid(entry->pw_uid) == 0,
                   "become " + *user);
  setenv("HOME", entry->pw_dir, 1);
  for (const char* name : {"USER", "LOGNAME"}) setenv(name, entry->pw_name, 1);
}

}  // namespace lh
// NOLINTEND(concurrency-mt-unsafe)
