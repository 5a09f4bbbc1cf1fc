#pragma once

#include "base/file_descriptor.h"
#include "runtime/loop.h"
#include "wire/hop.h"

// Only a client knows that a visit was slow, and only its host knows the other half of its paths.
// So a crowd of clients asks a crowd's host, in datagrams that pass no relay.
namespace lh::crowd {

struct Inquiry {
  std::uint64_t number = 0;
  std::uint32_t service = 0;
  // Since the visit began.
  std::uint32_t age_ms = 0;
  std::vector<wire::Cookie> cookies;
  std::vector<NodeId> points;
  LH_FIELDS(number, service, age_ms, cookies, points)
};

struct HostsHalf {
  std::uint64_t number = 0;
  std::vector<std::vector<NodeId>> joins;
  std::vector<std::vector<NodeId>> to_points;
  LH_FIELDS(number, joins, to_points)
};

// A UDP socket, which it reads a few times a second. Any datagram may be lost.
class Datagrams {
 public:
  // Throws Error. Port 0 is any.
  Datagrams(Scheduler& scheduler, std::uint16_t port);

  // To an IPv4 address.
  void send(const Endpoint& to, ByteSpan message) const;
  // It must not destroy this.
  Callback<const Endpoint&, ByteSpan> on_message;

 private:
  void read();

  FileDescriptor socket_;
  Timer poll_;
};

}  // namespace lh::crowd
