#pragma once

#include <functional>
#include <optional>

#include "base/lru.h"
#include "crypto/hash.h"
#include "crypto/signing.h"

namespace lh {

// Made-up IPv4 addresses, for programs that must have one before they connect. It holds 65,536
// services, and forgets the one used longest ago. An address that it has forgotten, or that another
// book gave, leads nowhere, since its number is not given again. See AddressNumbers.
class AddressBook {
 public:
  static constexpr std::string_view kNetwork = "10.192.0.0/10";

  // Gives a number that has not been used, or nothing if there is none yet. It may throw Error.
  using NextNumber = std::function<std::optional<std::uint32_t>()>;

  explicit AddressBook(NextNumber next_number) : next_number_(std::move(next_number)) {}

  // Nothing if that needs a number, and there is none yet.
  std::optional<std::uint32_t> address_of(const ServiceKey& service, const Digest& identity = {});
  // Null if it did not give that address to that identity, or has forgotten it. The numbers are
  // easily guessed, and must not show one identity what another visits.
  const ServiceKey* service_at(std::uint32_t address, const Digest& identity = {});

 private:
  static constexpr std::size_t kMostServices = std::size_t{1} << 16;

  struct Entry {
    Digest key() const { return hash("address book", {service.bytes, identity.bytes}); }

    ServiceKey service;
    Digest identity;
  };

  const Entry* entry_at(std::uint32_t address);

  Lru<Digest, std::uint32_t> addresses_{kMostServices};
  Lru<std::uint32_t, Entry> services_{kMostServices};
  NextNumber next_number_;
};

}  // namespace lh
