#include "names/name_list.h"

namespace lh {
namespace {

constexpr std::string_view kFirstLine = "lanternhouse name list 1\n";
constexpr std::string_view kLabel = "name list 1";

bool is_well_formed(const std::vector<NameList::Entry>& entries) {
  constexpr auto kName = &NameList::Entry::name;
  return entries.size() <= kMostListedNames && std::ranges::all_of(entries, is_name, kName) &&
         std::ranges::adjacent_find(entries, std::greater_equal(), kName) == entries.end();
}

}  // namespace

std::optional<ServiceKey> NameList::find(const std::string& name) const {
  const auto entry = std::ranges::lower_bound(entries, name, {}, &Entry::name);
  if (entry == entries.end() || entry->name != name) return std::nullopt;
  return entry->service;
}

std::string_view describe(ListError error) {
  switch (error) {
    case ListError::kOversized:
      return "the list is over 64 KiB";
    case ListError::kMalformed:
      return "the file is no list of names, or is from a later release";
    case ListError::kForged:
      return "the list is not signed by that address's identity key";
    case ListError::kOlder:
      break;
  }
  return "the list is older than the one that this client has";
}

bool is_list_file(ByteSpan file) { return text_of(file).starts_with(kFirstLine); }

Bytes sign_list(const IdentityKey& publisher, const NameList& list) {
  const Bytes body = wire::encode(list);
  Bytes file = copy_of(bytes_of(kFirstLine));
  append(file, publisher.sign(kLabel, body).bytes);
  append(file, body);
  return file;
}

std::variant<NameList, ListError> open_list(const ServiceKey& publisher, ByteSpan file) {
  if (file.size() > kLargestNameList) return ListError::kOversized;
  if (!is_list_file(file)) return ListError::kMalformed;
  wire::Reader reader(file.subspan(kFirstLine.size()));
  Signature signature;
  if (!reader.get(signature) || !verify(publisher, kLabel, reader.rest(), signature)) {
    return ListError::kForged;
  }
  auto list = wire::decode<NameList>(reader.rest());
  if (!list || !is_well_formed(list->entries)) return ListError::kMalformed;
  return std::move(*list);
}

}  // namespace lh
