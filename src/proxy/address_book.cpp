#include "proxy/address_book.h"

namespace lh {
namespace {

// The same as AddressBook::kNetwork.
constexpr std::uint32_t kFirstAddress = 0x0ac00000;
constexpr std::uint32_t kAddresses = 1U << 22U;

}  // namespace

// Both tables are used together, so they forget the same address.
const AddressBook::Entry* AddressBook::entry_at(std::uint32_t address) {
  const Entry* entry = services_.find(address);
  if (entry != nullptr) addresses_.find(entry->key());
  return entry;
}

const ServiceKey* AddressBook::service_at(std::uint32_t address, const Digest& identity) {
  const Entry* entry = entry_at(address);
  return entry != nullptr && entry->identity == identity ? &entry->service : nullptr;
}

std::optional<std::uint32_t> AddressBook::address_of(const ServiceKey& service,
                                                     const Digest& identity) {
  const Entry entry{service, identity};
  if (const std::uint32_t* known = addresses_.find(entry.key())) {
    services_.find(*known);
    return *known;
  }
  while (const auto number = next_number_()) {
    const std::uint32_t address = kFirstAddress + 1 + (*number % (kAddresses - 2));
    if (entry_at(address) != nullptr) continue;
    services_.put(address, entry);
    return addresses_.put(entry.key(), address);
  }
  return std::nullopt;
}

}  // namespace lh
