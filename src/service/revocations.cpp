#include "service/revocations.h"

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
  return std::exchange(list_, merged) != merged;
}

bool Revocations::set(const DhPublic& client, bool revoked, WallTime now) {
  if (has(client) == revoked) return false;
  // Above all others, so that it is the newest whatever the clocks say.
  auto stamp = static_cast<std::uint32_t>(now.time_since_epoch() / 1s);
  if (!list_.empty()) stamp = std::max(stamp, list_.front().stamp + 1);
  if ((stamp % 2 == 1) != revoked) ++stamp;
  return merge({{name_of(client), stamp}});
}

bool Revocations::has(const DhPublic& client) const {
  if (list_.empty()) return false;
  const auto held = std::ranges::find(list_, name_of(client), &wire::Revocation::client);
  return held != list_.end() && held->stamp % 2 == 1;
}

Readers Revocations::without(Readers clients) const {
  if (clients) std::erase_if(*clients, [this](const DhPublic& client) { return has(client); });
  return clients;
}

Revocations::List Revocations::newest() const {
  List some = list_;
  some.resize(std::min(some.size(), wire::kRevocationsInKnock));
  return some;
}

bool Revocations::are_in(const List& others) const {
  return std::ranges::all_of(
      newest(), [&](const wire::Revocation& one) { return std::ranges::count(others, one) > 0; });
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
