#include "windows/winsock.h"

#include <cstring>

namespace lh {

void start_winsock() {
  static WSADATA facts;
  [[maybe_unused]] static const int kStarted = WSAStartup(MAKEWORD(2, 2), &facts);
}

WinsockAddress::WinsockAddress(const Endpoint& endpoint) {
  if (endpoint.is_v4()) {
    v4 = {.sin_family = AF_INET, .sin_port = htons(endpoint.port)};
    std::memcpy(&v4.sin_addr, &endpoint.ip[12], sizeof v4.sin_addr);
    size = sizeof v4;
  } else {
    v6 = {.sin6_family = AF_INET6, .sin6_port = htons(endpoint.port)};
    std::memcpy(&v6.sin6_addr, endpoint.ip.data(), sizeof v6.sin6_addr);
  }
}

Endpoint WinsockAddress::endpoint() const {
  Endpoint made{.port = ntohs(v4.sin_port)};
  if (any.sa_family == AF_INET6) {
    std::memcpy(made.ip.data(), &v6.sin6_addr, sizeof v6.sin6_addr);
  } else {
    made.ip[10] = made.ip[11] = 0xff;
    std::memcpy(&made.ip[12], &v4.sin_addr, sizeof v4.sin_addr);
  }
  return made;
}

int open_socket(const WinsockAddress& address, int type) {
  start_winsock();
  return static_cast<int>(WSASocketW(address.any.sa_family, type, 0, nullptr, 0,
                                     WSA_FLAG_OVERLAPPED | WSA_FLAG_NO_HANDLE_INHERIT));
}

void prepare_stream(int socket) {
  u_long on = 1;
  ioctlsocket(socket, FIONBIO, &on);
  // NOLINTNEXTLINE(performance-no-int-to-ptr): a socket is a handle.
  SetHandleInformation(reinterpret_cast<HANDLE>(std::intptr_t{socket}), HANDLE_FLAG_INHERIT, 0);
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // Or a read would pass over a byte that was sent as urgent, and leave a silent gap.
  set_option(socket, SOL_SOCKET, SO_OOBINLINE, 1);
}

std::optional<Endpoint> ask_endpoint(decltype(&getsockname) call, int socket) {
  WinsockAddress raw;
  return call(socket, &raw.any, &raw.size) == 0 ? std::optional(raw.endpoint()) : std::nullopt;
}

bool has_error(int socket) {
  WSAPOLLFD asked{.fd = static_cast<SOCKET>(socket), .events = POLLRDNORM};
  return WSAPoll(&asked, 1, 0) != 0 && (asked.revents & (POLLERR | POLLNVAL)) != 0;
}

}  // namespace lh
