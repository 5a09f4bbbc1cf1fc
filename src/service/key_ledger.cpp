#include "service/key_ledger.h"

#include <fmt/core.h>

#include "base/error.h"
#include "crypto/hash.h"
#include "wire/stored.h"

namespace lh {

KeyLedger KeyLedger::load(const Path& file, const IdentityKey& identity) {
  const ByteArray<32> mark = derive(identity.seed(), "key ledger", {}).bytes;
  auto ledger = wire::restore<KeyLedger>(file);
  if (!ledger || ledger->mark != mark) return {.mark = mark, .ends = {WallTime()}};
  if (ledger->ends.size() != std::size_t{ledger->terms.generation.number} + 1)
    wire::throw_damaged(file);
  return std::move(*ledger);
}

void KeyLedger::supersede(const std::optional<wire::Retirement>& retirement, WallTime now,
                          Random& random) {
  // The last is kept for a retirement.
  const unsigned most = BlindedGeneration::kMostApart - (retirement ? 0 : 1);
  for (std::size_t old = 0; old + most < ends.size(); ++old) {
    // Keys last to the end of a period, and descriptors a little longer.
    const WallTime gone = ends[old] + 48h;
    if (gone <= now) continue;
    throw UsageError(fmt::format(
        "signing keys can be superseded {} times while they last; those of generation {} allow no "
        "more before {}",
        most, old, format_utc(gone)));
  }
  ends.emplace_back();
  ++terms.generation.number;
  random.fill(terms.generation.salt);
  terms.retirement = retirement;
}

}  // namespace lh
