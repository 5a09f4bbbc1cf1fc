#include "acl/stored_decisions.h"

#include <fmt/core.h>

#include "base/error.h"
#include "directory/any_key.h"
#include "wire/stored.h"

namespace lh {
namespace {

// As release 0.4.1 stored them.
struct Decisions2 {
  struct Grant {
    DhPublic key;
    std::uint32_t at = 0;
    LH_FIELDS(key, at)
  };
  std::optional<ClientKeys> setting, named;
  ClientKeys struck;
  std::vector<Grant> grants;
  Revocations::List revocations, own;
  std::optional<KeyGeneration> generation;
  std::uint32_t doubted_until = 0;
  Digest service;
  Hosts hosts;
  std::vector<InstanceId> given_up;
  NamedClients unfinished;
  LH_FIELDS(setting, named, struck, grants, revocations, own, generation, doubted_until, service,
            hosts, given_up, unfinished)
};

// Version 1 was a bare list, and no list's length begins like this.
template <class Decisions>
Bytes framed(std::uint8_t version, const Decisions& decisions) {
  const Bytes body = wire::encode(decisions);
  Bytes whole{0xff, 0xff, 0xff, version};
  append(whole, body);
  append(whole, hash(fmt::format("client decisions {}", version), {body}).bytes);
  return whole;
}

template <class Decisions>
std::optional<Decisions> unframed(std::uint8_t version, ByteSpan whole) {
  constexpr std::size_t kHead = 4;
  if (whole.size() < kHead + sizeof(Digest)) return std::nullopt;
  auto body = wire::decode<Decisions>(whole.first(whole.size() - sizeof(Digest)).subspan(kHead));
  return body && std::ranges::equal(framed(version, *body), whole) ? body : std::nullopt;
}

// An `allow` of 0.4.1 changed only the client's common entry. It also lifted the earlier entries by
// which a newer host names each `revoke`, since that release did not heed them.
Revocations::List lifted_by(const Revocations::List& all) {
  const Revocations::List lifts = lifts_in(all);
  Revocations::List lifted;
  std::ranges::copy_if(all, std::back_inserter(lifted), [&](const wire::Revocation& one) {
    return std::ranges::any_of(lifts, [&](const wire::Revocation& lift) {
      return are_of_one_client(lift, one) && lift.stamp >= one.stamp;
    });
  });
  return lifted;
}

ClientDecisions migrated(const Decisions2& old) {
  ClientDecisions next{.setting = old.setting,
                       .struck = old.struck,
                       .unfinished = old.unfinished,
                       .revocations = old.revocations,
                       .own = old.own,
                       .lifted = lifted_by(old.revocations),
                       .generation = old.generation,
                       .service = old.service,
                       .hosts = old.hosts,
                       .given_up = old.given_up};
  if (old.named) next.named = named_by_key(*old.named);
  std::erase_if(next.own, [](const wire::Revocation& one) { return one.stamp % 2 == 0; });
  const Revocations own(next.own);
  std::ranges::copy_if(old.revocations, std::back_inserter(next.doubted), [&](const auto& one) {
    return one.stamp % 2 == 1 && one.stamp <= old.doubted_until && !own.covers(one);
  });
  return next;
}

}  // namespace

Bytes stored_form(const ClientDecisions& decisions) { return framed(3, decisions); }

std::optional<ClientDecisions> parse_decisions(ByteSpan stored) {
  if (auto decisions = unframed<ClientDecisions>(3, stored)) return decisions;
  if (const auto old = unframed<Decisions2>(2, stored)) return migrated(*old);
  // Release 0.4.0 stored only the setting, and any-key as if it were a client.
  auto setting = wire::decode<ClientKeys>(stored);
  if (!setting) return std::nullopt;
  std::erase(*setting, universal_reader().public_key());
  return ClientDecisions{.setting = std::move(setting)};
}

ClientDecisions load_decisions(const Path& file) {
  const auto content = read_file(file);
  if (!content) return {};
  auto decisions = parse_decisions(*content);
  if (!decisions) {
    throw UsageError(fmt::format(
        "{} is damaged; delete it, check the list of clients, and run any 'revoke' on each host "
        "until they have all met again",
        file.string()));
  }
  return std::move(*decisions);
}

StoredHosts load_hosts(const Path& file) {
  return wire::restore<StoredHosts>(file).value_or(StoredHosts());
}

Bytes stored_form(const StoredHosts& hosts) { return wire::stored_form(hosts); }

}  // namespace lh
