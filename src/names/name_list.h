#pragma once

#include <variant>

#include "names/name.h"
#include "wire/extensions.h"

// The names that a service publishes. Only its identity key signs them, so whoever seizes a host
// that has signing keys can make no list.
namespace lh {

// Where its web server has the file, on port 80.
inline constexpr std::string_view kNameListPath = "/.well-known/lanternhouse-names";
inline constexpr std::size_t kLargestNameList = std::size_t{64} << 10;
// So many fit, even if each is of the longest.
inline constexpr std::size_t kMostListedNames = 1000;

struct NameList {
  struct Entry {
    std::string name;
    ServiceKey service;
    LH_FIELDS(name, service)
    bool operator==(const Entry&) const = default;
  };

  // A list takes the place of one with a lower serial.
  std::uint64_t serial = 0;
  // In order of name, with none twice.
  std::vector<Entry> entries;
  wire::Extensions<> extensions = wire::greased();
  LH_FIELDS(serial, entries, extensions)

  // The key may be one that parse_address refuses. Checking a thousand would hold up the loop.
  std::optional<ServiceKey> find(const std::string& name) const;
};

enum class ListError : std::uint8_t { kOversized, kMalformed, kForged, kOlder };
// The cause as a clause, such as "the list is over 64 KiB".
std::string_view describe(ListError error);

// Whether it begins as a signed list does.
bool is_list_file(ByteSpan file);
Bytes sign_list(const IdentityKey& publisher, const NameList& list);
[[nodiscard]] std::variant<NameList, ListError> open_list(const ServiceKey& publisher,
                                                          ByteSpan file);

}  // namespace lh
