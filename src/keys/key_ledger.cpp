#include "keys/key_ledger.h"

#include <fmt/core.h>

#include "base/error.h"
#include "crypto/hash.h"
#include "wire/stored.h"

namespace lh {
namespace {

// Keys last to the end of a period, and descriptors a little longer.
constexpr auto kAfterEnd = 48h;

// For a generation with no proofs.
struct FirstFormat {
  static constexpr std::string_view kFormat = "key ledger 1";
  KeyLedger ledger;
  LH_FIELDS(ledger)
};

std::optional<KeyLedger> restore_any_format(const Path& file) {
  auto first = wire::restore_if_in_format<FirstFormat>(file);
  if (!first) return wire::restore<KeyLedger>(file);
  first->ledger.terms.generation.has_proofs = false;
  return first->ledger;
}

}  // namespace

KeyLedger KeyLedger::load(const Path& file, const IdentityKey& identity) {
  const ByteArray<32> mark = derive(identity.seed(), "key ledger", {}).bytes;
  auto ledger = restore_any_format(file);
  if (!ledger || ledger->mark != mark) return {.mark = mark, .ends = {WallTime()}};
  if (ledger->ends.size() != std::size_t{ledger->terms.generation.number} + 1)
    wire::throw_damaged(file);
  return std::move(*ledger);
}

void KeyLedger::save(const Path& file) const {
  const bool proves = terms.generation.number > 0 && terms.generation.has_proofs;
  proves ? wire::save(file, *this) : wire::save(file, FirstFormat{*this});
}

void KeyLedger::supersede(const std::optional<wire::Retirement>& retirement, WallTime now,
                          Random& random) {
  // The last is kept for a retirement.
  const unsigned most = BlindedGeneration::kMostApart - (retirement ? 0 : 1);
  const auto works = [&](WallTime end) { return end + kAfterEnd > now; };
  const auto oldest = std::find_if(ends.begin(), ends.end() - 1, works);
  const auto apart = static_cast<unsigned>(ends.end() - oldest);
  if (apart > most) {
    throw UsageError(fmt::format(
        "signing keys can be superseded {} times while they last; those of generation {} allow no "
        "more before {}",
        most, oldest - ends.begin(), format_utc(*oldest + kAfterEnd)));
  }
  // This may be an old copy, which lacks the generations of stolen keys. A retirement needs few
  // after it, so it leaps over half of those that are left.
  const unsigned leap = retirement && !terms.retirement ? (most - apart) / 2 : 0;
  terms.generation.number += leap + 1;
  ends.resize(terms.generation.number + 1);
  terms.generation.has_proofs = true;
  random.fill(terms.generation.salt);
  terms.retirement = retirement;
}

}  // namespace lh
