#include "inquiry.h"

#include <cstring>

#include "base/error.h"
#include "linux/raw_address.h"

namespace lh::crowd {
namespace {

constexpr Duration kPollGap = 100ms;

sockaddr_in raw_of(const Endpoint& endpoint) {
  sockaddr_in raw{.sin_family = AF_INET, .sin_port = htons(endpoint.port)};
  std::memcpy(&raw.sin_addr, ByteSpan(endpoint.ip).last(4).data(), 4);
  return raw;
}

}  // namespace

Datagrams::Datagrams(Scheduler& scheduler, std::uint16_t port)
    : socket_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)), poll_(scheduler) {
  const sockaddr_in own = raw_of({.port = port});
  if (bind(socket_.get(), reinterpret_cast<const sockaddr*>(&own), sizeof own) != 0)
    throw Error("cannot take UDP port " + std::to_string(port) + ": " + last_error().message());
  read();
}

void Datagrams::send(const Endpoint& to, ByteSpan message) const {
  const sockaddr_in raw = raw_of(to);
  sendto(socket_.get(), message.data(), message.size(), 0, reinterpret_cast<const sockaddr*>(&raw),
         sizeof raw);
}

void Datagrams::read() {
  poll_.start(kPollGap, [this] { read(); });
  ByteArray<4096> buffer;
  while (true) {
    sockaddr_in6 from{};
    socklen_t size = sizeof from;
    const ssize_t got = recvfrom(socket_.get(), buffer.data(), buffer.size(), 0,
                                 reinterpret_cast<sockaddr*>(&from), &size);
    if (got < 0) return;
    if (const auto sender = endpoint_of(from)) on_message(*sender, ByteSpan(buffer).first(got));
  }
}

}  // namespace lh::crowd
