// Apart from the rest of a socket, since the C library's tcp_info lacks these fields.
#include <linux/tcp.h>
#include <netinet/in.h>

#include "runtime/system_socket.h"

namespace lh {

Socket::Received received_on(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {info.tcpi_segs_in, info.tcpi_bytes_received};
}

}  // namespace lh
