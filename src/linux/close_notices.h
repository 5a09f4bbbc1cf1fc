#pragma once

#include <set>

#include "system/system_loop.h"

namespace lh {

// What the kernel says of a TCP socket as it destroys it. A close with SO_LINGER 0 and nothing
// unread wipes the counts and the peer's port.
struct ClosedSocket {
  std::uint64_t cookie = 0;
  std::uint16_t own_port = 0;
  // The last four bytes.
  std::uint32_t peer_address = 0;
  std::uint16_t peer_port = 0;
  // The peer's end counts as a byte.
  std::size_t unread = 0;
  // All that it was given, whether or not it sent it.
  std::optional<std::uint64_t> written;
  // If it is wiped: whether it is sure to have sent all that it was given.
  bool had_sent_all = false;

  bool is_wiped() const { return peer_port == 0; }
};

// Hears of every TCP socket that is destroyed in one network namespace, for as long as it lives.
class CloseNotices {
 public:
  // Takes over a NETLINK_SOCK_DIAG socket. Nothing if the kernel refuses, and errno says why.
  static std::unique_ptr<CloseNotices> open(SystemLoop& loop, int netlink);

  // From now on it may hear only of sockets at those ports, so that others cannot crowd them out.
  void narrow_to(const std::set<std::uint16_t>& ports);

  // How many of these it takes to hold a burst of closes, with the room that the kernel gives each.
  std::uint32_t parts_needed() const;
  // From now on it may hear only of its own part of the sockets.
  void narrow_to_part(std::uint32_t part, std::uint32_t parts);

  // Reports what has come, without waiting for the loop.
  void read();

  // It may not destroy this. The kernel drops the notices that it has no room for.
  Callback<const ClosedSocket&> on_closed;

 private:
  std::unique_ptr<Socket> socket_;
};

}  // namespace lh
