#pragma once

#include "client/lru.h"
#include "crypto/signing.h"

namespace lh {

// Made-up IPv4 addresses, for programs that must have one before they connect. It holds 65,536
// services, and forgets the one used longest ago. That one's number then leads nowhere, and not to
// another service, for the next four million.
class AddressBook {
 public:
  static constexpr std::string_view kNetwork = "10.192.0.0/10";

  std::uint32_t address_of(const ServiceKey& service);
  // Null if it did not give out that address, or has forgotten it.
  const ServiceKey* service_at(std::uint32_t address);

 private:
  static constexpr std::size_t kMostServices = std::size_t{1} << 16;

  Lru<ServiceKey, std::uint32_t> addresses_{kMostServices};
  Lru<std::uint32_t, ServiceKey> services_{kMostServices};
  std::uint32_t given_ = 0;
};

}  // namespace lh
