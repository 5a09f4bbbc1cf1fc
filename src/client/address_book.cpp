#include "client/address_book.h"

namespace lh {
namespace {

// The same as AddressBook::kNetwork.
constexpr std::uint32_t kFirstAddress = 0x0ac00000;
constexpr std::uint32_t kAddresses = 1U << 22U;

}  // namespace

// Both tables are used together, so they forget the same address.
const ServiceKey* AddressBook::service_at(std::uint32_t address) {
  const ServiceKey* service = services_.find(address);
  if (service != nullptr) addresses_.find(*service);
  return service;
}

std::uint32_t AddressBook::address_of(const ServiceKey& service) {
  if (const std::uint32_t* known = addresses_.find(service)) {
    services_.find(*known);
    return *known;
  }
  const auto next = [this] { return kFirstAddress + 1 + (given_++ % (kAddresses - 2)); };
  std::uint32_t address = next();
  while (service_at(address) != nullptr) address = next();
  services_.put(address, service);
  return addresses_.put(service, address);
}

}  // namespace lh
