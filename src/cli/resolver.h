#pragma once

#include "client/lru.h"
#include "crypto/address.h"
#include "runtime/system_loop.h"

namespace lh {

// A name server that gives each .lantern address an IPv4 address of its own, and knows no other
// name. It asks nobody. It holds 65,536 addresses, and forgets the one used longest ago. That one's
// number then leads nowhere, and not to another service, for the next four million addresses.
class Resolver {
 public:
  // Where its IPv4 addresses are.
  static constexpr std::string_view kNetwork = "10.192.0.0/10";

  // The reply to a DNS message. Empty if it is no question.
  Bytes answer(ByteSpan query);
  // Null if it did not give out that address, or has forgotten it.
  const ServiceKey* service_at(std::uint32_t address);

 private:
  static constexpr std::size_t kMostNames = std::size_t{1} << 16;

  std::uint32_t address_of(const ServiceKey& service);

  Lru<ServiceKey, std::uint32_t> addresses_{kMostNames};
  Lru<std::uint32_t, ServiceKey> services_{kMostNames};
  std::uint32_t given_ = 0;
};

// Answers for a Resolver on a free port of a UDP socket's loopback.
class NameServer {
 public:
  // Takes over the socket. Throws Error.
  NameServer(SystemLoop& loop, int descriptor, Resolver& resolver);
  std::uint16_t port() const { return port_; }

 private:
  void serve();

  Watch watch_;
  Resolver& resolver_;
  std::uint16_t port_ = 0;
};

}  // namespace lh
