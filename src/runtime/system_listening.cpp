// Asks the kernel about the sockets of other processes.
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstring>

#include "runtime/system_socket.h"

namespace lh {
namespace {

int open_diagnostics() { return socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG); }

// The TCP socket at `local` that would get a packet from `remote`. It closes `kernel`.
std::optional<inet_diag_msg> find_socket(int kernel, const Endpoint& local,
                                         const Endpoint& remote) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{};
  request.header.nlmsg_len = sizeof request;
  request.header.nlmsg_type = SOCK_DIAG_BY_FAMILY;
  request.header.nlmsg_flags = NLM_F_REQUEST;
  request.body.sdiag_family = local.is_v4() ? AF_INET : AF_INET6;
  request.body.sdiag_protocol = IPPROTO_TCP;
  inet_diag_sockid& id = request.body.id;
  id.idiag_sport = htons(local.port);
  id.idiag_dport = htons(remote.port);
  id.idiag_cookie[0] = id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;
  const std::size_t size = local.is_v4() ? 4 : 16;
  std::memcpy(id.idiag_src, ByteSpan(local.ip).last(size).data(), size);
  std::memcpy(id.idiag_dst, ByteSpan(remote.ip).last(size).data(), size);

  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply{};
  const bool answered = send(kernel, &request, sizeof request, 0) > 0 &&
                        recv(kernel, &reply, sizeof reply, MSG_DONTWAIT) == sizeof reply;
  close(kernel);
  if (!answered || reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) return std::nullopt;
  return reply.body;
}

bool listening(const Endpoint& endpoint) { return is_listening(open_diagnostics(), endpoint); }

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

bool is_listening(int descriptor, const Endpoint& address) {
  return find_socket(descriptor, address, {}).has_value();
}

std::optional<UserId> user_at(const Endpoint& local, const Endpoint& remote) {
  const auto found = find_socket(open_diagnostics(), local, remote);
  // One that has been closed has no file, and may be shown as root's.
  if (!found || found->idiag_state == TCP_LISTEN || found->idiag_inode == 0) return std::nullopt;
  return found->idiag_uid;
}

std::size_t unread_at(const Endpoint& local, const Endpoint& remote) {
  const auto found = find_socket(open_diagnostics(), local, remote);
  return found && found->idiag_state != TCP_LISTEN ? found->idiag_rqueue : 0;
}

bool SystemLoop::seen_listening(const SocketAddress& address) {
  // A listener on every address would be taken for a backend on another machine.
  const auto* endpoint = std::get_if<Endpoint>(&address);
  if (endpoint != nullptr && !endpoint->is_loopback()) return false;
  return std::visit([](const auto& held) { return listening(held); }, address);
}

}  // namespace lh
