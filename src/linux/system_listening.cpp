// Asks the kernel about the sockets of other processes.
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/filter.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <bit>
#include <cstring>

#include "base/file_descriptor.h"
#include "base/log.h"
#include "linux/raw_address.h"
#include "linux/system_socket.h"

namespace lh {
namespace {

constexpr unsigned kLoopbackInterface = 1;

struct Question {
  nlmsghdr header;
  inet_diag_req_v2 body;
};
struct Answer {
  nlmsghdr header;
  inet_diag_msg body;
};

Question question(std::uint8_t family) {
  return {{.nlmsg_len = sizeof(Question),
           .nlmsg_type = SOCK_DIAG_BY_FAMILY,
           .nlmsg_flags = NLM_F_REQUEST},
          {.sdiag_family = family, .sdiag_protocol = IPPROTO_TCP}};
}

// The TCP socket at `local` that would get a packet from `remote`.
std::optional<inet_diag_msg> find_socket(int kernel, const Endpoint& local, const Endpoint& remote,
                                         unsigned device = kLoopbackInterface) {
  Question request = question(local.is_v4() ? AF_INET : AF_INET6);
  inet_diag_sockid& id = request.body.id;
  id.idiag_sport = htons(local.port);
  id.idiag_dport = htons(remote.port);
  id.idiag_if = device;  // Or one that is bound to that interface is not found.
  id.idiag_cookie[0] = id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;
  const std::size_t size = local.is_v4() ? 4 : 16;
  std::memcpy(id.idiag_src, ByteSpan(local.ip).last(size).data(), size);
  std::memcpy(id.idiag_dst, ByteSpan(remote.ip).last(size).data(), size);

  Answer reply{};
  const bool answered = send(kernel, &request, sizeof request, 0) > 0 &&
                        recv(kernel, &reply, sizeof reply, MSG_DONTWAIT) == sizeof reply;
  if (!answered || reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) return std::nullopt;
  return reply.body;
}

bool is_own_address(Endpoint address) {
  address.port = 0;
  const RawAddress raw(address);
  return raw.apply(bind, FileDescriptor(socket(raw.family(), SOCK_DGRAM | SOCK_CLOEXEC, 0)).get());
}

// In our own network namespace.
std::optional<inet_diag_msg> find_socket(const Endpoint& local, const Endpoint& remote) {
  const int kernel = open_diagnostics();
  auto found = find_socket(kernel, local, remote);
  // One that calls another of this machine's addresses may be bound to that address's device.
  if (!found && !local.is_loopback() && is_own_address(local)) {
    if (auto* const devices = if_nameindex()) {
      for (const auto* each = devices; !found && each->if_index != 0; each = std::next(each)) {
        found = find_socket(kernel, local, remote, each->if_index);
      }
      if_freenameindex(devices);
    }
  }
  close(kernel);
  return found;
}

bool has_file(const inet_diag_msg& connection) {
  return connection.idiag_state != TCP_LISTEN && connection.idiag_inode != 0;
}

// Whether a socket at that port, in one of those states, passes that test. Also if the kernel does
// not say.
bool may_have_socket(const FileDescriptor& kernel, std::uint8_t family, std::uint16_t port,
                     std::uint32_t states, const std::function<bool(const inet_diag_msg&)>& test) {
  Question request = question(family);
  request.header.nlmsg_flags |= NLM_F_DUMP;
  request.body.idiag_states = states;
  request.body.id.idiag_sport = htons(port);
  send(kernel.get(), &request, sizeof request, 0);
  ByteArray<8192> block{};
  for (ssize_t got = 0; (got = recv(kernel.get(), block.data(), block.size(), MSG_DONTWAIT)) > 0;) {
    for (ByteSpan rest = ByteSpan(block).first(got); !rest.empty();) {
      Answer one{};
      std::memcpy(&one, rest.data(), std::min(sizeof one, rest.size()));
      if (one.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) return one.header.nlmsg_type != NLMSG_DONE;
      if (test(one.body)) return true;
      rest = rest.subspan(std::min<std::size_t>(NLMSG_ALIGN(one.header.nlmsg_len), rest.size()));
    }
  }
  return true;
}

// Whether a process holds open a connection that was accepted at that port. One that its peer has
// half-closed may still be getting its answer.
bool may_serve_anyone(const FileDescriptor& kernel, std::uint8_t family, std::uint16_t port) {
  constexpr std::uint32_t kOpen = (1U << TCP_ESTABLISHED) | (1U << TCP_FIN_WAIT1) |
                                  (1U << TCP_FIN_WAIT2) | (1U << TCP_CLOSE_WAIT);
  return may_have_socket(kernel, family, port, kOpen, has_file);
}

// The kernel forgets whose a closed socket was as soon as its FIN is acknowledged. This drops every
// FIN to a listener's connections, until `let_end`. The sender repeats it after 200 ms.
void hold_back_ends(int listener) {
  constexpr std::uint32_t kFlagsOffset = 13;
  std::array<sock_filter, 4> program{{{BPF_LD | BPF_B | BPF_ABS, 0, 0, kFlagsOffset},
                                      {BPF_JMP | BPF_JSET | BPF_K, 0, 1, TH_FIN},
                                      {BPF_RET | BPF_K, 0, 0, 0},
                                      {BPF_RET | BPF_K, 0, 0, UINT32_MAX}}};
  const sock_fprog filter{program.size(), program.data()};
  setsockopt(listener, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter);
}

void let_end(const Socket& accepted) {
  const int unused = 0;
  setsockopt(descriptor_of(accepted), SOL_SOCKET, SO_DETACH_FILTER, &unused, sizeof unused);
}

// Of a socket whose FIN is held back. It is true only if `names_closed_sockets`.
std::optional<UserId> closer_at(const Endpoint& local, const Endpoint& remote) {
  const auto found = find_socket(local, remote);
  if (!found || found->idiag_state != TCP_FIN_WAIT1) return std::nullopt;
  return found->idiag_uid;
}

// Older kernels show every closed socket as root's. So this closes one that is not, and looks.
bool names_closed_sockets(SystemLoop& loop) {
  const int listener = socket(AF_INET, kSocketType, 0);
  hold_back_ends(listener);
  const auto port = listen_on(loop, listener, *Endpoint::parse("127.0.0.1:0"), [](auto) {});
  Endpoint caller = port->endpoint();
  sockaddr_in raw{AF_INET, htons(caller.port), {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof raw;
  auto* const address = reinterpret_cast<sockaddr*>(&raw);
  const UserId user = std::max<UserId>(own_user(), 1);
  const int probe = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const bool made = (user == own_user() || fchown(probe, user, -1) == 0) &&
                    connect(probe, address, size) == 0 && getsockname(probe, address, &size) == 0;
  close(probe);
  caller.port = ntohs(raw.sin_port);
  return made && closer_at(caller, port->endpoint()) == user;
}

bool listening(const Endpoint& endpoint) { return find_socket(endpoint, {}).has_value(); }

// A datagram socket fails to connect to a live stream socket with an error of its own.
bool listening(const Path& path) {
  // By way of a descriptor, so that the path may be of any length.
  const int file = open(path.c_str(), O_PATH | O_CLOEXEC);
  if (file < 0) return false;
  sockaddr_un raw{.sun_family = AF_UNIX};
  fmt::format_to_n(raw.sun_path, sizeof raw.sun_path - 1, "/proc/self/fd/{}", file);
  const int asker = socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  const bool live = connect(asker, reinterpret_cast<const sockaddr*>(&raw), sizeof raw) != 0 &&
                    errno == EPROTOTYPE;
  close(asker);
  close(file);
  return live;
}

}  // namespace

std::unique_ptr<Listener::Port> listen_for_users(
    SystemLoop& loop, const Endpoint& address,
    std::function<void(std::unique_ptr<Socket>, UserId)> accepted) {
  static const bool kCanHold = names_closed_sockets(loop);
  const int opened = open_for(address);
  if (kCanHold) {
    hold_back_ends(opened);
  } else {
    log::warning(
        "this system cannot tell who a caller was once it has closed, so one that writes to a "
        "private service and closes at once may be refused; have it wait for the end, or use "
        "'lanternhouse run'");
  }
  return listen_on(loop, opened, address, [accepted = std::move(accepted)](auto socket) {
    UserId user = socket->user().value_or(kGoneUser);
    if (user == kGoneUser && kCanHold) {
      const auto there = socket->remote();
      if (there) user = closer_at(*there, own_end_of(*socket)).value_or(kGoneUser);
      // It gives up repeating its FIN after a minute or two, and only a probe then finds it gone.
      socket->keep_alive(60s);
    }
    let_end(*socket);
    accepted(std::move(socket), user);
  });
}

int open_diagnostics() { return socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG); }

bool is_listening(int diagnostics, const Endpoint& address) {
  return find_socket(diagnostics, address, {}).has_value();
}

std::optional<std::size_t> backlog_limit(int diagnostics, const Endpoint& address) {
  const auto listener = find_socket(diagnostics, address, {});
  return listener ? std::optional(listener->idiag_wqueue) : std::nullopt;
}

std::size_t unattended_callers_at(FileDescriptor diagnostics, const Endpoint& address) {
  const auto listener = find_socket(diagnostics.get(), address, {});
  if (!listener || listener->idiag_rqueue == 0) return 0;
  // A program may listen at one port in each family.
  const bool serves = may_serve_anyone(diagnostics, AF_INET, address.port) ||
                      may_serve_anyone(diagnostics, AF_INET6, address.port);
  return serves ? 0 : listener->idiag_rqueue;
}

bool may_have_idle_listener(FileDescriptor diagnostics, const Endpoint& address) {
  const auto first = find_socket(diagnostics.get(), address, {});
  if (!first) return true;
  const auto is_idle = [&](const inet_diag_msg& other) {
    return other.idiag_rqueue == 0 && std::ranges::equal(other.id.idiag_src, first->id.idiag_src);
  };
  return may_have_socket(diagnostics, first->idiag_family, address.port, 1U << TCP_LISTEN, is_idle);
}

bool is_backlog_full(int diagnostics, const Endpoint& address, const Endpoint& caller) {
  auto found = find_socket(diagnostics, address, caller);
  // What is left of an earlier connection from there hides the listener, which still gets the SYN.
  if (found && found->idiag_state != TCP_LISTEN) found = find_socket(diagnostics, address, {});
  return found && found->idiag_state == TCP_LISTEN && found->idiag_rqueue > found->idiag_wqueue;
}

std::optional<UserId> user_at(const Endpoint& local, const Endpoint& remote) {
  const auto found = find_socket(local, remote);
  // One that has been closed may be shown as root's.
  return found && has_file(*found) ? std::optional(found->idiag_uid) : std::nullopt;
}

bool is_held(int diagnostics, const Endpoint& local, const Endpoint& remote) {
  const auto found = find_socket(diagnostics, local, remote);
  return found && has_file(*found);
}

std::optional<LocalReader> reader_at(int diagnostics, const Endpoint& local,
                                     const Endpoint& remote) {
  constexpr std::uint8_t kStubsTimer = 3;
  const auto found = find_socket(diagnostics, local, remote);
  if (!found || found->idiag_state == TCP_LISTEN || found->idiag_timer == kStubsTimer) return {};
  return LocalReader{std::bit_cast<std::uint64_t>(found->id.idiag_cookie), found->idiag_rqueue,
                     has_file(*found)};
}

std::size_t SystemLoop::unattended_callers(const SocketAddress& address) {
  const auto* endpoint = std::get_if<Endpoint>(&address);
  if (endpoint == nullptr || !endpoint->is_loopback()) return 0;
  return unattended_callers_at(FileDescriptor(open_diagnostics()), *endpoint);
}

bool SystemLoop::seen_listening(const SocketAddress& address) {
  // A listener on every address would be taken for a backend on another machine.
  const auto* endpoint = std::get_if<Endpoint>(&address);
  if (endpoint != nullptr && !endpoint->is_loopback()) return false;
  return std::visit([](const auto& held) { return listening(held); }, address);
}

}  // namespace lh
