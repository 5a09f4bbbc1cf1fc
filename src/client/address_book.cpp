#include "client/address_book.h"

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

std::uint32_t AddressBook::address_of(const ServiceKey& service, const Digest& identity) {
  const Entry entry{service, identity};
  if (const std::uint32_t* known = addresses_.find(entry.key())) {
    services_.find(*known);
    return *known;
  }
  const auto next = [this] { return kFirstAddress + 1 + (given_++ % (kAddresses - 2)); };
  std::uint32_t address = next();
  while (entry_at(address) != nullptr) address = next();
  services_.put(address, entry);
  return addresses_.put(entry.key(), address);
}

}  // namespace lh
