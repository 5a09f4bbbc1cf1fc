#include "keys/revocations.h"

#include <fmt/core.h>

#include <functional>

#include "base/error.h"
#include "wire/codec.h"

namespace lh {
namespace {

// Every host has long since taken older ones off its own list of clients.
constexpr std::size_t kMostKept = 4096;

// Of a name. The rest tells the revocations of one client apart.
constexpr std::size_t kClientBytes = 6;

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

Revocations::List Revocations::issue(const DhPublic& client, WallTime now, Random& random) const {
  const Name common = name_of(client);
  Name own = common;
  while (own == common || stamp_of(own) != 0) random.fill(std::span(own).subspan(kClientBytes));
  const auto stamp = static_cast<std::uint32_t>(now.time_since_epoch() / 1s) | 1U;
  const std::uint32_t raised = (std::min(stamp_of(common), UINT32_MAX - 1) + 1) | 1U;
  return {{own, stamp}, {common, std::max(stamp, raised)}};
}

Revocations::List Revocations::about(const DhPublic& client) const {
  if (list_.empty()) return {};
  List found;
  std::ranges::copy_if(list_, std::back_inserter(found),
                       std::bind_front(are_of_one_client, wire::Revocation{name_of(client)}));
  return found;
}

Revocations::List Revocations::against(const DhPublic& client) const {
  List found = about(client);
  std::erase_if(found, [&](const wire::Revocation& one) {
    return one.stamp % 2 == 0 && one.client == name_of(client);
  });
  return found;
}

std::uint32_t Revocations::stamp_of(const Name& name) const {
  const auto held = std::ranges::find(list_, name, &wire::Revocation::client);
  return held != list_.end() ? held->stamp : 0;
}

bool Revocations::covers(const wire::Revocation& revocation) const {
  return std::ranges::any_of(list_, [&](const wire::Revocation& held) {
    return held.client == revocation.client && held.stamp >= revocation.stamp;
  });
}

bool Revocations::has_common(const DhPublic& client) const {
  return stamp_of(name_of(client)) % 2 == 1;
}

Revocations::List Revocations::page(std::size_t number) const {
  const std::size_t pages = list_.empty() ? 1 : (list_.size() - 1) / wire::kRevocationsInKnock + 1;
  const auto rest = std::span(list_).subspan(number % pages * wire::kRevocationsInKnock);
  const auto some = rest.first(std::min(rest.size(), wire::kRevocationsInKnock));
  return {some.begin(), some.end()};
}

bool Revocations::are_in(const List& others) const {
  return std::ranges::all_of(
      page(0), [&](const wire::Revocation& one) { return std::ranges::count(others, one) > 0; });
}

bool are_of_one_client(const wire::Revocation& one, const wire::Revocation& other) {
  return std::equal(one.client.begin(), one.client.begin() + kClientBytes, other.client.begin());
}

Revocations::List lifts_in(Revocations::List list) {
  std::erase_if(list, [](const wire::Revocation& one) { return one.stamp % 2 == 1; });
  return list;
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
