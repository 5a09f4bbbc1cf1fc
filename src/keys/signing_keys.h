#pragma once

#include "base/files.h"
#include "base/time.h"
#include "crypto/key_generation.h"
#include "wire/descriptor.h"

namespace lh {

// What the owner has last decided about an address.
struct KeyTerms {
  KeyGeneration generation;
  // If set, a host publishes this and serves nothing.
  std::optional<wire::Retirement> retirement;
  LH_FIELDS(generation, retirement)
  bool operator==(const KeyTerms&) const = default;
};

// What a host holds in place of an identity key that is kept offline: 168 bytes for each of a run
// of periods, or 237 with a proof.
struct SigningKeys {
  static constexpr std::string_view kFormat = "signing keys 3";
  static constexpr std::size_t kMostPeriods = 20'000;

  ServiceKey service;
  std::chrono::seconds period_length{};
  // For periods in a row. Never empty.
  std::vector<Delegation> delegations;
  KeyTerms terms;
  LH_FIELDS(service, period_length, delegations, terms)

  // From the period before `now` until at least `span` after it. Throws UsageError if that is
  // under one period, or over kMostPeriods.
  static SigningKeys make(const IdentityKey& identity, std::chrono::seconds period_length,
                          WallTime now, std::chrono::seconds span, const KeyTerms& terms = {});
  // Nothing if the file is missing. Throws UsageError if it is damaged.
  static std::optional<SigningKeys> load(const Path& file);
  // For the owner alone. Throws UsageError rather than overwrite.
  void save(const Path& file) const;
  // Throws as that would, before the work of making keys.
  static void require_new(const Path& file);

  std::optional<Delegation> find(Period period) const;
  WallTime start() const;
  WallTime end() const;
  // What the operator should know at that time: in the last 30 days, or the last half if that is
  // shorter, and whenever they do not work.
  std::optional<std::string> warning(WallTime now) const;
};

// "2030-01-31 20:00 UTC".
std::string format_utc(WallTime time);

}  // namespace lh
