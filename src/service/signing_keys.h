#pragma once

#include "base/files.h"
#include "base/time.h"
#include "crypto/blinding.h"

namespace lh {

// What a host holds in place of an identity key that is kept offline: 168 bytes for each of a run
// of periods.
struct SigningKeys {
  static constexpr std::string_view kFormat = "signing keys 1";
  static constexpr std::size_t kMostPeriods = 20'000;

  ServiceKey service;
  std::chrono::seconds period_length{};
  // For periods in a row. Never empty.
  std::vector<Delegation> delegations;
  LH_FIELDS(service, period_length, delegations)

  // From the period before `now` until at least `span` after it. Throws UsageError if that is
  // under one period, or over kMostPeriods.
  static SigningKeys make(const IdentityKey& identity, std::chrono::seconds period_length,
                          WallTime now, std::chrono::seconds span);
  // Nothing if the file is missing. Throws UsageError if it is damaged.
  static std::optional<SigningKeys> load(const Path& file);
  // For the owner alone. Throws UsageError rather than overwrite.
  void save(const Path& file) const;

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
