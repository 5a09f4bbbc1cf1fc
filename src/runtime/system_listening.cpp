// Asks the kernel whether a socket is listening.
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstring>

#include "runtime/system_loop.h"

namespace lh {
namespace {

// Asks which socket would take a new connection.
bool listening(const Endpoint& endpoint) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{};
  request.header.nlmsg_len = sizeof request;
  request.header.nlmsg_type = SOCK_DIAG_BY_FAMILY;
  request.header.nlmsg_flags = NLM_F_REQUEST;
  request.body.sdiag_family = endpoint.is_v4() ? AF_INET : AF_INET6;
  request.body.sdiag_protocol = IPPROTO_TCP;
  request.body.id.idiag_sport = htons(endpoint.port);
  request.body.id.idiag_cookie[0] = request.body.id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;
  const ByteSpan ip = ByteSpan(endpoint.ip).last(endpoint.is_v4() ? 4 : 16);
  std::memcpy(request.body.id.idiag_src, ip.data(), ip.size());

  const int kernel = socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
  if (kernel < 0) return false;
  nlmsghdr reply{};
  const bool answered = send(kernel, &request, sizeof request, 0) > 0 &&
                        recv(kernel, &reply, sizeof reply, MSG_DONTWAIT) > 0;
  close(kernel);
  return answered && reply.nlmsg_type == SOCK_DIAG_BY_FAMILY;
}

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

bool SystemLoop::seen_listening(const SocketAddress& address) {
  // A listener on every address would be taken for a backend on another machine.
  const auto* endpoint = std::get_if<Endpoint>(&address);
  if (endpoint != nullptr && !endpoint->is_loopback()) return false;
  return std::visit([](const auto& held) { return listening(held); }, address);
}

}  // namespace lh
