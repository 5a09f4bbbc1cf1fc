#include "linux/tcp_progress.h"

// The C library's `tcp_info` lacks the count of unsent bytes.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace lh {

Socket::Progress TcpProgress::of(int descriptor) {
  if (settled_round_trip_ > 0s) return {.round_trip = settled_round_trip_};
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  const Duration round_trip = info.tcpi_rtt * 1us;
  // What waits for the peer's window leaves later, with no further write.
  if (info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0) settled_round_trip_ = round_trip;
  return {round_trip, info.tcpi_unacked > 0, info.tcpi_last_ack_recv * 1ms};
}

}  // namespace lh
