#include "keys/signing_keys.h"

#include <fmt/chrono.h>

#include <utility>

#include "base/error.h"
#include "roster/calendar.h"
#include "roster/toml.h"
#include "wire/stored.h"

namespace lh {
namespace {

constexpr Calendar::Span kLongestNotice = 30 * 24h;

Calendar calendar_of(std::chrono::seconds period_length) {
  Parameters parameters;
  parameters.period = period_length;
  return Calendar(parameters);
}

[[noreturn]] void refuse_to_overwrite(const Path& file) {
  throw UsageError(fmt::format("{} exists, and keys are never overwritten", file.string()));
}

// As releases up to 0.3.0 stored them.
struct FirstFormat {
  static constexpr std::string_view kFormat = "signing keys 1";
  struct Unproven {
    Delegation it;
    LH_FIELDS(it.signing_seed, it.certificate)
  };
  ServiceKey service;
  std::chrono::seconds period_length{};
  std::vector<Unproven> delegations;
  LH_FIELDS(service, period_length, delegations)

  SigningKeys with(const KeyTerms& terms) const {
    SigningKeys keys{service, period_length, {}, terms};
    for (const Unproven& each : delegations) keys.delegations.push_back(each.it);
    return keys;
  }
};

// As 0.4.0 did. Keys with no proofs are still stored so, and serve on its hosts.
struct SecondFormat {
  static constexpr std::string_view kFormat = "signing keys 2";
  FirstFormat keys;
  KeyTerms terms;
  LH_FIELDS(keys, terms)
};

SecondFormat in_second_format(const SigningKeys& keys) {
  SecondFormat stored{{keys.service, keys.period_length}, keys.terms};
  for (const Delegation& each : keys.delegations) stored.keys.delegations.push_back({each});
  return stored;
}

std::optional<SigningKeys> restore_any_format(const Path& file) {
  if (const auto first = wire::restore_if_in_format<FirstFormat>(file)) return first->with({});
  const auto second = wire::restore_if_in_format<SecondFormat>(file);
  return second ? second->keys.with(second->terms) : wire::restore<SigningKeys>(file);
}

}  // namespace

SigningKeys SigningKeys::make(const IdentityKey& identity, std::chrono::seconds period_length,
                              WallTime now, std::chrono::seconds span, const KeyTerms& terms) {
  if (span < period_length) {
    throw UsageError(fmt::format("signing keys must last {} at least; six months is 180d",
                                 format_duration(period_length)));
  }
  if (std::cmp_greater(span / period_length, kMostPeriods)) {
    throw UsageError(fmt::format("on this network, signing keys can last {} at most",
                                 format_duration(period_length * kMostPeriods)));
  }
  const Calendar calendar = calendar_of(period_length);
  SigningKeys keys{identity.public_key(), period_length, {}, terms};
  for (Period period = calendar.period_at(now - period_length);
       period <= calendar.period_at(now + span); period = next(period)) {
    keys.delegations.push_back(delegate(identity, period, period_length, terms.generation));
  }
  return keys;
}

std::optional<SigningKeys> SigningKeys::load(const Path& file) {
  try {
    auto keys = restore_any_format(file);
    if (keys && (keys->delegations.empty() || keys->period_length < 1s ||
                 !keys->delegations.front().belongs_to(keys->service, keys->period_length))) {
      wire::throw_damaged(file);
    }
    return keys;
  } catch (const Error& error) {
    throw UsageError(error.what());
  }
}

void SigningKeys::save(const Path& file) const {
  const bool proves = delegations.front().proof.has_value();
  Bytes body = proves ? wire::encode(*this) : wire::encode(in_second_format(*this));
  Bytes whole = wire::frame_stored(proves ? kFormat : SecondFormat::kFormat, body);
  const bool created = export_file(file, whole);
  wipe(body);
  wipe(whole);
  if (!created) refuse_to_overwrite(file);
}

void SigningKeys::require_new(const Path& file) {
  if (std::error_code unknown; exists(symlink_status(file, unknown))) refuse_to_overwrite(file);
}

std::optional<Delegation> SigningKeys::find(Period period) const {
  const std::uint64_t index = static_cast<std::uint64_t>(period) -
                              static_cast<std::uint64_t>(delegations.front().certificate.period);
  if (index >= delegations.size() || delegations[index].certificate.period != period) {
    return std::nullopt;
  }
  return delegations[index];
}

WallTime SigningKeys::start() const {
  return calendar_of(period_length).start(delegations.front().certificate.period);
}

WallTime SigningKeys::end() const {
  return calendar_of(period_length).end(delegations.back().certificate.period);
}

std::optional<std::string> SigningKeys::warning(WallTime now) const {
  if (now < start()) {
    return fmt::format("its signing keys start only at {}; check the clock where they were made",
                       format_utc(start()));
  }
  if (terms.retirement) {
    if (now < end()) return std::nullopt;
    return fmt::format("its retirement ran out at {}; remove the service", format_utc(end()));
  }
  if (end() - now > std::min(kLongestNotice, (end() - start()) / 2)) return std::nullopt;
  return fmt::format("its signing keys {} out at {}; make more with 'lanternhouse service sign'",
                     now < end() ? "run" : "ran", format_utc(end()));
}

std::string format_utc(WallTime time) {
  return fmt::format("{:%Y-%m-%d %H:%M} UTC",
                     fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
}

}  // namespace lh
