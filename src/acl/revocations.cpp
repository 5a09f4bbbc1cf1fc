#include "acl/revocations.h"

#include <fmt/core.h>

#include "base/error.h"
#include "wire/codec.h"

namespace lh {
namespace {

// Every host has long since taken older ones off its own list of clients.
constexpr std::size_t kMostKept = 4096;

using Name = decltype(wire::Revocation::client);

Name name_of(const DhPublic& client) {
  Name name;
  std::copy_n(hash("revoked client", {client.bytes}).bytes.begin(), name.size(), name.begin());
  return name;
}

struct Stored {
  Revocations::List list;
  Digest checksum;
  LH_FIELDS(list, checksum)
};

Digest checksum_of(const Revocations::List& list) {
  return hash("revocations 1", {wire::encode(list)});
}

}  // namespace

bool Revocations::merge(const List& others) {
  if (others.empty()) return false;
  List merged = list_;
  for (const wire::Revocation& other : others) {
    const auto held = std::ranges::find(merged, other.client, &wire::Revocation::client);
    if (held == merged.end()) {
      merged.push_back(other);
    } else {
      held->stamp = std::max(held->stamp, other.stamp);
    }
  }
  std::ranges::sort(merged, std::greater(),
                    [](const wire::Revocation& one) { return std::pair(one.stamp, one.client); });
  merged.resize(std::min(merged.size(), kMostKept));
  if (std::exchange(list_, merged) == merged) return false;
  std::copy_n(checksum_of(list_).bytes.begin(), digest_.bytes.size(), digest_.bytes.begin());
  return true;
}

wire::Revocation Revocations::next_word(const DhPublic& client, bool revoked,
                                        std::uint32_t least) const {
  std::uint64_t stamp = std::max<std::uint64_t>(least, stamp_of(client) + std::uint64_t{1});
  if ((stamp % 2 == 1) != revoked) ++stamp;
  return {name_of(client), static_cast<std::uint32_t>(std::min<std::uint64_t>(stamp, UINT32_MAX))};
}

Revocations::List Revocations::about(const DhPublic& client) const {
  if (list_.empty()) return {};
  const auto held = std::ranges::find(list_, name_of(client), &wire::Revocation::client);
  return held != list_.end() ? List{*held} : List();
}

std::uint32_t Revocations::stamp_of(const DhPublic& client) const {
  const List word = about(client);
  return word.empty() ? 0 : word.front().stamp;
}

std::size_t Revocations::pages() const {
  return list_.empty() ? 1 : (list_.size() - 1) / wire::kRevocationsInKnock + 1;
}

Revocations::List Revocations::page(std::size_t number) const {
  const auto rest = std::span(list_).subspan(number % pages() * wire::kRevocationsInKnock);
  const auto some = rest.first(std::min(rest.size(), wire::kRevocationsInKnock));
  return {some.begin(), some.end()};
}

bool Revocations::are_in(const List& others) const {
  return std::ranges::all_of(
      page(0), [&](const wire::Revocation& one) { return std::ranges::count(others, one) > 0; });
}

Revocations::List load_revocations(const Path& file) {
  const auto content = read_file(file);
  if (!content) return {};
  auto stored = wire::decode<Stored>(*content);
  if (!stored || stored->checksum != checksum_of(stored->list)) {
    throw UsageError(fmt::format(
        "{} is damaged; copy it from another host of this service, or delete it and check the "
        "list of clients",
        file.string()));
  }
  return std::move(stored->list);
}

Bytes stored_form(const Revocations::List& revocations) {
  return wire::encode(Stored{revocations, checksum_of(revocations)});
}

}  // namespace lh
